package io.trimfan.store.replicated;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.snapshot.RowFetch;
import io.trimfan.node.Credentials;
import io.trimfan.store.EntityKey;
import io.trimfan.store.StoreScan;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreBackend.EncodedFetch;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.feed.ChangeFeed;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedThread;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The backend of {@code trimfan://} URIs. One event loop runs all its connections, timers and callbacks. */
public final class ReplicatedBackend implements StoreBackend {
    private final NodeConnector connector;
    private final ConnectionPool pool;
    private final List<ShardClient> shards;

    private ReplicatedBackend(ReplicatedUri uri, NodeConnector connector) {
        this.connector = connector;
        NodeStatus status = StoreStatusClient.discoverStore(uri, connector);
        pool = new ConnectionPool(connector, uri.addresses(), requireNonNull(status.storeId()));
        shards = IntStream.range(0, status.shardCount())
                .mapToObj(shard -> new ShardClient(shard, connector, pool))
                .toList();
        connector.getScheduler().execute(pool::refreshConnections);
    }

    /** Blocks until a node has named its store. */
    public static ReplicatedBackend open(ReplicatedUri uri, Credentials credentials) {
        NodeConnector connector = new NodeConnector(credentials);
        try {
            return new ReplicatedBackend(uri, connector);
        } catch (RuntimeException e) {
            connector.close();
            throw e;
        }
    }

    @Override
    public EncodedFetch startFetch(Scope scope, long[] ids) {
        return startFetch(scope, ids, false);
    }

    @Override
    public CompletableFuture<byte[] @Nullable []> fetchRows(Scope scope, long[] ids) {
        return startFetch(scope, ids, true).rows();
    }

    private EncodedFetch startFetch(Scope scope, long[] ids, boolean linearizable) {
        List<EntityKey> keys = EntityKey.listKeys(scope, ids);
        byte[] @Nullable [] rows = new byte[ids.length][];
        List<RowFetch.FallbackRow<byte[]>> staleRows = Collections.synchronizedList(new ArrayList<>());
        CompletableFuture<Void> fetch = StoreFutures.combineAll(IntStream.range(0, ids.length)
                .boxed()
                .collect(Collectors.groupingBy(index -> keys.get(index).computeShard(shards.size())))
                .entrySet()
                .stream()
                .flatMap(entry -> Lists.partition(entry.getValue(), Request.MAX_KEY_COUNT).stream()
                        .map(indexes -> shards.get(entry.getKey())
                                .fetchRows(indexes.stream().map(keys::get).toList(), linearizable)
                                .thenAccept(reply -> {
                                    boolean stale = reply.ageNanos() >= SECONDS.toNanos(1);
                                    for (int position = 0; position < indexes.size(); position++) {
                                        rows[indexes.get(position)] = reply.rows()[position];
                                        staleRows.add(new RowFetch.FallbackRow<>(
                                                indexes.get(position), reply.rows()[position], reply.ageNanos()));
                                    }
                                    if (stale) {
                                        throw new TrimfanException(
                                                Code.UNAVAILABLE,
                                                "feature store shard %d has no leader",
                                                entry.getKey());
                                    }
                                }))));
        return new EncodedFetch(
                fetch.thenApply(_ -> rows), fetch.handle((_, failure) -> failure == null ? List.of() : staleRows));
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
        return new ReplicatedWriter(connector, pool, shards, layouts);
    }

    @Override
    public StoreScan openScan() {
        return new ReplicatedScan(connector, pool, shards);
    }

    @Override
    public FeedThread startFeed(ChangeListener listener) {
        // Hash slots span shards, so a proof is the intersection of those of all shards.
        BitSet allSlots = new BitSet();
        allSlots.set(0, ChangeListener.SLOT_COUNT);
        Map<ShardClient, Long> fromNanos = new HashMap<>();
        Map<ShardClient, Long> toNanos = new HashMap<>();
        for (ShardClient shard : shards) {
            connector
                    .getScheduler()
                    .execute(new ShardFeed(
                            shard,
                            listener,
                            (from, to) -> {
                                fromNanos.put(shard, from);
                                toNanos.put(shard, to);
                                if (toNanos.size() == shards.size()
                                        && Collections.max(fromNanos.values()) <= Collections.min(toNanos.values())) {
                                    listener.onProof(
                                            allSlots,
                                            Collections.max(fromNanos.values()),
                                            Collections.min(toNanos.values()));
                                }
                            },
                            connector.getScheduler())::pollChanges);
        }
        return new FeedThread(_ -> new ChangeFeed() {
            @Override
            public void poll() {}

            @Override
            public void close() {}
        });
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
