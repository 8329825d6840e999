package io.trimfan.stream.wire;

/**
 * What a leaf can hold. It repeats this to every publisher once per second.
 *
 * @param memoryBytes the limit of its tables
 * @param ordinalCount the ordinals that fit that limit, with the tables of all of its versions
 */
public record LeafCapacity(String partition, long memoryBytes, int ordinalCount) {
    /** Publishers ignore a smaller count: a set of about one request's candidates is not worth the other partitions' rows. */
    public static final int MIN_ORDINAL_COUNT = 1 << 10;
}
