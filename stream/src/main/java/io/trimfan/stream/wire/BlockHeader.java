package io.trimfan.stream.wire;

/**
 * Starts every frame that has ordinals.
 *
 * @param ordinalCount exceeds each of them
 * @param lastBatch none of the entries is of a later batch
 */
public record BlockHeader(int ordinalCount, int lastBatch, int entryCount) {
    /** Keeps a corrupt count from allocating all of a subscriber's memory. */
    public static final int MAX_ORDINAL_COUNT = 1 << 29;

    public static BlockHeader readFrom(WireReader reader) {
        return new BlockHeader(reader.readIndex(MAX_ORDINAL_COUNT + 1), reader.readInt(), reader.readCount());
    }
}
