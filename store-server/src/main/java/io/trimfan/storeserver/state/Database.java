package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.storeserver.config.RowOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A working copy of a shard in RocksDB. Thread-safe.
 *
 * <p>It has no write-ahead log and is never reopened: a snapshot and the Raft log are the durable state. It is
 * reference-counted, because a call into a closed RocksDB crashes the process. The last release deletes its files.
 */
final class Database implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Database.class);
    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final double MEMTABLE_BLOOM_RATIO = 0.02;

    static {
        RocksRuntime.initializeOnce();
    }

    /** A key and its value. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record KeyValue(byte[] key, byte[] value) {}

    private final Path directory;
    private final Consumer<Throwable> failureListener;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private final PartialEntryLock partialEntryLock = new PartialEntryLock();
    private final LargeEntities largeEntities = new LargeEntities();
    private final WriteOptions writeOptions;
    private final RocksDB rocks;
    private final EntityCache cache;
    private final BlobCollector blobCollector;
    private final int minBlobBytes;

    /** Only the writing thread uses it. A round that began before the write would reset the count and miss the garbage. */
    private long replacedBytes;

    /** Opens or creates a database, and verifies all of its files. {@code failureListener} hears of later errors. */
    Database(Path directory, RowOptions rowOptions, Consumer<Throwable> failureListener) throws IOException {
        this.directory = directory;
        minBlobBytes = rowOptions.minBlobBytes();
        this.failureListener = failureListener;
        // Packed rows hardly compress, and the page cache serves as the block cache. Files are not memory-mapped,
        // because
        // RocksDB verifies a filter or index block only once, and would then use whatever the disk returns for it
        // later.
        try (BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
                Options options = new Options()) {
            options.setCreateIfMissing(true)
                    .setCompressionType(CompressionType.NO_COMPRESSION)
                    .setMaxWriteBufferNumber(3)
                    .setEnableBlobFiles(true)
                    .setMinBlobSize(minBlobBytes)
                    // Most reads are of rows that no memtable has. This spares them a search of each.
                    .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_RATIO)
                    .setMemtableWholeKeyFiltering(true)
                    .setMaxBackgroundJobs(RocksRuntime.COMPACTION_THREAD_COUNT + 1)
                    // The log's fsync waits behind whatever flushes and compactions have queued on the disk.
                    .setBytesPerSync(1 << 20)
                    .setStrictBytesPerSync(true)
                    .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                    .setAvoidFlushDuringShutdown(true)
                    .setTableFormatConfig(
                            new BlockBasedTableConfig().setNoBlockCache(true).setFilterPolicy(filter));
            rocks = RocksDB.open(options, directory.toString());
        } catch (RocksDBException e) {
            throw new IOException("cannot open the rows: " + e.getMessage(), e);
        }
        cache = new EntityCache(rowOptions.cacheBytes());
        blobCollector = new BlobCollector(rocks);
        writeOptions = new WriteOptions().setDisableWAL(true);
        try {
            rocks.verifyChecksum();
            largeEntities.loadSizes(rocks, verifyBlobFiles());
        } catch (RocksDBException | IOException e) {
            close();
            throw new IOException("the rows are damaged: " + e.getMessage(), e);
        }
    }

    /** Returns the keys of the entities that are or have been large. */
    private List<byte[]> verifyBlobFiles() throws RocksDBException, IOException {
        List<byte[]> largeKeys = new ArrayList<>();
        // A compaction that the opening has started may replace files meanwhile.
        rocks.disableFileDeletions();
        for (String name : rocks.getLiveFiles(false).files) {
            if (name.endsWith(BlobFiles.SUFFIX)) {
                BlobFiles.verifyFile(Path.of(directory.toString(), name), (key, valueBytes) -> {
                    if (valueBytes >= LargeEntities.MIN_BYTES && Keys.isEntity(key)) {
                        largeKeys.add(key);
                    }
                });
            }
        }
        rocks.enableFileDeletions();
        return largeKeys;
    }

    /** Notes that a write is about to replace or delete a value of {@code byteCount} bytes. */
    void recordReplacement(long byteCount) {
        if (byteCount >= minBlobBytes) {
            replacedBytes += byteCount;
        }
    }

    /** See {@link BlobCollector#collectGarbage}. */
    void collectGarbage() {
        try {
            blobCollector.collectGarbage();
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    void cancelGarbageCollection() {
        blobCollector.cancelRounds();
    }

    long readProperty(String name) {
        try {
            return rocks.getLongProperty(name);
        } catch (RocksDBException e) {
            throw new IllegalArgumentException("RocksDB has no numeric property " + name, e);
        }
    }

    /** Adds a reference, which the caller must close. */
    Database retain() {
        if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            throw new TrimfanException(Code.UNAVAILABLE, "the replica is reloading its rows");
        }
        return this;
    }

    byte @Nullable [] readValue(byte[] key) {
        byte[] cached = Keys.isEntity(key) ? cache.findValue(key) : null;
        try {
            return cached != null ? cached : rocks.get(key);
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    /** Returns null for each entity without a value. Throws if the values have more than {@code maxBytes}. */
    byte[] @Nullable [] readEntities(List<byte[]> keys, long maxBytes) {
        checkFetchBytes(keys, largeEntities.countFetchBytes(keys), maxBytes);
        byte[] @Nullable [] values = new byte[keys.size()][];
        List<CacheMiss> misses = new ArrayList<>();
        long byteCount = 0;
        for (int index = 0; index < values.length && byteCount <= maxBytes; index++) {
            byte[] value = cache.findValue(keys.get(index));
            if (value == null) {
                misses.add(new CacheMiss(index, cache.getWriteCount(keys.get(index))));
            } else {
                values[index] = value;
                byteCount += countFetchBytes(value.length);
            }
        }
        if (!misses.isEmpty() && byteCount <= maxBytes) {
            byteCount += readMisses(keys, misses, values, maxBytes - byteCount);
        }
        checkFetchBytes(keys, byteCount, maxBytes);
        return values;
    }

    private static void checkFetchBytes(List<byte[]> keys, long byteCount, long maxBytes) {
        if (byteCount > maxBytes) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "%d rows have more than the limit of %d bytes", keys.size(), maxBytes);
        }
    }

    /** An entity that has outgrown its limit counts as one at the limit, so that a fetch can still have it. */
    static int countFetchBytes(int storedBytes) {
        return Math.min(storedBytes, StoredEntity.MAX_BYTES);
    }

    private record CacheMiss(int index, long writeCount) {}

    /** Fills {@code values} and the cache, and returns the bytes read. It stops once they exceed {@code maxBytes}. */
    private long readMisses(List<byte[]> keys, List<CacheMiss> misses, byte[] @Nullable [] values, long maxBytes) {
        List<byte[]> missingKeys =
                misses.stream().map(miss -> keys.get(miss.index)).toList();
        try (ReadOptions options = new ReadOptions().setValueSizeSoftLimit(maxBytes)) {
            List<byte[]> batch = rocks.multiGetAsList(options, missingKeys);
            long byteCount = 0;
            for (int index = 0; index < batch.size() && byteCount <= maxBytes; index++) {
                // multiGetAsList also returns null for a damaged block and past the limit. Only get throws.
                byte[] value = batch.get(index) != null ? batch.get(index) : rocks.get(missingKeys.get(index));
                if (value != null) {
                    values[misses.get(index).index] = value;
                    byteCount += countFetchBytes(value.length);
                    cache.fillValue(missingKeys.get(index), value, misses.get(index).writeCount);
                }
            }
            return byteCount;
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    /** Atomically stores {@code values} by key. An empty value deletes its key. */
    void writeValues(Map<WriteKey, byte[]> values) {
        // In key order, each insertion into the memtable finds most of its search path in the CPU's cache.
        List<Map.Entry<WriteKey, byte[]>> entries = new ArrayList<>(values.entrySet());
        entries.sort(Map.Entry.comparingByKey());
        try (WriteBatch batch = new WriteBatch()) {
            for (Map.Entry<WriteKey, byte[]> entry : entries) {
                byte[] key = entry.getKey().getBytes();
                if (entry.getValue().length == 0) {
                    batch.delete(key);
                } else {
                    batch.put(key, entry.getValue());
                }
            }
            rocks.write(writeOptions, batch);
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
        blobCollector.recordGarbage(replacedBytes);
        replacedBytes = 0;
        values.forEach((key, value) -> {
            if (Keys.isEntity(key.getBytes())) {
                cache.writeValue(key.getBytes(), value);
                largeEntities.recordSize(key.getBytes(), value.length);
            }
        });
    }

    /** Writes a durable copy, mostly of hard links, and returns its last entry. Writes may continue meanwhile. */
    TermIndex createCheckpoint(Path target) {
        return partialEntryLock.runBetweenEntries(() -> writeCheckpoint(target));
    }

    PartialEntryLock getPartialEntryLock() {
        return partialEntryLock;
    }

    private TermIndex writeCheckpoint(Path target) {
        try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
            checkpoint.createCheckpoint(target.toString());
            try (Options options = new Options();
                    RocksDB copy = RocksDB.openReadOnly(options, target.toString())) {
                return AppliedState.decode(copy.get(Keys.APPLIED_STATE)).toTermIndex();
            }
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    /** Iterates over the keys with {@code prefix} from {@code firstKey} on, as they are at this call. */
    Cursor openCursor(byte[] prefix, byte[] firstKey) {
        return retain().new Cursor(prefix, firstKey);
    }

    /** An iteration in key order. It keeps the database open. */
    final class Cursor implements AutoCloseable {
        private final RocksIterator iterator = rocks.newIterator();
        private final byte[] prefix;

        private Cursor(byte[] prefix, byte[] firstKey) {
            this.prefix = prefix;
            iterator.seek(firstKey);
        }

        /** Returns null at the end. */
        synchronized @Nullable KeyValue readNext() {
            if (!iterator.isOwningHandle()) {
                throw new TrimfanException(Code.UNAVAILABLE, "the scan is closed");
            }
            if (!iterator.isValid()) {
                try {
                    iterator.status();
                } catch (RocksDBException e) {
                    throw reportFailure(e);
                }
                return null;
            }
            byte[] key = iterator.key();
            if (!Keys.hasPrefix(key, prefix)) {
                return null;
            }
            KeyValue next = new KeyValue(key, iterator.value());
            iterator.next();
            return next;
        }

        Stream<KeyValue> stream() {
            return Stream.generate(() -> Optional.ofNullable(readNext()))
                    .takeWhile(Optional::isPresent)
                    .map(Optional::orElseThrow);
        }

        @Override
        public synchronized void close() {
            if (iterator.isOwningHandle()) {
                iterator.close();
                Database.this.close();
            }
        }
    }

    private TrimfanException reportFailure(RocksDBException cause) {
        failureListener.accept(cause);
        return new TrimfanException(Code.UNAVAILABLE, cause, "the replica's disk failed: %s", cause.getMessage());
    }

    /** Releases one reference. */
    @Override
    public void close() {
        if (referenceCount.decrementAndGet() == 0) {
            rocks.close();
            writeOptions.close();
            blobCollector.close();
            cache.close();
            try {
                FileUtils.deleteFully(directory);
            } catch (IOException e) {
                LOG.warn("Cannot delete {}", directory, e);
            }
        }
    }
}
