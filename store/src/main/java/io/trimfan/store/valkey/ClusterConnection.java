package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.valkey.ValkeyKeys.encodeText;

import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreUri;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A connection to a Valkey or Redis Cluster that an earlier release wrote, for moving its rows. All methods block. */
public final class ClusterConnection implements AutoCloseable {
    private static final String FENCE_KEY_FORMAT = "trimfan:fence:v1:{%d}";

    private final ValkeyConnector connector;
    private final RedisClusterClient client;
    private final StatefulRedisClusterConnection<byte[], byte[]> channel;

    private ClusterConnection(ValkeyConnector connector, RedisClusterClient client) {
        this.connector = connector;
        this.client = client;
        channel = client.connect(ByteArrayCodec.INSTANCE);
    }

    /** Returns nothing if {@code uri} names a standalone server. */
    public static Optional<ClusterConnection> open(StoreUri.Valkey uri) {
        ValkeyConnector connector = new ValkeyConnector(uri);
        RedisClusterClient client = connector.createClusterClient();
        ClusterConnection cluster = null;
        try (ValkeyConnection seed = connector.connectSeed()) {
            if (seed.getInitialInfo().isCluster()) {
                cluster = new ClusterConnection(connector, client);
            }
            return Optional.ofNullable(cluster);
        } catch (RuntimeException e) {
            throw StoreFutures.translateFailure(e);
        } finally {
            if (cluster == null) {
                client.close();
                connector.close();
            }
        }
    }

    RedisClusterCommands<byte[], byte[]> getCommands() {
        return channel.sync();
    }

    /** Throws unless a scan of the primaries finds every acknowledged write. */
    void checkComplete() {
        int stableSlotCount = 0;
        for (var node : channel.getPartitions()) {
            // A scan would miss the keys that have already moved to a primary without slots.
            if (!node.getSlots().isEmpty()
                    && !channel.getConnection(node.getNodeId())
                            .sync()
                            .clusterNodes()
                            .contains("->-")) {
                stableSlotCount += node.getSlots().size();
            }
        }
        if (stableSlotCount != SlotHash.SLOT_COUNT) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the Cluster has slots that are moving or have no primary; repair it first");
        }
        ShardHistories.selectCompleteCopies(List.of(List.of(ShardHistories.readFrom(getCommands()))));
    }

    /**
     * Like {@link ValkeyBackend#setFenced}. Release 0.1 writes no row of a slot that has a fence key, whose hash
     * tag is the lowest number in that slot.
     */
    public boolean setFenced(boolean fenced, long ownerId) {
        Map<Integer, byte[]> keysBySlot = new HashMap<>();
        for (int tag = 0; keysBySlot.size() < SlotHash.SLOT_COUNT; tag++) {
            byte[] key = encodeText(FENCE_KEY_FORMAT.formatted(tag));
            keysBySlot.putIfAbsent(SlotHash.getSlot(key), key);
        }
        var commands = channel.async();
        boolean wasFenced = awaitResult(commands.exists(encodeText(FENCE_KEY_FORMAT.formatted(0)))) > 0;
        awaitResult(StoreFutures.combineAll(keysBySlot.values().stream()
                .map(key -> (fenced
                                ? commands.set(key, encodeText(ownerId))
                                : ValkeyWriter.removeFence(commands, ownerId, key))
                        .toCompletableFuture())));
        // A fence of another owner is still there.
        awaitResult(LayoutsFence.setFenced(
                commands, awaitResult(commands.exists(encodeText(FENCE_KEY_FORMAT.formatted(0)))) > 0));
        return wasFenced;
    }

    @Override
    public void close() {
        client.close();
        connector.close();
    }
}
