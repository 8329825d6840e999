package io.trimfan.storeserver.state;

import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Frees the space of replaced values in a database's blob files, once that is a third of the database. Thread-safe.
 *
 * <p>RocksDB's own collection rewrites the oldest files in every compaction, however little garbage they have, which
 * writes about as much as keeping the values in the tables. See journal/users-on-disk.md.
 */
public final class BlobCollector implements AutoCloseable {
    /** A round rewrites the oldest of this many parts of the blob files. The snapshot keeps the old ones until it is replaced. */
    private static final int ROUNDS_PER_CYCLE = 4;

    private static final int DATABASE_BYTES_PER_GARBAGE_BYTE = 3;

    private final RocksDB rocks;
    private final CompactRangeOptions compaction = new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setAllowWriteStall(true)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);

    /** RocksDB learns of garbage only when a compaction meets both versions of a key, which may take arbitrarily long. */
    private final AtomicLong estimatedGarbageBytes = new AtomicLong();

    public BlobCollector(RocksDB rocks) {
        this.rocks = rocks;
    }

    /** Counts a value in a blob file that has been replaced or deleted. */
    public void recordGarbage(long byteCount) {
        estimatedGarbageBytes.addAndGet(byteCount);
    }

    /** Runs one round if it is due, which may take minutes. One thread at a time may call this. */
    public void collectGarbage() throws RocksDBException {
        long garbageBytes = Math.max(estimatedGarbageBytes.get(), readKnownGarbageBytes());
        // A round also rewrites every table, so those count too.
        long databaseBytes = rocks.getLongProperty("rocksdb.live-blob-file-size")
                + rocks.getLongProperty("rocksdb.live-sst-files-size");
        if (DATABASE_BYTES_PER_GARBAGE_BYTE * garbageBytes <= databaseBytes || compaction.canceled()) {
            return;
        }
        estimatedGarbageBytes.set(0);
        long fileCount = Math.max(1, rocks.getLongProperty("rocksdb.num-blob-files"));
        // RocksDB rounds the number of files down, which could leave none.
        setCollectedFraction(Math.min(1, (Math.ceilDiv(fileCount, ROUNDS_PER_CYCLE) + 0.5) / fileCount));
        try {
            rocks.compactRange(rocks.getDefaultColumnFamily(), null, null, compaction);
        } catch (RocksDBException e) {
            if (compaction.canceled()) {
                return;
            }
            throw e;
        }
        setCollectedFraction(0);
        recordGarbage(readKnownGarbageBytes());
    }

    private long readKnownGarbageBytes() throws RocksDBException {
        return rocks.getLongProperty("rocksdb.live-blob-file-garbage-size");
    }

    private void setCollectedFraction(double fileFraction) throws RocksDBException {
        rocks.setOptions(MutableColumnFamilyOptions.builder()
                .setEnableBlobGarbageCollection(fileFraction > 0)
                .setBlobGarbageCollectionAgeCutoff(fileFraction)
                .build());
    }

    /** Ends the round in progress, and starts no other. */
    void cancelRounds() {
        compaction.setCanceled(true);
    }

    /** No round may be in progress. */
    @Override
    public void close() {
        compaction.close();
    }
}
