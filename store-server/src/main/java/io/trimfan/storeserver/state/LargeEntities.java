package io.trimfan.storeserver.state;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The sizes of a database's large entities. RocksDB tells a value's size only by loading it, so a fetch would otherwise copy
 * such an entity to the heap just to find that it needs a thread for large fetches. Thread-safe.
 */
final class LargeEntities {
    static final int MIN_BYTES = 8 << 20;

    /** A table's blocks have about this size, apart from their last value. */
    private static final int BLOCK_BYTES = 4096;

    /** Below this excess over its blocks, a table has no entity that all readers together could not hold. */
    private static final int MIN_TABLE_EXCESS_BYTES = 24 << 20;

    private final Map<ByteBuffer, Integer> sizesByKey = new ConcurrentHashMap<>();

    /** Finds the large entities of a database that has nothing in memory. Only one whose tables have some needs a scan. */
    void loadSizes(RocksDB rocks, List<byte[]> largeBlobKeys) throws RocksDBException {
        byte[] emptyBuffer = {};
        for (byte[] key : largeBlobKeys) {
            recordSize(key, rocks.get(key, emptyBuffer));
        }
        if (rocks.getPropertiesOfAllTables().values().stream()
                .allMatch(table ->
                        table.getDataSize() - table.getNumDataBlocks() * BLOCK_BYTES < MIN_TABLE_EXCESS_BYTES)) {
            return;
        }
        try (RocksIterator iterator = rocks.newIterator()) {
            for (iterator.seek(Keys.ENTITY_PREFIX);
                    iterator.isValid() && Keys.isEntity(iterator.key());
                    iterator.next()) {
                recordSize(iterator.key(), iterator.value(emptyBuffer));
            }
            iterator.status();
        }
    }

    void recordSize(byte[] key, int byteCount) {
        if (byteCount >= MIN_BYTES) {
            sizesByKey.put(ByteBuffer.wrap(key), byteCount);
        } else if (!sizesByKey.isEmpty()) {
            sizesByKey.remove(ByteBuffer.wrap(key));
        }
    }

    /** Returns a lower bound on the bytes that the entities count in a fetch. */
    long countFetchBytes(List<byte[]> keys) {
        return sizesByKey.isEmpty()
                ? 0
                : keys.stream()
                        .mapToLong(key -> Database.countFetchBytes(sizesByKey.getOrDefault(ByteBuffer.wrap(key), 0)))
                        .sum();
    }
}
