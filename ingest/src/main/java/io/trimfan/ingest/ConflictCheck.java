package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.trimfan.ingest.file.InputFile;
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

    private record RowDigest(int fileIndex, long valueHash) {}

    private final List<InputFile> files;
    private final Path directory = Files.createTempDirectory("trimfan-load");
    private final Map<Integer, DataOutputStream> outputByBucket = new HashMap<>();

    ConflictCheck(List<InputFile> files) throws IOException {
        this.files = files;
    }

    /** Whether two of {@code files}, which are in reading order, could conflict. */
    static boolean isRequired(List<InputFile> files) {
        return IntStream.range(1, files.size())
                .anyMatch(index -> !files.get(index - 1).isOrderedWith(files.get(index)));
    }

    /** Must be called in reading order. */
    void addRows(int fileIndex, List<EntityWrite> rows) throws IOException {
        for (EntityWrite row : rows) {
            Hasher hasher = Hashing.murmur3_128().newHasher();
            row.groups().forEach(group -> hasher.putBytes(group.bytes()));
            DataOutputStream output = getOutput(row.id());
            output.writeLong(row.id());
            output.writeInt(fileIndex);
            output.writeLong(hasher.hash().asLong());
        }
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

    /** Returns, by ID, the entity's last row in each file. */
    private static Map<Long, List<RowDigest>> readDigests(Path bucketFile) throws IOException {
        Map<Long, List<RowDigest>> digestsById = new HashMap<>();
        ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(bucketFile));
        while (input.hasRemaining()) {
            List<RowDigest> digests = digestsById.computeIfAbsent(input.getLong(), _ -> new ArrayList<>(1));
            RowDigest digest = new RowDigest(input.getInt(), input.getLong());
            if (!digests.isEmpty() && digests.getLast().fileIndex() == digest.fileIndex()) {
                digests.removeLast();
            }
            digests.add(digest);
        }
        return digestsById;
    }

    private void checkEntity(long id, List<RowDigest> digests) {
        RowDigest last = digests.getLast();
        InputFile lastFile = files.get(last.fileIndex());
        for (RowDigest digest : digests) {
            InputFile file = files.get(digest.fileIndex());
            if (digest.valueHash() != last.valueHash() && !file.isOrderedWith(lastFile)) {
                throw invalidArgument(
                        "id %d has different values in %s and %s, whose names do not show which is newer; list the"
                                + " files as arguments, oldest first",
                        id, file.path(), lastFile.path());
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
