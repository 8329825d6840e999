package io.trimfan.store.replicated;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.PauseWatchdog;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreBackend.EncodedRows;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedSubscription;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The backend of {@code trimfan://} URIs. One event loop runs all its connections, timers and callbacks. */
public final class ReplicatedBackend implements StoreBackend {
    private final NodeConnector connector;
    private final UUID storeId;
    private final NodeConnectionPool pool;
    private final List<ShardClient> shards;
    private final long clientId = new SecureRandom().nextLong();
    private final Map<Integer, ShardWriter> markWriters = new ConcurrentHashMap<>();
    private final ReplicatedMoveAccess moveAccess;
    private final PauseWatchdog pauseWatchdog;
    private volatile boolean isImporting;

    private ReplicatedBackend(ReplicatedUri uri, NodeConnector connector, @Nullable String zone) {
        this.connector = connector;
        NodeStatus status = StoreStatusClient.discoverStore(uri, connector);
        storeId = requireNonNull(status.storeId());
        pool = new NodeConnectionPool(
                connector.getScheduler(), connector::connectUnlessClosing, uri.addresses(), storeId, zone);
        shards = IntStream.range(0, status.shardCount())
                .mapToObj(shard -> new ShardClient(shard, connector, pool))
                .toList();
        moveAccess = new ReplicatedMoveAccess(shards, this::commitChange);
        pauseWatchdog = new PauseWatchdog(moveAccess);
        connector.getScheduler().execute(pool::refreshConnections);
    }

    /** Blocks until a node has named its store. */
    public static ReplicatedBackend open(ReplicatedUri uri, Credentials credentials, @Nullable String zone) {
        NodeConnector connector = new NodeConnector(credentials);
        try {
            return new ReplicatedBackend(uri, connector, zone);
        } catch (RuntimeException e) {
            connector.close();
            throw e;
        }
    }

    @Override
    public List<FetchPart<EncodedRows>> fetchRows(List<EntityKey> keys, boolean linearizable) {
        return FetchPart.startParts(
                keys,
                key -> key.computeShard(shards.size()),
                Request.MAX_KEY_COUNT,
                (shard, part) -> shards.get(shard).fetchRows(part, linearizable));
    }

    @Override
    public CompletableFuture<EncodedRows> fetchReportedRows(List<EntityKey> keys) {
        return shards.get(keys.getFirst().computeShard(shards.size())).fetchReportedRows(keys);
    }

    @Override
    public CompletableFuture<IdPage> listIds(Scope scope, int shard, String cursor) {
        ShardClient client = shards.get(shard);
        return client.listIds(scope, cursor, client.getReportedChanges().getMaxIndex(List.of()));
    }

    @Override
    public String fetchStoreId() {
        return storeId.toString();
    }

    @Override
    public int getShardCount() {
        return shards.size();
    }

    /** Takes the first shard's answer that has the layout, so that a stalled shard does not delay the rows of the others. */
    @Override
    public CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId) {
        CompletableFuture<Optional<byte[]>> layout = new CompletableFuture<>();
        var _ = StoreFutures.combineAll(shards.stream()
                        .map(shard -> shard.submitRead(new Request.ReadLayout(layoutId))
                                .thenAccept(reply -> {
                                    if (reply.json() != null) {
                                        layout.complete(Optional.of(reply.json()));
                                    }
                                })))
                .handle((_, failure) ->
                        failure == null ? layout.complete(Optional.empty()) : layout.completeExceptionally(failure));
        return layout;
    }

    @Override
    public CompletableFuture<long[]> sampleIds(Scope scope, int maxIdCount) {
        List<CompletableFuture<Reply.Sample>> samples = shards.stream()
                .map(shard -> shard.submitRead(new Request.SampleIds(scope, maxIdCount)))
                .toList();
        return StoreFutures.combineAll(samples.stream()).thenApply(_ -> {
            List<EntityKey> keys = new ArrayList<>();
            samples.forEach(sample -> keys.addAll(sample.resultNow().keys()));
            Collections.shuffle(keys);
            return keys.stream().limit(maxIdCount).mapToLong(EntityKey::id).toArray();
        });
    }

    @Override
    public ChangeWriter createWriter(LayoutCache layouts) {
        return new ReplicatedWriter(connector, pool, shards, layouts, this::createShardWriter);
    }

    private ShardWriter createShardWriter(int shard) {
        return new ShardWriter(shard, pool, connector.getScheduler(), clientId, () -> pauseWatchdog.reportPause(shard));
    }

    @Override
    public MoveAccess getMoveAccess() {
        return moveAccess;
    }

    /** Returns the ID by which a {@link MoveMark} lets this instance write to a move's target. */
    public long getClientId() {
        return clientId;
    }

    /** Returns, for each shard, a log index that has all writes that this instance has completed. */
    public List<Long> listWrittenIndexes() {
        return shards.stream()
                .map(shard -> Math.max(shard.getOwnWrites().getMaxIndex(), moveAccess.getMarkIndex(shard.getShard())))
                .toList();
    }

    /** Makes every later read include the {@link #listWrittenIndexes} of another instance. */
    public void requireIndexes(List<Long> indexes) {
        for (ShardClient shard : shards) {
            shard.getOwnWrites().recordUnknownChanges(indexes.get(shard.getShard()));
            shard.getReportedChanges().recordUnknownChanges(indexes.get(shard.getShard()));
        }
    }

    @Override
    public StoreScan openScan() {
        return new ReplicatedScan(connector, pool, shards, isImporting);
    }

    @Override
    public boolean setFenced(boolean fenced, long ownerId) {
        boolean wasFenced = false;
        for (ShardClient shard : shards) {
            wasFenced |= commitMark(shard, EntityChange.ofFence(fenced, ownerId));
        }
        return wasFenced;
    }

    @Override
    public void setImporting(boolean importing) {
        if (importing) {
            startImport();
        } else {
            shards.forEach(shard -> commitMark(shard, EntityChange.ofImportMark(false)));
            isImporting = false;
        }
    }

    /** Only an empty store stays marked, so that the advice to replace a marked one loses no acknowledged write. */
    private void startImport() {
        List<ShardClient> markedShards = new ArrayList<>();
        try {
            // Of two commands, the one that marks the first shard marks all.
            for (ShardClient shard : shards) {
                if (commitMark(shard, EntityChange.ofImportMark(true))) {
                    throw new TrimfanException(Code.FAILED_PRECONDITION, "%s", NodeStatus.UNFINISHED_IMPORT_DETAIL);
                }
                markedShards.add(shard);
            }
            try (StoreScan scan = new ReplicatedScan(connector, pool, shards, true)) {
                if (!scan.readEntities().isEmpty()) {
                    throw new TrimfanException(
                            Code.FAILED_PRECONDITION,
                            "the feature store is not empty, so another client wrote to it; use a new store");
                }
            }
            isImporting = true;
        } catch (TrimfanException e) {
            for (ShardClient shard : markedShards.reversed()) {
                try {
                    commitMark(shard, EntityChange.ofImportMark(false));
                } catch (TrimfanException failure) {
                    e.addSuppressed(failure);
                }
            }
            // A node of an earlier release takes the mark for a malformed batch.
            throw e.getCode() == Code.INVALID_ARGUMENT
                    ? new TrimfanException(
                            Code.UNAVAILABLE, e, "the store cannot mark an unfinished import; upgrade all of its nodes")
                    : e;
        }
    }

    /** Commits a change of a shard's fence or import mark, and returns whether the shard had that before. */
    @CanIgnoreReturnValue
    private boolean commitMark(ShardClient shard, EntityChange change) {
        List<ChangeOutcome> outcomes = commitChange(shard, change).outcomes();
        if (outcomes.contains(ChangeOutcome.MOVED)) {
            throw MoveMark.createMovedRefusal();
        }
        return outcomes.contains(ChangeOutcome.APPLIED_TO_EXISTING);
    }

    private Reply.Committed commitChange(ShardClient shard, EntityChange change) {
        ShardWriter writer = markWriters.computeIfAbsent(shard.getShard(), this::createShardWriter);
        var batch = new ShardWriter.Batch(List.of(), List.of(change));
        synchronized (writer) {
            return awaitResult(connector.submitOperation(() -> writer.commitBatches(List.of(batch))))
                    .getFirst();
        }
    }

    @Override
    public FeedSubscription startFeed(ChangeListener listener) {
        for (ShardClient shard : shards) {
            connector.getScheduler().execute(new ShardFeed(shard, listener, connector.getScheduler())::pollChanges);
        }
        // The feeds end with the event loop.
        return () -> {};
    }

    @Override
    public List<ShardState> getShardStates() {
        return List.of();
    }

    @Override
    public void close() {
        connector.close();
    }
}
