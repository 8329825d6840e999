package io.trimfan.store.member;

import java.util.UUID;

/**
 * Which replica a data directory holds. It never changes.
 *
 * @param storeId random, and the same on every node of every shard of a store
 * @param shard from 0 to {@code shardCount - 1}
 */
public record NodeIdentity(UUID storeId, int shardCount, int shard, int nodeId) {}
