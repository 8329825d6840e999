package io.trimfan.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.snapshot.RowFetch.FallbackRow;
import io.trimfan.store.ValkeyShards.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a cluster's replicas with a proven bound on their lag. Thread-safe.
 *
 * <p>A checkpoint is a primary's replication offset at a known time. A replica that has reached that offset has every
 * write that was acknowledged before that time. Only this process's clock is involved. See journal/store-replicas.md.
 */
final class ValkeyReplicas {
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_PENDING_READS = 1024;

    private record Checkpoint(
            ReplicationInfo primary,
            long requestNanos,
            List<CompletableFuture<StatefulRedisConnection<byte[], byte[]>>> replicas) {}

    private final ValkeyShards shards;
    private final ReadLimiter reads = new ReadLimiter(MAX_PENDING_READS);
    private final AtomicLong nextRefreshNanos = new AtomicLong(System.nanoTime());
    private final Map<String, Checkpoint> checkpointsByPrimaryId = new ConcurrentHashMap<>();

    /** When this process last wrote to each hash slot. Its own writes must be visible to it at once. */
    private final AtomicLongArray writeNanosBySlot;

    private ValkeyReplicas(ValkeyShards shards) {
        this.shards = shards;
        long[] writeNanos = new long[SlotHash.SLOT_COUNT];
        Arrays.fill(writeNanos, System.nanoTime());
        writeNanosBySlot = new AtomicLongArray(writeNanos);
    }

    /** Blocks for the first checkpoints, and renews them until {@code connector} closes. */
    static ValkeyReplicas start(ValkeyConnector connector, ValkeyShards shards) {
        ValkeyReplicas replicas = new ValkeyReplicas(shards);
        replicas.requestAllCheckpoints()
                .completeOnTimeout(false, ReadLimiter.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        connector.scheduleTask(CHECKPOINT_INTERVAL, () -> {
            var _ = replicas.requestAllCheckpoints();
        });
        return replicas;
    }

    private CompletableFuture<Boolean> requestAllCheckpoints() {
        List<Shard> allShards = shards.getShards();
        checkpointsByPrimaryId
                .keySet()
                .retainAll(allShards.stream().map(Shard::primaryId).collect(Collectors.toSet()));
        return requestCheckpoints(allShards);
    }

    /** Keeps the slots of the applied {@code changes} from being read from a replica that lacks them. */
    void recordChanges(List<RowChange> changes) {
        long nowNanos = System.nanoTime();
        BitSet slots = ValkeyKeys.getSlots(changes);
        slots.stream().forEach(slot -> writeNanosBySlot.set(slot, nowNanos));
        var _ = requestCheckpoints(shards.getShards(slots));
    }

    /** Returns the answers that {@code read} has from the primaries, and those of the replicas for its other IDs. */
    CompletableFuture<List<FallbackRow<byte[]>>> fetchFallbackRows(ValkeyRead read, Scope scope, long[] ids) {
        List<FallbackRow<byte[]>> rows = new ArrayList<>();
        Map<Checkpoint, List<Integer>> indexesByCheckpoint = new HashMap<>();
        Set<Checkpoint> lateCheckpoints = new HashSet<>();
        for (int index = 0; index < ids.length; index++) {
            Future.State state = read.getState(index);
            if (state == Future.State.SUCCESS) {
                rows.add(new FallbackRow<>(index, read.getRow(index), 0));
                continue;
            }
            Checkpoint checkpoint = findCheckpoint(ValkeyKeys.getSlot(scope, ids[index]));
            if (checkpoint != null) {
                indexesByCheckpoint
                        .computeIfAbsent(checkpoint, _ -> new ArrayList<>())
                        .add(index);
                if (state == Future.State.RUNNING) {
                    lateCheckpoints.add(checkpoint);
                }
            }
        }
        // If many shards are late, the cause is this process or its link, which more reads would slow further.
        if (lateCheckpoints.size() > Math.max(2, checkpointsByPrimaryId.size() / 4)) {
            indexesByCheckpoint.keySet().removeAll(lateCheckpoints);
        }
        CompletableFuture<List<FallbackRow<byte[]>>> result = completedFuture(rows);
        for (var shard : indexesByCheckpoint.entrySet()) {
            var shardRows = reads.submitRead(() -> readReplica(shard.getKey(), scope, ids, shard.getValue()))
                    .exceptionally(_ -> List.of());
            result = result.thenCombine(shardRows, (_, addedRows) -> {
                rows.addAll(addedRows);
                return rows;
            });
        }
        return result;
    }

    private @Nullable Checkpoint findCheckpoint(int slot) {
        Checkpoint checkpoint = checkpointsByPrimaryId.get(shards.getPrimaryId(slot));
        return checkpoint != null
                        && !checkpoint.replicas.isEmpty()
                        && checkpoint.requestNanos - writeNanosBySlot.get(slot) >= 0
                ? checkpoint
                : null;
    }

    private static CompletableFuture<List<FallbackRow<byte[]>>> readReplica(
            Checkpoint checkpoint, Scope scope, long[] ids, List<Integer> indexes) {
        List<StatefulRedisConnection<byte[], byte[]>> replicas = checkpoint.replicas.stream()
                .filter(connection -> connection.state() == Future.State.SUCCESS)
                .map(CompletableFuture::resultNow)
                .filter(StatefulRedisConnection::isOpen)
                .toList();
        if (replicas.isEmpty()) {
            return completedFuture(List.of());
        }
        long checkpointAgeNanos = System.nanoTime() - checkpoint.requestNanos;
        AsyncCommand<byte[], byte[], String> info = new AsyncCommand<>(new Command<>(
                CommandType.INFO,
                new StatusOutput<>(ByteArrayCodec.INSTANCE),
                new CommandArgs<>(ByteArrayCodec.INSTANCE).add(ReplicationInfo.SECTION)));
        ValkeyRead read = new ValkeyRead(
                true, scope, indexes.stream().mapToLong(index -> ids[index]).toArray());
        read.dispatchAfter(info, replicas.get(ThreadLocalRandom.current().nextInt(replicas.size())));
        return info.thenApply(ReplicationInfo::parse).thenCombine(read.getRows(), (replica, rows) -> {
            boolean promoted = replica.hasReplaced(checkpoint.primary);
            if (!promoted && !replica.hasReached(checkpoint.primary)) {
                return List.of();
            }
            // A replica does not redirect a key that has migrated to another shard, so its null proves nothing.
            return IntStream.range(0, rows.length)
                    .filter(rowIndex -> rows[rowIndex] != null)
                    .mapToObj(rowIndex ->
                            new FallbackRow<>(indexes.get(rowIndex), rows[rowIndex], promoted ? 0 : checkpointAgeNanos))
                    .toList();
        });
    }

    private CompletableFuture<Boolean> requestCheckpoints(List<Shard> selectedShards) {
        // A primary that does not answer keeps its previous checkpoint.
        return StoreFutures.combineAll(selectedShards.stream()
                        .map(shard -> StoreFutures.startOperation(() -> requestCheckpoint(shard))))
                .handle((_, _) -> true);
    }

    /** This connection rarely gets a redirection, so Lettuce would notice a change of roles only after 30 s. */
    private void refreshTopology() {
        long nowNanos = System.nanoTime();
        long dueNanos = nextRefreshNanos.get();
        if (nowNanos - dueNanos >= 0
                && nextRefreshNanos.compareAndSet(
                        dueNanos, nowNanos + ValkeyConnector.MIN_TOPOLOGY_REFRESH_INTERVAL.toNanos())) {
            var _ = shards.refreshTopology().thenCompose(_ -> requestAllCheckpoints());
        }
    }

    private CompletableFuture<Void> requestCheckpoint(Shard shard) {
        long requestNanos = System.nanoTime();
        var replicas = shard.replicas().stream().map(shards::connectReplica).toList();
        return shards.connectPrimary(shard.primary())
                .thenCompose(connection -> connection.async().info(ReplicationInfo.SECTION))
                .thenApply(ReplicationInfo::parse)
                .thenAccept(info -> {
                    if (info.isPrimary()) {
                        checkpointsByPrimaryId.put(shard.primaryId(), new Checkpoint(info, requestNanos, replicas));
                    }
                    if (!info.isPrimary() || info.replicaCount() > replicas.size()) {
                        refreshTopology();
                    }
                })
                .thenCompose(_ -> StoreFutures.combineAll(replicas.stream()));
    }
}
