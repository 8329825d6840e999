package io.trimfan.store;

import com.google.common.net.HostAndPort;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode.NodeFlag;
import io.lettuce.core.protocol.ConnectionIntent;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The servers of a cluster, as one connection last saw them. Thread-safe. */
final class ValkeyShards {
    private final RedisClusterClient client;
    private final StatefulRedisClusterConnection<byte[], byte[]> connection;

    /** {@code replicas} omits those that the cluster has declared failed. */
    record Shard(String primaryId, HostAndPort primary, List<HostAndPort> replicas) {}

    ValkeyShards(RedisClusterClient client, StatefulRedisClusterConnection<byte[], byte[]> connection) {
        this.client = client;
        this.connection = connection;
    }

    CompletableFuture<Void> refreshTopology() {
        return client.refreshPartitionsAsync().toCompletableFuture();
    }

    List<Shard> getShards() {
        List<RedisClusterNode> nodes = List.copyOf(connection.getPartitions());
        Map<String, List<HostAndPort>> replicasByPrimaryId = nodes.stream()
                .filter(node -> node.getSlaveOf() != null && !node.is(NodeFlag.FAIL))
                .collect(Collectors.groupingBy(
                        RedisClusterNode::getSlaveOf,
                        Collectors.mapping(ValkeyShards::getAddress, Collectors.toList())));
        return nodes.stream()
                .filter(node -> node.getSlaveOf() == null && !node.hasNoSlots())
                .map(node -> new Shard(
                        node.getNodeId(),
                        getAddress(node),
                        replicasByPrimaryId.getOrDefault(node.getNodeId(), List.of())))
                .toList();
    }

    /** Returns the shards that own any of {@code slots}. */
    List<Shard> getShards(BitSet slots) {
        Set<String> primaryIds = slots.stream().mapToObj(this::getPrimaryId).collect(Collectors.toSet());
        return getShards().stream()
                .filter(shard -> primaryIds.contains(shard.primaryId))
                .toList();
    }

    /** Returns the empty string if no server owns {@code slot}. */
    String getPrimaryId(int slot) {
        RedisClusterNode primary = connection.getPartitions().getMasterBySlot(slot);
        return primary == null ? "" : primary.getNodeId();
    }

    /** Returns the connection on which the commands for the slots of that server are sent. */
    CompletableFuture<StatefulRedisConnection<byte[], byte[]>> connectPrimary(HostAndPort address) {
        return connection.getConnectionAsync(address.getHost(), address.getPort(), ConnectionIntent.WRITE);
    }

    CompletableFuture<StatefulRedisConnection<byte[], byte[]>> connectReplica(HostAndPort address) {
        return connection.getConnectionAsync(address.getHost(), address.getPort(), ConnectionIntent.READ);
    }

    /** Lettuce connects to a node on first use, and rejects commands meanwhile. A node that is down is retried then. */
    void connectAllNodes() {
        StoreFutures.combineAll(connection.getPartitions().stream().map(node -> connectPrimary(getAddress(node))))
                .handle((_, _) -> true)
                .join();
    }

    private static HostAndPort getAddress(RedisClusterNode node) {
        return HostAndPort.fromParts(node.getUri().getHost(), node.getUri().getPort());
    }
}
