package io.trimfan.storeserver.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;
import io.trimfan.storeserver.config.RowOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Connects a shard's database to Ratis, whose updater thread applies entries and loads snapshots. */
public final class ShardStateMachine extends BaseStateMachine {
    /** The receiver of a state machine's events. Its methods must not block. */
    public interface Listener {
        void onApplied(long index);

        void onChanges(long changeCount);

        void onSnapshotInstalled();

        void onLeaderChanged(RaftPeerId leaderId);

        /** Ratis has stored {@code entry}, which lists the members. This method may wait for the disk. */
        void onMembersStored(LogEntryProto entry);

        /** The log or the database has failed, and the replica cannot continue. */
        void onFailure(Throwable cause);
    }

    private final Path rowsDirectory;
    private final RowOptions rowOptions;
    private final Listener listener;
    private final AtomicLong bytesSinceCheckpoint = new AtomicLong();

    private volatile @Nullable RaftStorage storage;
    private volatile @Nullable Database database;
    private volatile @Nullable EntryApplier applier;
    private volatile @Nullable SnapshotInfo latestSnapshot;
    private volatile long previousSnapshotIndex = RaftLog.INVALID_LOG_INDEX;
    private volatile @Nullable TermIndex checkpointEntry;
    private volatile LifeCycle.State lifeCycleState = LifeCycle.State.NEW;

    /** Everything in {@code rowsDirectory} is temporary. It must be on the file system of the Raft log. */
    public ShardStateMachine(Path rowsDirectory, RowOptions rowOptions, Listener listener) {
        this.rowsDirectory = rowsDirectory;
        this.rowOptions = rowOptions;
        this.listener = listener;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage = raftStorage;
        FileUtils.deleteFully(rowsDirectory);
        Files.createDirectories(rowsDirectory);
        // A kill during an installation leaves the replaced snapshot under a temporary name.
        for (Path file :
                SnapshotFiles.listFiles(raftStorage.getStorageDir().getRoot().toPath())) {
            if (String.valueOf(file.getFileName())
                    .startsWith(getSnapshotDirectory().getFileName() + ".tmp")) {
                FileUtils.deleteFully(file);
            }
        }
        loadSnapshot();
    }

    private synchronized void loadSnapshot() throws IOException {
        SnapshotInfo snapshot = SnapshotFiles.findLatest(getSnapshotDirectory());
        latestSnapshot = snapshot;
        Database loaded = new Database(createWorkingCopy(snapshot), rowOptions, listener::onFailure);
        try (loaded) {
            EntryApplier newApplier =
                    new EntryApplier(loaded, ChangeHistory.DEFAULT_MAX_ENTITY_COUNT, listener::onChanges);
            if (snapshot != null) {
                checkLastEntry(snapshot, loaded);
            }
            replaceDatabase(loaded.retain());
            applier = newApplier;
            setLastAppliedTermIndex(newApplier.getLastEntry());
        }
        lifeCycleState = LifeCycle.State.RUNNING;
        listener.onApplied(getLastAppliedTermIndex().getIndex());
    }

    private Path createWorkingCopy(@Nullable SnapshotInfo snapshot) throws IOException {
        Path directory = Files.createTempDirectory(rowsDirectory, "");
        if (snapshot != null) {
            SnapshotFiles.copySnapshot(snapshot, directory);
        }
        return directory;
    }

    private static void checkLastEntry(SnapshotInfo snapshot, Database rows) throws IOException {
        TermIndex lastEntry =
                AppliedState.decode(rows.readValue(Keys.APPLIED_STATE)).toTermIndex();
        if (!snapshot.getTermIndex().equals(lastEntry)) {
            throw new IOException("snapshot %s has the rows of %s".formatted(snapshot.getTermIndex(), lastEntry));
        }
    }

    /** Throws unless a replica could load {@code snapshot}. Deletes {@code workingCopy}. */
    private static void verifySnapshot(SnapshotInfo snapshot, Path workingCopy) throws IOException {
        try (Database rows = new Database(workingCopy, new RowOptions(0), _ -> {})) {
            checkLastEntry(snapshot, rows);
        } finally {
            FileUtils.deleteFully(workingCopy);
        }
    }

    /** Reads all of this replica's snapshot, and throws if it is damaged. Entries are applied meanwhile. */
    public void verifyLatestSnapshot() throws IOException {
        SnapshotInfo snapshot;
        Path workingCopy;
        synchronized (this) {
            snapshot = latestSnapshot;
            if (snapshot == null || database == null || lifeCycleState != LifeCycle.State.RUNNING) {
                return;
            }
            workingCopy = createWorkingCopy(snapshot);
        }
        verifySnapshot(snapshot, workingCopy);
    }

    private synchronized void replaceDatabase(@Nullable Database replacement) {
        Database previous = database;
        database = replacement;
        if (previous != null) {
            previous.cancelGarbageCollection();
            previous.close();
        }
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        LogEntry content =
                LogEntry.decode(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
        List<byte[]> results = requireNonNull(applier).applyEntry(TermIndex.valueOf(entry), content);
        bytesSinceCheckpoint.addAndGet(entry.getSerializedSize());
        notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(
                Message.valueOf(UnsafeByteOperations.unsafeWrap(ByteStrings.join(results))));
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        super.notifyTermIndexUpdated(term, index);
        listener.onApplied(index);
    }

    public ShardReader openReader() {
        return requireNonNull(applier).openReader();
    }

    public boolean isFenced() {
        EntryApplier current = applier;
        return current != null && current.isFenced();
    }

    public MoveMark getMoveMark() {
        EntryApplier current = applier;
        return current == null ? MoveMark.NONE : current.getMoveMark();
    }

    public boolean isImporting() {
        EntryApplier current = applier;
        return current != null && current.isImporting();
    }

    /** Returns the highest rule version of the applied entries. */
    public int getRuleVersion() {
        return requireNonNull(applier).getRuleVersion();
    }

    private Database getDatabase() {
        Database current = database;
        if (current == null) {
            throw new TrimfanException(Code.UNAVAILABLE, "the replica is closed");
        }
        return current;
    }

    /** Frees the space of replaced large rows, if that is due. It may take minutes, and entries are applied meanwhile. */
    public void collectGarbage() {
        try (Database rows = getDatabase().retain()) {
            rows.collectGarbage();
        }
    }

    /** Returns one of RocksDB's numeric properties of the rows, or NaN while there are none. */
    public double readRowProperty(String name) {
        try (Database rows = getDatabase().retain()) {
            return (double) rows.readProperty(name);
        } catch (TrimfanException _) {
            return Double.NaN;
        }
    }

    /** Returns the size of the log entries that a restart would apply again. */
    public long getBytesSinceCheckpoint() {
        return bytesSinceCheckpoint.get();
    }

    /** Does the slow part of the next {@link #publishSnapshot} on the caller's thread, while entries are applied. */
    public void prepareSnapshot() throws IOException {
        discardCheckpoint();
        bytesSinceCheckpoint.set(0);
        try (Database source = getDatabase().retain()) {
            checkpointEntry = source.createCheckpoint(getCheckpointDirectory());
        }
    }

    private void discardCheckpoint() throws IOException {
        synchronized (this) {
            checkpointEntry = null;
        }
        FileUtils.deleteFully(getCheckpointDirectory());
    }

    /**
     * Makes the checkpoint the latest snapshot. Ratis's own request for one would wait for all committed entries to be applied, and
     * is canceled by the timeout of any earlier request. See journal/store-catch-up.md.
     */
    public synchronized void publishSnapshot() throws IOException {
        TermIndex entry = checkpointEntry;
        checkpointEntry = null;
        SnapshotInfo previous = latestSnapshot;
        long previousIndex = previous == null ? RaftLog.INVALID_LOG_INDEX : previous.getIndex();
        if (entry != null && entry.getIndex() > previousIndex && lifeCycleState == LifeCycle.State.RUNNING) {
            SnapshotFiles.publishCheckpoint(
                    getCheckpointDirectory(), entry, getSnapshotDirectory(), getObsoleteDirectory());
            latestSnapshot = SnapshotFiles.findLatest(getSnapshotDirectory());
            previousSnapshotIndex = previousIndex;
        }
    }

    /** Returns the index of the snapshot that {@link #publishSnapshot} last replaced, or -1. */
    public long getPreviousSnapshotIndex() {
        return previousSnapshotIndex;
    }

    /**
     * Also deletes a checkpoint that has not become a snapshot. Takes 100 ms or more, so it holds no lock.
     */
    public void deleteObsoleteSnapshots() throws IOException {
        discardCheckpoint();
        FileUtils.deleteFully(getObsoleteDirectory());
    }

    /**
     * Ratis has received a snapshot, and is about to publish it and delete the log. It does not call fsync itself, and its
     * digests are of whatever the leader's disk has returned.
     *
     * @throws TrimfanException {@code DATA_LOSS} if the snapshot is damaged. This replica then stays as it is.
     */
    @Override
    public synchronized void pause() {
        Path transfersDirectory =
                requireNonNull(storage).getStorageDir().getTmpDir().toPath();
        try {
            SnapshotFiles.syncTree(transfersDirectory);
        } catch (IOException e) {
            listener.onFailure(e);
            throw new UncheckedIOException(e);
        }
        try {
            SnapshotInfo received = requireNonNull(
                    SnapshotFiles.findLatest(Iterables.getOnlyElement(SnapshotFiles.listFiles(transfersDirectory))));
            verifySnapshot(received, createWorkingCopy(received));
        } catch (IOException e) {
            throw new TrimfanException(Code.DATA_LOSS, e, "the received snapshot cannot be loaded: %s", e.getMessage());
        }
        lifeCycleState = LifeCycle.State.PAUSED;
    }

    @Override
    public void reinitialize() throws IOException {
        SnapshotFiles.syncFile(requireNonNull(storage).getStorageDir().getRoot().toPath());
        loadSnapshot();
        listener.onSnapshotInstalled();
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return latestSnapshot;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return lifeCycleState;
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leaderId) {
        listener.onLeaderChanged(leaderId);
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        listener.onMembersStored(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build());
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        listener.onFailure(cause);
    }

    private Path getSnapshotDirectory() {
        return requireNonNull(storage).getStorageDir().getStateMachineDir().toPath();
    }

    private Path getObsoleteDirectory() {
        return rowsDirectory.resolve("obsolete");
    }

    private Path getCheckpointDirectory() {
        return rowsDirectory.resolve("checkpoint");
    }

    @Override
    public void close() {
        replaceDatabase(null);
    }
}
