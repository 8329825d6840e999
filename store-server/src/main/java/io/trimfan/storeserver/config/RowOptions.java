package io.trimfan.storeserver.config;

/**
 * How a node keeps its rows. Neither value affects what a replica can open, so both may differ between nodes and starts.
 *
 * @param cacheBytes the limit on the memory of the row cache
 * @param minBlobBytes the size from which a value is written to a blob file, where compactions do not copy it
 */
public record RowOptions(long cacheBytes, int minBlobBytes) {
    public static final int DEFAULT_MIN_BLOB_BYTES = 16 << 10;

    public RowOptions(long cacheBytes) {
        this(cacheBytes, DEFAULT_MIN_BLOB_BYTES);
    }
}
