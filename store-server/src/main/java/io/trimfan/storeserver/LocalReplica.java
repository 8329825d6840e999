package io.trimfan.storeserver;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.storeserver.raft.RaftReplica;
import io.trimfan.storeserver.raft.ReplicaEvents;
import io.trimfan.storeserver.state.SenderProbe;
import io.trimfan.storeserver.state.ShardReader;
import io.trimfan.storeserver.state.ShardReplica;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves clients from whichever replica the supervisor has open. */
final class LocalReplica implements ShardReplica {
    private static final int MAX_SCAN_COUNT = 4;
    private static final Duration SCAN_READ_INDEX_TIMEOUT = Duration.ofSeconds(3);

    private final DataDirectory directory;
    private final ReplicaSupervisor supervisor;
    private final ReplicaEvents events;
    private final Semaphore scanPermits = new Semaphore(MAX_SCAN_COUNT);

    LocalReplica(DataDirectory directory, ReplicaSupervisor supervisor, ReplicaEvents events) {
        this.directory = directory;
        this.supervisor = supervisor;
        this.events = events;
    }

    @Override
    public @Nullable NodeIdentity findIdentity() {
        return directory.findIdentity();
    }

    @Override
    public boolean supportsDeadlines() {
        RaftReplica replica = supervisor.findReplica();
        return replica != null && replica.getProposals().supportsDeadlines();
    }

    @Override
    public @Nullable Long findDeadlineClock() {
        RaftReplica replica = supervisor.findReplica();
        return replica == null ? null : replica.getProposals().findDeadlineClock();
    }

    @Override
    public long getGeneration() {
        return supervisor.getGeneration();
    }

    @Override
    public NodeStatus getStatus() {
        return supervisor.getStatus();
    }

    @Override
    public @Nullable ReadIndex findReadIndex() {
        RaftReplica replica = supervisor.findReplica();
        return replica == null ? null : replica.getReadIndexes().findReadIndex();
    }

    @Override
    public Rows readRows(Scope[] scopes, long[] ids, long maxBytes) {
        events.rowsRead().increment(ids.length);
        return readWithReadIndex(
                RaftReplica::findAcknowledgementReadIndex,
                (reader, readIndex) -> reader.readRows(
                        scopes,
                        ids,
                        maxBytes,
                        readIndex,
                        supervisor
                                .getMonitor()
                                .getClock()
                                .findTimeMillis(readIndex.nanos())
                                .orElse(0)));
    }

    @Override
    public byte @Nullable [] readLayout(long layoutId) {
        return readWithReadIndex((reader, _) -> Optional.ofNullable(reader.readLayout(layoutId)))
                .orElse(null);
    }

    @Override
    public long[] sampleIds(Scope scope, int maxIdCount) {
        return readWithReadIndex((reader, _) -> reader.sampleIds(scope, maxIdCount));
    }

    @Override
    public long[] listIds(Scope scope, @Nullable Long lastId) {
        return readWithReadIndex((reader, _) -> reader.listIds(scope, lastId));
    }

    @Override
    public List<EntityChange> readEntities(List<EntityKey> keys, int maxBytes) {
        return readWithReadIndex((reader, _) -> reader.readEntities(keys, maxBytes));
    }

    @Override
    public MoveMark readMoveMark() {
        return readWithReadIndex((reader, _) -> reader.getMoveMark());
    }

    @Override
    public ChangePage readChanges(long afterIndex, int maxEntityCount) {
        return readWithReadIndex((reader, readIndex) -> reader.readChanges(afterIndex, maxEntityCount, readIndex));
    }

    private <T> T readWithReadIndex(BiFunction<ShardReader, ReadIndex, T> query) {
        return readWithReadIndex(replica -> replica.getReadIndexes().findReadIndex(), query);
    }

    /** Takes the read index first, so that the rows are at least as new as it says. */
    private <T> T readWithReadIndex(
            Function<RaftReplica, @Nullable ReadIndex> readIndexSource, BiFunction<ShardReader, ReadIndex, T> query) {
        RaftReplica replica = getReplica();
        ReadIndex readIndex = readIndexSource.apply(replica);
        if (readIndex == null) {
            throw describeUnavailability();
        }
        try (ShardReader reader = replica.openReader()) {
            return query.apply(reader, readIndex);
        }
    }

    @Override
    public void addProgressListener(Runnable listener) {
        events.progressListeners().add(listener);
    }

    @Override
    public CompletableFuture<Commit> submitBatch(byte[] encodedBatch, @Nullable SenderProbe probe) {
        try {
            String spaceShortage = supervisor.getMonitor().findSpaceShortage();
            if (spaceShortage != null) {
                throw new TrimfanException(Code.UNAVAILABLE, "%s", spaceShortage);
            }
            return getReplica().getForwarder().submitBatch(encodedBatch, probe);
        } catch (TrimfanException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Scan> openScan(boolean isImporter) {
        long startNanos = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> {
                    if (!scanPermits.tryAcquire()) {
                        throw new TrimfanException(
                                Code.RESOURCE_EXHAUSTED,
                                "the store node has its limit of %d open scans",
                                MAX_SCAN_COUNT);
                    }
                    try {
                        RaftReplica replica = getReplica();
                        if (!replica.getReadIndexes().awaitReadIndex(startNanos, SCAN_READ_INDEX_TIMEOUT)) {
                            throw describeUnavailability();
                        }
                        try (ShardReader reader = replica.openReader()) {
                            if (!isImporter) {
                                reader.checkReadable();
                            }
                            return reader.openScan(scanPermits::release);
                        }
                    } catch (RuntimeException e) {
                        scanPermits.release();
                        throw e;
                    }
                },
                Thread::startVirtualThread);
    }

    RaftReplica getReplica() {
        RaftReplica replica = supervisor.findReplica();
        if (replica == null) {
            throw describeUnavailability();
        }
        return replica;
    }

    private TrimfanException describeUnavailability() {
        NodeStatus status = getStatus();
        return new TrimfanException(
                Code.UNAVAILABLE, "store node %d is not ready: %s", status.nodeId(), status.detail());
    }
}
