package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.file.InputFile;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.EntityWrite;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds an entity whose stored values would depend on the order of two files that have none.
 *
 * <p>A digest of each row goes to one of several temporary files, selected by ID. Only one of them is in memory at a time.
 */
final class ConflictCheck implements Closeable {
    private static final int BUCKET_COUNT = 128;

    private static final int ALL_FEATURES = -1;

    /** What two rows must both change to conflict: an entity, or in an update one of its features. */
    private record Key(long id, int featureNumber) {}

    private record RowDigest(int fileIndex, long eventTimeMillis, long valueHash) {}

    private final List<InputFile> files;
    private final Map<String, Integer> numberByFeatureName = new HashMap<>();
    private final Path directory = Files.createTempDirectory("trimfan-load");
    private final Map<Integer, DataOutputStream> outputByBucket = new HashMap<>();

    ConflictCheck(List<InputFile> files) throws IOException {
        this.files = files;
    }

    /** Whether two of {@code files}, which are in reading order, could conflict. */
    static boolean isRequired(List<InputFile> files) {
        return IntStream.range(1, files.size())
                .anyMatch(index -> !files.get(index - 1).isOrderedBefore(files.get(index)));
    }

    /** Must be called in reading order. */
    void addRows(int fileIndex, List<EntityEvent> rows) throws IOException {
        for (EntityEvent row : rows) {
            if (row instanceof EntityWrite write) {
                Hasher hasher = Hashing.murmur3_128().newHasher();
                write.groups().forEach(group -> hasher.putBytes(group.bytes()));
                addDigest(
                        new Key(row.id(), ALL_FEATURES),
                        new RowDigest(
                                fileIndex, row.eventTimeMillis(), hasher.hash().asLong()));
            } else if (row instanceof EntityUpdate update) {
                for (Map<String, FeatureValue> values : update.valuesByGroup().values()) {
                    for (Map.Entry<String, FeatureValue> entry : values.entrySet()) {
                        int featureNumber =
                                numberByFeatureName.computeIfAbsent(entry.getKey(), _ -> numberByFeatureName.size());
                        addDigest(
                                new Key(row.id(), featureNumber),
                                new RowDigest(fileIndex, row.eventTimeMillis(), hashValue(entry.getValue())));
                    }
                }
            }
        }
    }

    private static long hashValue(FeatureValue value) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putBoolean(value.isNull());
        IntStream.range(0, value.getLength()).forEach(index -> hasher.putLong(value.getEncoded(index)));
        return hasher.hash().asLong();
    }

    private void addDigest(Key key, RowDigest digest) throws IOException {
        DataOutputStream output = getOutput(key.id());
        output.writeLong(key.id());
        output.writeInt(key.featureNumber());
        output.writeInt(digest.fileIndex());
        output.writeLong(digest.eventTimeMillis());
        output.writeLong(digest.valueHash());
    }

    private DataOutputStream getOutput(long id) throws IOException {
        int bucket = Math.floorMod(Hashing.murmur3_32_fixed().hashLong(id).asInt(), BUCKET_COUNT);
        DataOutputStream output = outputByBucket.get(bucket);
        if (output == null) {
            output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(getBucketFile(bucket))));
            outputByBucket.put(bucket, output);
        }
        return output;
    }

    private Path getBucketFile(int bucket) {
        return directory.resolve(Integer.toString(bucket));
    }

    /** Throws if the rows that were added conflict. */
    void checkRows() throws IOException {
        for (Map.Entry<Integer, DataOutputStream> bucket : outputByBucket.entrySet()) {
            bucket.getValue().flush();
            readDigests(getBucketFile(bucket.getKey())).forEach(this::checkEntity);
        }
    }

    /** Returns the digests that have each key's latest event time, and of those the last in each file. */
    private static Map<Key, List<RowDigest>> readDigests(Path bucketFile) throws IOException {
        Map<Key, List<RowDigest>> digestsByKey = new HashMap<>();
        ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(bucketFile));
        while (input.hasRemaining()) {
            List<RowDigest> digests =
                    digestsByKey.computeIfAbsent(new Key(input.getLong(), input.getInt()), _ -> new ArrayList<>(1));
            RowDigest digest = new RowDigest(input.getInt(), input.getLong(), input.getLong());
            if (!digests.isEmpty()) {
                RowDigest last = digests.getLast();
                if (digest.eventTimeMillis() < last.eventTimeMillis()) {
                    continue;
                }
                if (digest.eventTimeMillis() > last.eventTimeMillis()) {
                    digests.clear();
                } else if (digest.fileIndex() == last.fileIndex()) {
                    digests.removeLast();
                }
            }
            digests.add(digest);
        }
        return digestsByKey;
    }

    private void checkEntity(Key key, List<RowDigest> digests) {
        RowDigest last = digests.getLast();
        InputFile lastFile = files.get(last.fileIndex());
        for (RowDigest digest : digests) {
            InputFile file = files.get(digest.fileIndex());
            if (digest.valueHash() != last.valueHash() && !file.isOrderedBefore(lastFile)) {
                throw invalidArgument(
                        "id %d has different values in %s and %s, whose order does not show which is newer; load the"
                                + " files one at a time, oldest first, or give the rows distinct times with --event-time-column",
                        key.id(), file.path(), lastFile.path());
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            closer.register(() -> MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE));
            outputByBucket.values().forEach(closer::register);
        }
    }
}
