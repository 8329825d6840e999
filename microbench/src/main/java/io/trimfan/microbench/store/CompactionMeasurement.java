package io.trimfan.microbench.store;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.trimfan.storeserver.state.BlobCollector;
import io.trimfan.storeserver.state.RocksRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;
import org.rocksdb.WriteOptions;

/**
 * Compares the write amplification and the size of RocksDB's layouts, under random overwrites of as many bytes as twice the rows. The
 * row counts and RocksDB's file sizes are 1/64 of a real shard's. Arguments: {@code DIRECTORY USER_COUNT CANDIDATE_COUNT LAYOUT...}.
 */
public final class CompactionMeasurement {
    private static final int SCALE = 64;
    private static final long MEMTABLE_BYTES = (64 << 20) / SCALE;
    private static final long SNAPSHOT_BYTES = (256 << 20) / SCALE;
    private static final int USER_BYTES = 46_000;
    private static final int CANDIDATE_BYTES = 1200;

    private enum Layout {
        LEVELED,
        UNIVERSAL,
        /** Blob files with RocksDB's default garbage collection. */
        BLOBS_AUTOMATIC,
        /** Blob files with {@link BlobCollector}, as in a store node. */
        BLOBS
    }

    private CompactionMeasurement() {}

    public static void main(String[] arguments) throws IOException, RocksDBException, InterruptedException {
        RocksRuntime.initializeOnce();
        for (int index = 3; index < arguments.length; index++) {
            Layout layout = Layout.valueOf(arguments[index]);
            Path directory = Files.createTempDirectory(Path.of(arguments[0]), "compaction");
            try (Statistics statistics = new Statistics();
                    Options options = new Options()) {
                options.setCreateIfMissing(true)
                        .setStatistics(statistics)
                        .setCompressionType(CompressionType.NO_COMPRESSION)
                        .setWriteBufferSize(MEMTABLE_BYTES)
                        .setTargetFileSizeBase(MEMTABLE_BYTES)
                        .setMaxBytesForLevelBase(4 * MEMTABLE_BYTES)
                        .setBlobFileSize(4 * MEMTABLE_BYTES)
                        .setCompactionStyle(
                                layout == Layout.UNIVERSAL ? CompactionStyle.UNIVERSAL : CompactionStyle.LEVEL)
                        .setMinBlobSize(16 << 10)
                        .setEnableBlobFiles(layout == Layout.BLOBS || layout == Layout.BLOBS_AUTOMATIC)
                        .setEnableBlobGarbageCollection(layout == Layout.BLOBS_AUTOMATIC);
                try (RocksDB rocks = RocksDB.open(options, directory.toString())) {
                    System.out.println(layout + ": "
                            + measureWrites(
                                    rocks,
                                    statistics,
                                    layout,
                                    Integer.parseInt(arguments[1]),
                                    Integer.parseInt(arguments[2])));
                }
            } finally {
                MoreFiles.deleteRecursively(directory);
            }
        }
    }

    private static String measureWrites(
            RocksDB rocks, Statistics statistics, Layout layout, int userCount, int candidateCount)
            throws RocksDBException, InterruptedException {
        byte[] user = new byte[USER_BYTES];
        byte[] candidate = new byte[CANDIDATE_BYTES];
        int rowCount = userCount + candidateCount;
        long liveBytes = (long) userCount * USER_BYTES + (long) candidateCount * CANDIDATE_BYTES;
        SplittableRandom random = new SplittableRandom(1);
        long maxBytes = 0;
        long unsettledBytes = 0;
        try (BlobCollector collector = new BlobCollector(rocks);
                WriteOptions writeOptions = new WriteOptions().setDisableWAL(true)) {
            // The first pass loads the rows, and the second reaches the steady state.
            for (int pass = 0; pass < 4; pass++) {
                if (pass == 2) {
                    statistics.reset();
                }
                for (int index = 0; index < rowCount; index++) {
                    int id = pass == 0 ? index : random.nextInt(rowCount);
                    byte[] value = id < userCount ? user : candidate;
                    rocks.put(writeOptions, createKey(id < userCount, id), value);
                    if (pass > 0 && id < userCount && layout == Layout.BLOBS) {
                        collector.recordGarbage(value.length);
                    }
                    unsettledBytes += value.length;
                    if (unsettledBytes >= SNAPSHOT_BYTES) {
                        unsettledBytes = 0;
                        waitForCompactions(rocks);
                        maxBytes = Math.max(
                                maxBytes,
                                rocks.getLongProperty("rocksdb.live-sst-files-size")
                                        + rocks.getLongProperty("rocksdb.live-blob-file-size"));
                        if (layout == Layout.BLOBS) {
                            collector.collectGarbage();
                        }
                    }
                }
            }
        }
        long writtenBytes = statistics.getTickerCount(TickerType.FLUSH_WRITE_BYTES)
                + statistics.getTickerCount(TickerType.COMPACT_WRITE_BYTES);
        return "%.1f GB at full scale, write amplification %.1f, largest size %.2f times the rows"
                .formatted(
                        SCALE * liveBytes / 1e9,
                        (double) writtenBytes / statistics.getTickerCount(TickerType.BYTES_WRITTEN),
                        (double) maxBytes / liveBytes);
    }

    /** A backlog would merge compactions, which a store whose disk keeps up does not get. */
    private static void waitForCompactions(RocksDB rocks) throws RocksDBException, InterruptedException {
        while (rocks.getLongProperty("rocksdb.num-running-compactions")
                        + rocks.getLongProperty("rocksdb.num-immutable-mem-table")
                > 0) {
            Thread.sleep(Duration.ofMillis(1));
        }
    }

    private static byte[] createKey(boolean isUser, long id) {
        return ByteBuffer.allocate(13)
                .put((byte) (isUser ? 0 : 1))
                .putInt(Hashing.murmur3_32_fixed().hashLong(id).asInt())
                .putLong(id)
                .array();
    }
}
