package io.trimfan.store;

import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lettuce.core.protocol.ConnectionIntent;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The servers of a cluster, as one connection last saw them. Thread-safe. */
final class ValkeyShards {
    private final StatefulRedisClusterConnection<byte[], byte[]> connection;

    record Shard(RedisClusterNode primary, List<RedisClusterNode> replicas) {}

    ValkeyShards(StatefulRedisClusterConnection<byte[], byte[]> connection) {
        this.connection = connection;
    }

    /** Returns the shards that have a replica, by the ID of their primary. */
    Map<String, Shard> getReplicatedShards() {
        List<RedisClusterNode> nodes = List.copyOf(connection.getPartitions());
        Map<String, List<RedisClusterNode>> replicasByPrimaryId = nodes.stream()
                .filter(node -> node.getSlaveOf() != null)
                .collect(Collectors.groupingBy(RedisClusterNode::getSlaveOf));
        Map<String, Shard> shards = new HashMap<>();
        for (RedisClusterNode node : nodes) {
            List<RedisClusterNode> replicas = replicasByPrimaryId.get(node.getNodeId());
            if (replicas != null) {
                shards.put(node.getNodeId(), new Shard(node, replicas));
            }
        }
        return shards;
    }

    /** Returns those replicated shards that own any of {@code slots}. */
    Map<String, Shard> getReplicatedShards(BitSet slots) {
        Map<String, Shard> shards = getReplicatedShards();
        shards.keySet().retainAll(slots.stream().mapToObj(this::getPrimaryId).collect(Collectors.toSet()));
        return shards;
    }

    /** Returns the empty string if no server owns {@code slot}. */
    String getPrimaryId(int slot) {
        RedisClusterNode primary = connection.getPartitions().getMasterBySlot(slot);
        return primary == null ? "" : primary.getNodeId();
    }

    /** Returns the connection on which the commands for the slots of {@code node} are sent. */
    CompletableFuture<StatefulRedisConnection<byte[], byte[]>> connectPrimary(RedisClusterNode node) {
        return connectNode(node, ConnectionIntent.WRITE);
    }

    CompletableFuture<StatefulRedisConnection<byte[], byte[]>> connectReplica(RedisClusterNode node) {
        return connectNode(node, ConnectionIntent.READ);
    }

    /** Lettuce connects to a node on first use, and rejects commands meanwhile. A node that is down is retried then. */
    void connectAllNodes() {
        StoreFutures.combineAll(connection.getPartitions().stream().map(this::connectPrimary))
                .handle((_, _) -> true)
                .join();
    }

    private CompletableFuture<StatefulRedisConnection<byte[], byte[]>> connectNode(
            RedisClusterNode node, ConnectionIntent intent) {
        return connection.getConnectionAsync(
                node.getUri().getHost(), node.getUri().getPort(), intent);
    }
}
