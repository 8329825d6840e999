package io.trimfan.core.pool;

/**
 * The work of one partition.
 *
 * @param weight in any unit that all partitions share
 * @param saturated whether its frames have waited in its leaves' queues for the last half minute
 */
public record PartitionDemand(String partition, double weight, Basis basis, boolean saturated) {
    /** Where a weight comes from. */
    public enum Basis {
        /** The partition has no model, and only keeps a share of the new leaves spare. */
        RESERVED,
        ESTIMATED,
        /** Measured too briefly to rule out a slow host. The partition gives a leaf only to a saturated one. */
        PROVISIONAL,
        MEASURED
    }
}
