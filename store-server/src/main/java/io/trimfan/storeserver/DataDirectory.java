package io.trimfan.storeserver;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.raft.AppliedIndexFile;
import io.trimfan.storeserver.state.SnapshotFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, locked against other processes. */
final class DataDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    /** The version of the directory's layout, and of the keys and values in its database. */
    private static final int FORMAT_VERSION = 1;

    private static final Pattern STORE_ID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final long MAX_RESERVED_BYTES = 1L << 30;

    /** The content of {@code identity.json}. The checksum tells a damaged file from another node's or release's. */
    private record Envelope(String checksum, JsonNode identity) {
        static Envelope of(JsonNode identity) {
            return new Envelope(
                    Hashing.crc32c().hashBytes(Json.toBytes(identity)).toString(), identity);
        }
    }

    /** The store's ID derives from {@code initialDiskIds}, which is empty until the node has joined a store. */
    private record Document(
            int version,
            int nodeId,
            int shard,
            @JsonProperty("founder_count") int initialVoterCount,
            UUID diskId,
            @JsonProperty("founder_disk_ids") List<UUID> initialDiskIds) {}

    private final StoreNodeOptions options;
    private final Path identityFile;
    /** Exists from {@code admin create-store} until the shard's first commit. Only a node that has it starts a log. */
    private final Path creationFile;

    private final FileChannel lockChannel;
    private volatile Document document;
    private volatile @Nullable NodeIdentity identity;
    private volatile boolean isCreationPending;

    DataDirectory(StoreNodeOptions options) throws IOException {
        this.options = options;
        Path root = Files.createDirectories(options.dataDirectory());
        identityFile = root.resolve("identity.json");
        creationFile = root.resolve("creation-pending");
        lockChannel = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lockChannel.tryLock() == null) {
                throw new TrimfanException(Code.FAILED_PRECONDITION, "another process uses %s", root);
            }
            if (Files.exists(root.resolve("appendonlydir"))) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "%s holds a Valkey store; use an empty directory, and move the rows with: trimfan features copy",
                        root);
            }
            Document stored = readDocument(identityFile, options);
            UUID loggedStoreId =
                    stored == null || stored.initialDiskIds.isEmpty() ? findLoggedStoreId(root.resolve("raft")) : null;
            if (loggedStoreId == null) {
                document = stored != null ? stored : writeDocument(identityFile, options, UUID.randomUUID(), List.of());
                identity = deriveIdentity(options, document);
            } else {
                // This disk is not empty, so it must neither create a store nor join another. The file stays as it is.
                document = createDocument(options, UUID.randomUUID(), List.of());
                identity = createIdentity(options, loggedStoreId);
                LOG.warn("{} names no store, so this node is {}, by its log and its options", identityFile, identity);
            }
            isCreationPending = Files.exists(creationFile);
        } catch (IOException | RuntimeException e) {
            lockChannel.close();
            throw e;
        }
    }

    /** Ratis names the directory of its log after the store's ID. */
    private static @Nullable UUID findLoggedStoreId(Path raftDirectory) throws IOException {
        if (!Files.exists(raftDirectory)) {
            return null;
        }
        try (Stream<Path> files = Files.list(raftDirectory)) {
            List<String> names = files.map(file -> String.valueOf(file.getFileName()))
                    .filter(STORE_ID.asMatchPredicate())
                    .toList();
            if (names.size() > 1) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "%s has the logs of several stores, %s; move all but one away",
                        raftDirectory,
                        names);
            }
            return names.isEmpty() ? null : UUID.fromString(names.getFirst());
        }
    }

    private static @Nullable Document readDocument(Path file, StoreNodeOptions options) throws IOException {
        if (!Files.exists(file)) {
            return null;
        }
        JsonNode content = unwrapEnvelope(Files.readAllBytes(file));
        if (content == null) {
            LOG.warn("{} is damaged", file);
            return null;
        }
        if (content.path("version").asInt() != FORMAT_VERSION) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "%s has version=%s, expected %d",
                    file,
                    content.path("version"),
                    FORMAT_VERSION);
        }
        Document stored = Json.MAPPER.treeToValue(content, Document.class);
        StoreMember self = options.self();
        if (stored.nodeId != self.id()
                || stored.shard != self.shard()
                || stored.initialVoterCount != options.initialVoters().size()) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "%s belongs to id=%d in shard=%d with %d members, but the options give id=%d in shard=%d with %d members",
                    options.dataDirectory(),
                    stored.nodeId,
                    stored.shard,
                    stored.initialVoterCount,
                    self.id(),
                    self.shard(),
                    options.initialVoters().size());
        }
        return stored;
    }

    private static @Nullable JsonNode unwrapEnvelope(byte[] json) {
        try {
            Envelope envelope = Json.parse(json, Envelope.class, "identity.json");
            return envelope.equals(Envelope.of(envelope.identity)) ? envelope.identity : null;
        } catch (TrimfanException _) {
            return null;
        }
    }

    private static Document createDocument(StoreNodeOptions options, UUID diskId, List<UUID> initialDiskIds) {
        return new Document(
                FORMAT_VERSION,
                options.self().id(),
                options.self().shard(),
                options.initialVoters().size(),
                diskId,
                initialDiskIds);
    }

    private static Document writeDocument(Path file, StoreNodeOptions options, UUID diskId, List<UUID> initialDiskIds)
            throws IOException {
        Document written = createDocument(options, diskId, initialDiskIds);
        Path temporaryFile = file.resolveSibling("identity.tmp");
        SnapshotFiles.syncFile(Files.write(temporaryFile, Json.toBytes(Envelope.of(Json.MAPPER.valueToTree(written)))));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        SnapshotFiles.syncFile(options.dataDirectory());
        return written;
    }

    private static @Nullable NodeIdentity deriveIdentity(StoreNodeOptions options, Document document) {
        return document.initialDiskIds.isEmpty()
                ? null
                : createIdentity(
                        options, StoreJoin.Store.of(document.initialDiskIds).id());
    }

    private static NodeIdentity createIdentity(StoreNodeOptions options, UUID storeId) {
        return new NodeIdentity(
                storeId,
                options.getShardCount(),
                options.self().shard(),
                options.self().id());
    }

    /** Returns the random ID that this directory got when it was empty. */
    UUID getDiskId() {
        return document.diskId;
    }

    List<UUID> getInitialDiskIds() {
        return document.initialDiskIds;
    }

    @Nullable
    NodeIdentity findIdentity() {
        return identity;
    }

    boolean isCreationPending() {
        return isCreationPending;
    }

    /** Makes this empty disk one of those that a new store starts with. {@code initialDiskIds} is in order of node ID. */
    synchronized void createStore(List<UUID> initialDiskIds) throws IOException {
        if (identity != null) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "this is already %s", identity);
        }
        if (initialDiskIds.size() != document.initialVoterCount
                || initialDiskIds.indexOf(getDiskId()) != document.nodeId - 1) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "node %d has disk %s and %d members, but the new store has the disks %s",
                    document.nodeId,
                    getDiskId(),
                    document.initialVoterCount,
                    initialDiskIds);
        }
        // The next call syncs the directory.
        Files.write(creationFile, new byte[0]);
        isCreationPending = true;
        writeIdentity(StoreJoin.Store.of(initialDiskIds));
    }

    synchronized void finishCreation() throws IOException {
        if (isCreationPending) {
            Files.deleteIfExists(creationFile);
            SnapshotFiles.syncFile(options.dataDirectory());
            isCreationPending = false;
        }
    }

    /** Joins an existing store, or completes the identity of a node that has taken it from its log. */
    synchronized void joinStore(StoreJoin.Store store) throws IOException {
        if (document.initialDiskIds.isEmpty()) {
            // A crash in createStore may have left the file.
            finishCreation();
            writeIdentity(store);
        }
    }

    private void writeIdentity(StoreJoin.Store store) throws IOException {
        if (store.initialDiskIds().isEmpty()) {
            Files.createDirectories(getRaftDirectory().resolve(store.id().toString()));
        } else {
            document = writeDocument(identityFile, options, getDiskId(), store.initialDiskIds());
        }
        identity = createIdentity(options, store.id());
        LOG.info("This is {}", identity);
    }

    Path getRaftDirectory() {
        return options.dataDirectory().toAbsolutePath().normalize().resolve("raft");
    }

    Path getRowsDirectory() {
        return getRaftDirectory().resolveSibling("rows");
    }

    long getFreeBytes() {
        return options.dataDirectory().toFile().getUsableSpace();
    }

    /** Returns the free space that writes must leave for the log's empty entries, compactions and snapshots. */
    long getReservedBytes() {
        return Math.min(MAX_RESERVED_BYTES, options.dataDirectory().toFile().getTotalSpace() / 4);
    }

    /** Deletes the log and the snapshots atomically, by moving them among the temporary files first. */
    void discardReplica() throws IOException {
        AppliedIndexFile.resetIndex(getRaftDirectory());
        FileUtils.deleteFully(getRowsDirectory());
        if (Files.exists(getRaftDirectory())) {
            Files.move(getRaftDirectory(), getRowsDirectory());
            FileUtils.deleteFully(getRowsDirectory());
        }
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }
}
