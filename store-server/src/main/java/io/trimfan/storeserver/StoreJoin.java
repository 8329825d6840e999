package io.trimfan.storeserver;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.Json;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.raft.PeerState;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The rule by which a node with an empty disk finds its store.
 *
 * <p>It never creates one: empty disks cannot tell a new store from one whose other nodes are down. That takes {@link StoreCreation}.
 */
final class StoreJoin {
    /**
     * A store to join.
     *
     * @param initialDiskIds empty if the nodes that responded have lost their {@code identity.json}
     */
    record Store(UUID id, List<UUID> initialDiskIds) {
        static Store of(List<UUID> initialDiskIds) {
            return new Store(UUID.nameUUIDFromBytes(Json.toBytes(initialDiskIds)), initialDiskIds);
        }
    }

    private StoreJoin() {}

    /**
     * Returns the store to join, or null to wait.
     *
     * @param states the responses of the initial voters and of the voters that they name, and this node's own state
     * @param overridden whether the operator accepts the word of a single node
     */
    static @Nullable Store selectStore(StoreNodeOptions options, Collection<PeerState> states, boolean overridden) {
        // One node might be another store's that has taken an address, or the last of a shard that has lost writes.
        List<Store> stores = states.stream()
                .filter(state -> state.status().storeId() != null
                        && state.status().shard() == options.self().shard()
                        && state.status().shardCount() == options.getShardCount()
                        && (state.initialDiskIds().isEmpty()
                                || state.initialDiskIds().size()
                                        == options.initialVoters().size()))
                .map(state -> new Store(requireNonNull(state.status().storeId()), state.initialDiskIds()))
                .toList();
        int requiredCount = overridden ? 1 : Math.min(2, options.initialVoters().size());
        return stores.size() >= requiredCount
                        && stores.stream().map(Store::id).distinct().count() == 1
                ? Collections.max(stores, Comparator.comparingInt(store -> store.initialDiskIds.size()))
                : null;
    }
}
