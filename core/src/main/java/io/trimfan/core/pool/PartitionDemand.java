package io.trimfan.core.pool;

/**
 * The work of one partition.
 *
 * @param weight in any unit that all partitions share
 */
public record PartitionDemand(String partition, double weight, Basis basis) {
    /** Where a weight comes from. */
    public enum Basis {
        /** The partition has no model, and only keeps a share of the new leaves spare. */
        RESERVED,
        ESTIMATED,
        MEASURED
    }
}
