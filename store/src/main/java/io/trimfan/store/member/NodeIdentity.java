package io.trimfan.store.member;

import java.util.UUID;

/**
 * Which replica a data directory holds. It never changes.
 *
 * @param storeId random, and the same on every node of every shard of a store
 * @param shard from 0 to {@code shardCount - 1}
 */
public record NodeIdentity(UUID storeId, int shardCount, int shard, int nodeId) {
    /** Returns the identity of another node of this shard. */
    public NodeIdentity withNodeId(int otherNodeId) {
        return new NodeIdentity(storeId, shardCount, shard, otherNodeId);
    }

    @Override
    public String toString() {
        return "node %d in shard %d of store %s".formatted(nodeId, shard, storeId);
    }
}
