package io.trimfan.stream.wire;

/**
 * What a publisher tells every connected node about the resident set.
 *
 * @param ordinalLimit new rows get lower ordinals
 * @param shrinking whether a subscriber may still get rows at other ordinals
 * @param partial whether the store may have candidates that the set lacks
 * @param sampleSize the requested IDs that each root should report per tick; 0 unless the set is partial
 */
public record ResidentSetStatus(int ordinalLimit, boolean shrinking, boolean partial, int sampleSize) {
    /** Holds on a connection until the publisher sends another. */
    public static final ResidentSetStatus UNLIMITED =
            new ResidentSetStatus(BlockHeader.MAX_ORDINAL_COUNT, false, false, 0);
}
