package io.trimfan.core.deployment;

/**
 * Orders the states of one registry record, also when nodes pass them to each other.
 *
 * @param epoch increases when the registry may have lost changes, so its state supersedes what nodes remember
 * @param number increases with every change
 */
public record Revision(long epoch, long number) implements Comparable<Revision> {
    /** Precedes every stored revision. */
    public static final Revision ZERO = new Revision(0, 0);

    public Revision incrementNumber() {
        return new Revision(epoch, number + 1);
    }

    public Revision withEpoch(long newEpoch) {
        return new Revision(newEpoch, number);
    }

    public boolean isAfter(Revision other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Revision other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(number, other.number);
    }

    @Override
    public String toString() {
        return epoch + "." + number;
    }
}
