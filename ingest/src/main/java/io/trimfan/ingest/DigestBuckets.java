package io.trimfan.ingest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Digests of rows in temporary files. All those of one key are in one file, in the order in which they were added. */
final class DigestBuckets implements Closeable {
    private static final int BUCKET_COUNT = 64;

    /** What two rows must both change to conflict: an entity, or in an update one of its features. */
    record RowKey(long id, int featureNumber) {
        static RowKey readFrom(DataInputStream input) throws IOException {
            return new RowKey(input.readLong(), input.readInt());
        }
    }

    record RowDigest(int fileIndex, long eventTimeNanos, long valueHash) {
        static RowDigest readFrom(DataInputStream input) throws IOException {
            return new RowDigest(input.readInt(), input.readLong(), input.readLong());
        }
    }

    /** One temporary file. It is unlinked as it opens, so even a killed load leaves none. */
    static final class Bucket {
        private final FileChannel channel;
        private final DataOutputStream output;
        private long digestCount;

        private Bucket() throws IOException {
            channel = FileChannel.open(Files.createTempFile("trimfan-load", null), READ, WRITE, DELETE_ON_CLOSE);
            output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
        }

        long getDigestCount() {
            return digestCount;
        }

        /** Returns each {@link RowKey} followed by its {@link RowDigest}. The caller does not close the stream. */
        DataInputStream openInput() throws IOException {
            output.flush();
            return new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel.position(0))));
        }
    }

    private final int depth;
    private final HashFunction hashFunction;
    private final Map<Integer, Bucket> bucketByIndex = new HashMap<>();

    /** {@code depth} is the number of splits that led to these buckets. */
    DigestBuckets(int depth) {
        this.depth = depth;
        hashFunction = Hashing.murmur3_128(depth);
    }

    void addDigest(RowKey key, RowDigest digest) throws IOException {
        int hash = hashFunction
                .newHasher()
                .putLong(key.id())
                .putInt(key.featureNumber())
                .hash()
                .asInt();
        int index = Math.floorMod(hash, BUCKET_COUNT);
        Bucket bucket = bucketByIndex.get(index);
        if (bucket == null) {
            bucket = new Bucket();
            bucketByIndex.put(index, bucket);
        }
        bucket.output.writeLong(key.id());
        bucket.output.writeInt(key.featureNumber());
        bucket.output.writeInt(digest.fileIndex());
        bucket.output.writeLong(digest.eventTimeNanos());
        bucket.output.writeLong(digest.valueHash());
        bucket.digestCount++;
    }

    Collection<Bucket> listBuckets() {
        return bucketByIndex.values();
    }

    /** Returns empty buckets that distribute the keys of any one of these. */
    DigestBuckets createChildren() {
        return new DigestBuckets(depth + 1);
    }

    void addDigests(Bucket source) throws IOException {
        DataInputStream input = source.openInput();
        for (long index = 0; index < source.digestCount; index++) {
            addDigest(RowKey.readFrom(input), RowDigest.readFrom(input));
        }
    }

    @Override
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            bucketByIndex.values().forEach(bucket -> closer.register(bucket.channel));
        }
    }
}
