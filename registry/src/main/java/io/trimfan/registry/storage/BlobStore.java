package io.trimfan.registry.storage;

import com.google.common.hash.Hashing;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;

/**
 * Immutable values that may exceed one znode, compressed and split into chunks.
 *
 * <p>A blob has an ephemeral marker from its creation until the transaction that refers to it. So a blob with neither
 * marker nor reference is garbage, whatever its age, and an uploader that has lost its session cannot commit.
 */
public final class BlobStore {
    public static final int MAX_CONTENT_SIZE = 512 << 20;
    public static final int MAX_STORED_SIZE = 128 << 20;

    /** ZooKeeper holds all of its data in every member's heap. */
    public static final long MAX_TOTAL_STORED_SIZE = 512 << 20;

    /** A reader has one chunk in flight, so 800 leaves that fetch at once occupy 200 MiB across the members. */
    private static final int CHUNK_SIZE = 256 << 10;

    private static final String UPLOAD_MARKER = "uploading";

    private final RegistrySession session;

    public BlobStore(RegistrySession session) {
        this.session = session;
    }

    /** A complete blob that {@link #close} deletes unless a transaction has committed it. */
    public final class Upload implements AutoCloseable {
        private final Blob blob;

        private Upload(Blob blob) {
            this.blob = blob;
        }

        Blob getBlob() {
            return blob;
        }

        Op prepareCommit(Znodes znodes) {
            if (!isUploading(znodes, blob.id())) {
                throw new TrimfanException(
                        Code.UNAVAILABLE, "the registry session expired during the upload; run the command again");
            }
            return Op.delete(toPath(blob.id(), UPLOAD_MARKER), Znodes.ANY_VERSION);
        }

        @Override
        public void close() {
            if (!session.isConnected()) {
                return;
            }
            try {
                session.runOperation(znodes -> {
                    // These include the marker, which a commit also deletes, so at most one of the two succeeds.
                    List<Op> deletions = prepareDeletion(znodes, blob.id());
                    return isUploading(znodes, blob.id()) && znodes.tryOperations(deletions);
                });
            } catch (TrimfanException _) {
                // Garbage collection deletes the blob instead. An error here would hide a commit that has succeeded.
            }
        }
    }

    public static String computeSha256(byte[] content) {
        return Hashing.sha256().hashBytes(content).toString();
    }

    /** Returns a blob's compressed size. It is part of the ID, so that one read gives the total of all blobs. */
    public static long getStoredSize(String blobId) {
        return Long.parseLong(blobId.substring(blobId.indexOf('_') + 1));
    }

    public Upload uploadBlob(byte[] content) {
        checkSize("content", content.length, MAX_CONTENT_SIZE);
        byte[] stored = RecordCodec.compressContent(content);
        checkSize("compressed content", stored.length, MAX_STORED_SIZE);
        String id = UUID.randomUUID() + "_" + stored.length;
        checkCapacity(id);
        // A creation that fails because the znode exists is the retry of one that succeeded.
        session.runOperation(znodes -> znodes.tryOperations(List.of(
                znodes.prepareCreate(toPath(id), new byte[0], CreateMode.PERSISTENT),
                znodes.prepareCreate(toPath(id, UPLOAD_MARKER), new byte[0], CreateMode.EPHEMERAL))));
        int chunkCount = Math.ceilDiv(stored.length, CHUNK_SIZE);
        Upload upload = new Upload(new Blob(id, chunkCount, computeSha256(content)));
        try {
            // The ID reserves the size, so of concurrent uploads, at least the last sees all others.
            checkCapacity(id);
        } catch (TrimfanException e) {
            upload.close();
            throw e;
        }
        for (int index = 0; index < chunkCount; index++) {
            String path = toPath(id, index);
            byte[] chunk =
                    Arrays.copyOfRange(stored, index * CHUNK_SIZE, Math.min(stored.length, (index + 1) * CHUNK_SIZE));
            session.runOperation(
                    znodes -> znodes.tryOperations(List.of(znodes.prepareCreate(path, chunk, CreateMode.PERSISTENT))));
        }
        return upload;
    }

    /** Returns the IDs of the blobs that are not being uploaded. */
    public List<String> listCompletedBlobs() {
        return session.runOperation(znodes -> znodes.listChildren(RegistryPaths.BLOBS).stream()
                .filter(id -> !isUploading(znodes, id))
                .toList());
    }

    /** Deletes a blob that no record refers to. */
    public void deleteBlob(String id) {
        session.runOperation(znodes -> znodes.tryOperations(prepareDeletion(znodes, id)));
    }

    static List<Op> prepareDeletion(Znodes znodes, String id) {
        List<Op> deletions = new ArrayList<>();
        znodes.listChildren(toPath(id))
                .forEach(child -> deletions.add(Op.delete(toPath(id, child), Znodes.ANY_VERSION)));
        deletions.add(Op.delete(toPath(id), Znodes.ANY_VERSION));
        return deletions;
    }

    static byte[] readBlob(Znodes znodes, Blob blob) {
        String path = toPath(blob.id());
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        for (int index = 0; index < blob.chunkCount(); index++) {
            byte[] chunk = znodes.findData(toPath(blob.id(), index));
            if (chunk == null) {
                throw new TrimfanException(
                        Code.DATA_LOSS, "%s is truncated: chunk %d of %d is missing", path, index, blob.chunkCount());
            }
            stored.writeBytes(chunk);
        }
        byte[] content = RecordCodec.decompressContent(stored.toByteArray(), path);
        String sha256 = computeSha256(content);
        if (!sha256.equals(blob.sha256())) {
            throw new TrimfanException(
                    Code.DATA_LOSS, "%s is corrupt: its SHA-256 is %s, expected %s", path, sha256, blob.sha256());
        }
        return content;
    }

    private void checkCapacity(String addedId) {
        long addedSize = getStoredSize(addedId);
        long usedSize = session.runOperation(znodes -> {
            Transaction.initializeCluster(znodes);
            return znodes.listChildren(RegistryPaths.BLOBS).stream()
                    .filter(id -> !id.equals(addedId))
                    .mapToLong(BlobStore::getStoredSize)
                    .sum();
        });
        if (usedSize + addedSize > MAX_TOTAL_STORED_SIZE) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "the registry stores %d bytes, and %d more would exceed its limit of %d; run 'trimfan admin gc'",
                    usedSize,
                    addedSize,
                    MAX_TOTAL_STORED_SIZE);
        }
    }

    private static void checkSize(String description, int size, int maxSize) {
        if (size > maxSize) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "%s of %d bytes exceeds the registry's limit of %d", description, size, maxSize);
        }
    }

    private static boolean isUploading(Znodes znodes, String id) {
        return znodes.findStat(toPath(id, UPLOAD_MARKER)) != null;
    }

    private static String toPath(String id) {
        return RegistryPaths.BLOBS + "/" + id;
    }

    private static String toPath(String id, Object child) {
        return toPath(id) + "/" + child;
    }
}
