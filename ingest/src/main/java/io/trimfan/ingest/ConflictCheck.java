package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.DigestBuckets.RowDigest;
import io.trimfan.ingest.DigestBuckets.RowKey;
import io.trimfan.ingest.file.InputFile;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.EntityWrite;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds an entity whose stored values would depend on the order of two files that have none.
 *
 * <p>A digest of each row goes to one of several temporary files, selected by ID. Only one of them is in memory at a time,
 * and one that is too large is split again.
 */
final class ConflictCheck implements Closeable {
    private static final int MAX_DIGEST_COUNT = 1 << 15;

    private static final int ALL_FEATURES = -1;

    private final List<InputFile> files;
    private final Map<String, Integer> numberByFeatureName = new HashMap<>();
    private final DigestBuckets buckets = new DigestBuckets(0);

    ConflictCheck(List<InputFile> files) {
        this.files = files;
    }

    /** Whether two of {@code files}, which are in reading order, could conflict. */
    static boolean isRequired(List<InputFile> files) {
        return IntStream.range(1, files.size())
                .anyMatch(index -> !files.get(index - 1).isOrderedBefore(files.get(index)));
    }

    /** Whether two files below one argument could conflict. */
    static boolean isRequiredWithinDirectory(List<InputFile> files) {
        return files.stream().collect(groupingBy(InputFile::argumentIndex)).values().stream()
                .anyMatch(ConflictCheck::isRequired);
    }

    /** Must be called in reading order. */
    void addRows(int fileIndex, List<InputEvent> rows) throws IOException {
        for (InputEvent input : rows) {
            EntityEvent row = input.event();
            if (row instanceof EntityWrite write) {
                Hasher hasher = Hashing.murmur3_128().newHasher();
                write.groups().forEach(group -> hasher.putBytes(group.bytes()));
                addDigest(
                        new RowKey(row.id(), ALL_FEATURES),
                        new RowDigest(
                                fileIndex,
                                input.getEventTimeNanos(),
                                hasher.hash().asLong()));
            } else if (row instanceof EntityUpdate update) {
                for (Map<String, FeatureValue> values : update.valuesByGroup().values()) {
                    for (Map.Entry<String, FeatureValue> entry : values.entrySet()) {
                        int featureNumber =
                                numberByFeatureName.computeIfAbsent(entry.getKey(), _ -> numberByFeatureName.size());
                        addDigest(
                                new RowKey(row.id(), featureNumber),
                                new RowDigest(fileIndex, input.getEventTimeNanos(), hashValue(entry.getValue())));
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

    private void addDigest(RowKey key, RowDigest digest) throws IOException {
        buckets.addDigest(key, digest);
    }

    /** Throws if the rows that were added conflict. */
    void checkRows() throws IOException {
        checkBuckets(buckets);
    }

    private void checkBuckets(DigestBuckets parent) throws IOException {
        for (DigestBuckets.Bucket bucket : parent.listBuckets()) {
            if (!checkInMemory(bucket)) {
                try (DigestBuckets children = parent.createChildren()) {
                    children.addDigests(bucket);
                    checkBuckets(children);
                }
            }
        }
    }

    /** Returns false if the bucket's keys need more than {@code MAX_DIGEST_COUNT} digests. */
    private boolean checkInMemory(DigestBuckets.Bucket bucket) throws IOException {
        Map<RowKey, List<RowDigest>> digestsByKey = new HashMap<>();
        int digestCount = 0;
        DataInputStream input = bucket.openInput();
        for (long index = 0; index < bucket.getDigestCount(); index++) {
            List<RowDigest> digests = digestsByKey.computeIfAbsent(RowKey.readFrom(input), _ -> new ArrayList<>(1));
            digestCount -= digests.size();
            mergeDigest(digests, RowDigest.readFrom(input));
            digestCount += digests.size();
            // One key cannot be split, and has at most one digest per file.
            if (digestCount > MAX_DIGEST_COUNT && digestsByKey.size() > 1) {
                return false;
            }
        }
        digestsByKey.forEach(this::checkEntity);
        return true;
    }

    /** Keeps the digests that have the latest event time, and of those the last in each file. */
    private static void mergeDigest(List<RowDigest> digests, RowDigest digest) {
        if (!digests.isEmpty()) {
            RowDigest last = digests.getLast();
            if (digest.eventTimeNanos() < last.eventTimeNanos()) {
                return;
            }
            if (digest.eventTimeNanos() > last.eventTimeNanos()) {
                digests.clear();
            } else if (digest.fileIndex() == last.fileIndex()) {
                digests.removeLast();
            }
        }
        digests.add(digest);
    }

    private void checkEntity(RowKey key, List<RowDigest> digests) {
        RowDigest last = digests.getLast();
        InputFile lastFile = files.get(last.fileIndex());
        for (RowDigest digest : digests) {
            InputFile file = files.get(digest.fileIndex());
            if (digest.valueHash() != last.valueHash() && !file.isOrderedBefore(lastFile)) {
                throw invalidArgument(
                        "id %d has different values in %s and %s, and nothing says which is newer; give the rows distinct times"
                                + " with --event-time-column, or pass --last-file-wins and list the two in separate arguments, oldest first",
                        key.id(), file.path(), lastFile.path());
            }
        }
    }

    @Override
    public void close() throws IOException {
        buckets.close();
    }
}
