package io.trimfan.bench.driver;

/** From {@code startSecond} after the warm-up, a driver sends {@code weight} times an equal share of the rate. */
public record RateShare(double startSecond, double weight) {
    /** Enough to replace a third of the drivers. More would saturate the others' links. */
    public static final double MAX_WEIGHT = 1.5;
}
