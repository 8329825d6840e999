package io.trimfan.store.backend;

import java.util.Comparator;
import java.util.Optional;
import java.util.function.Supplier;

/** The commits that this process knows a Valkey or Redis server to have made. Thread-safe. */
public interface CommitTracker {
    /** An epoch is one term of one primary. A server that has a position has every lower one too. */
    record Position(long epoch, long commitCount) implements Comparable<Position> {
        public static final Position NONE = new Position(0, 0);

        private static final Comparator<Position> ORDER =
                Comparator.comparingLong(Position::epoch).thenComparingLong(Position::commitCount);

        @Override
        public int compareTo(Position other) {
            return ORDER.compare(this, other);
        }
    }

    /** Returns the URI's {@code HOST:PORT/DATABASE}. */
    String getStoreName();

    /**
     * Returns the latest commit that this process has seen on every replica, or the argument of {@link #requirePosition} until
     * a poll finds that the server is not regressed. Never blocks.
     */
    Position getLatestPosition();

    /** Returns a number that changes whenever the server's rows may have been replaced, as by a restart. Never blocks. */
    long getGeneration();

    /** Blocks until the server's disk has every position that {@link #getLatestPosition} has returned. */
    void awaitDurability();

    /** Makes the server regressed if it lacks {@code position}. Blocks until no earlier proof of the server is in use. */
    void requirePosition(Position position);

    /** Requires the position of {@code source}, which may block, before the first proof after a restart or a gap in the polls. */
    void setPositionSource(Supplier<Optional<Position>> source);

    /**
     * Blocks for a poll, and throws if it fails, as when the server rejects the note of a missing position. Without that
     * note, other connections do not find the server regressed.
     */
    void checkPollSucceeds();

    /** Blocks. Returns whether the server has counted any commit. */
    boolean hasHistory();

    /**
     * Blocks. Gives up every earlier commit, for a server whose rows now replace the store that the registry may remember at
     * its address. Throws if the server is regressed.
     */
    void startNewHistory();

    /**
     * Starts removing expired rows. Call it only after the recorded position is required: on a server that has lost writes,
     * a sweep would commit in a new epoch, which the intact disk would then seem to have lost.
     */
    void enableSweeps();
}
