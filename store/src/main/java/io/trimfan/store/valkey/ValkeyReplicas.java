package io.trimfan.store.valkey;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.trimfan.core.snapshot.RowFetch.FallbackRow;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.valkey.Checkpoints.Checkpoint;
import io.trimfan.store.valkey.ValkeyRead.Batch;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** Reads from a cluster's replicas with a proven bound on their lag. Thread-safe. See journal/store-replicas.md. */
final class ValkeyReplicas {
    private static final int MAX_PENDING_READS = 1024;

    private record Replica(ValkeyNode node, ValkeyConnection connection) {}

    private final ValkeyTopology topology;
    private final ReadLimiter reads = new ReadLimiter(MAX_PENDING_READS);

    ValkeyReplicas(ValkeyTopology topology) {
        this.topology = topology;
    }

    /** Returns the answers that {@code read} has from the primaries, and those of the replicas for its other IDs. */
    CompletableFuture<List<FallbackRow<byte[]>>> fetchFallbackRows(ValkeyRead read) {
        // If many shards are late, the cause is this process or its link, which more reads would slow further.
        boolean skipsLateShards = read.getBatches().stream()
                        .filter(batch -> !batch.result().isDone())
                        .count()
                > Math.max(2, topology.getShards().size() / 4);
        ValkeyRead replicaRead = read.createAttempt();
        List<CompletableFuture<List<FallbackRow<byte[]>>>> answers = new ArrayList<>();
        for (Batch batch : read.getBatches()) {
            Future.State state = batch.result().state();
            Shard shard = batch.shard();
            if (state == Future.State.SUCCESS) {
                answers.add(completedFuture(batch.indexes().stream()
                        .map(index -> new FallbackRow<byte[]>(index, read.getRow(index), 0))
                        .toList()));
            } else if (shard != null && !(skipsLateShards && state == Future.State.RUNNING)) {
                answers.add(reads.submitRead(() -> readReplica(shard, replicaRead, batch.indexes()))
                        .exceptionally(_ -> List.of()));
            }
        }
        return StoreFutures.combineAll(answers.stream())
                .thenApply(_ -> answers.stream()
                        .flatMap(answer -> answer.resultNow().stream())
                        .toList());
    }

    private static CompletableFuture<List<FallbackRow<byte[]>>> readReplica(
            Shard shard, ValkeyRead read, List<Integer> indexes) {
        List<Checkpoint> checkpoints = shard.primary().getCheckpoints().getLatest();
        List<Replica> replicas = new ArrayList<>();
        for (ValkeyNode node : shard.replicas()) {
            CompletableFuture<ValkeyConnection> connection = node.getReplicaConnection();
            if (connection.state() == Future.State.SUCCESS) {
                replicas.add(new Replica(node, connection.resultNow()));
            }
        }
        if (checkpoints.isEmpty() || replicas.isEmpty()) {
            return completedFuture(List.of());
        }
        Replica replica = replicas.get(ThreadLocalRandom.current().nextInt(replicas.size()));
        long startNanos = System.nanoTime();
        CompletableFuture<ServerInfo> info = replica.connection.fetchReplicationInfo();
        return read.readServer(replica.connection, indexes)
                .thenCompose(_ -> info)
                .thenCompose(replicaInfo -> {
                    if (replicaInfo.isPrimary()) {
                        // It has been promoted, and needs the proof of any primary.
                        return replica.node
                                .getMonitor()
                                .getCurrentProof()
                                .thenApply(proof -> proof.getRunId().equals(replica.connection.getRunId())
                                        ? collectRows(read, indexes, 0)
                                        : List.of());
                    }
                    return completedFuture(checkpoints.stream()
                            .filter(checkpoint -> replicaInfo.hasReached(checkpoint.primary()))
                            .findFirst()
                            .map(checkpoint -> collectRows(read, indexes, startNanos - checkpoint.requestNanos()))
                            .orElse(List.of()));
                });
    }

    /** A replica does not redirect a key that has migrated to another shard, so its null proves nothing. */
    private static List<FallbackRow<byte[]>> collectRows(ValkeyRead read, List<Integer> indexes, long lagNanos) {
        return indexes.stream()
                .filter(index -> read.getRow(index) != null)
                .map(index -> new FallbackRow<byte[]>(index, read.getRow(index), lagNanos))
                .toList();
    }
}
