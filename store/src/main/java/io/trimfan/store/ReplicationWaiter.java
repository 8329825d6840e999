package io.trimfan.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.cluster.models.partitions.ClusterPartitionParser;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode.NodeFlag;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.ValkeyShards.Shard;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Waits until a failover cannot lose the writes to one shard. A primary acknowledges a write before it replicates it,
 * even just after a replica has replaced it. See journal/store-replicas.md.
 */
final class ReplicationWaiter {
    /** Also the time in which a replaced primary learns of the failover. Until then, its replica just looks disconnected. */
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(1);

    private final RedisClusterNode primary;
    private final RedisAsyncCommands<byte[], byte[]> commands;
    private final long deadlineNanos;

    private ReplicationWaiter(RedisClusterNode primary, RedisAsyncCommands<byte[], byte[]> commands, Duration timeout) {
        this.primary = primary;
        this.commands = commands;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Completes when the connection's writes are on every replica, except those that have disconnected or failed. */
    static CompletableFuture<?> waitForShard(ValkeyShards connection, Shard shard, Duration timeout) {
        long replicaCount = countLiveReplicas(shard.primary(), shard.replicas());
        return connection
                .connectPrimary(shard.primary())
                .thenCompose(server ->
                        new ReplicationWaiter(shard.primary(), server.async(), timeout).waitForReplicas(replicaCount));
    }

    /** Returns the number of replicas that have the writes. WAIT fails on a server that has become a replica. */
    private CompletionStage<Long> waitForReplicas(long replicaCount) {
        if (System.nanoTime() - deadlineNanos >= 0) {
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    "the feature store's shard at %s:%d did not replicate a write to its %d replicas in time",
                    primary.getUri().getHost(),
                    primary.getUri().getPort(),
                    replicaCount);
        }
        return commands.waitForReplication((int) replicaCount, WAIT_TIMEOUT.toMillis())
                .thenCompose(count -> {
                    if (count >= replicaCount) {
                        return completedFuture(count);
                    }
                    return queryRequiredCount()
                            .thenCompose(requiredCount ->
                                    count >= requiredCount ? completedFuture(count) : waitForReplicas(requiredCount));
                });
    }

    /** A silent replica counts until a majority declares it failed, which a primary in a minority never sees. */
    private CompletionStage<Long> queryRequiredCount() {
        return commands.info(ReplicationInfo.SECTION)
                .thenCombine(
                        commands.clusterNodes(),
                        (info, nodes) -> Math.min(
                                ReplicationInfo.parse(info).onlineReplicaCount(),
                                countLiveReplicas(primary, ClusterPartitionParser.parse(nodes))));
    }

    private static long countLiveReplicas(RedisClusterNode primary, Collection<RedisClusterNode> nodes) {
        return nodes.stream()
                .filter(node -> primary.getNodeId().equals(node.getSlaveOf()) && !node.is(NodeFlag.FAIL))
                .count();
    }
}
