package io.trimfan.storeserver;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.Json;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.raft.PeerState;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rule by which a node with an empty disk finds its store.
 *
 * <p>A store is created only if every founder is empty, and its ID derives from their random disk IDs. So the founders
 * agree without a coordinator, and a disk that was emptied later never starts a second store or an empty shard.
 * Founders that have been replaced may all be empty, so their successors' polls prevent the creation too.
 */
final class StoreJoin {
    /**
     * A store to join.
     *
     * @param founderDiskIds empty if the nodes that responded have lost their {@code identity.json}
     */
    record Store(UUID id, List<UUID> founderDiskIds) {
        static Store of(List<UUID> founderDiskIds) {
            return new Store(UUID.nameUUIDFromBytes(Json.toBytes(founderDiskIds)), founderDiskIds);
        }
    }

    private StoreJoin() {}

    /**
     * Returns the store to join, or null to wait.
     *
     * @param states the responses of the founders and of the voters that they name, and this node's own state
     * @param overridden whether the operator accepts the word of a single node
     */
    static @Nullable Store selectStore(
            StoreNodeOptions options, UUID diskId, Collection<PeerState> states, boolean overridden) {
        List<PeerState> joined = states.stream()
                .filter(state -> state.status().storeId() != null)
                .toList();
        if (joined.isEmpty()) {
            List<PeerState> founders = states.stream()
                    .filter(state -> state.status().shardCount() == options.getShardCount())
                    .sorted(Comparator.comparingInt(state -> state.status().nodeId()))
                    .toList();
            boolean isComplete = founders.stream()
                    .map(state -> state.status().nodeId())
                    .toList()
                    .equals(options.founders().stream().map(StoreMember::id).toList());
            return isComplete && !isCreationBlocked(options, founders)
                    ? Store.of(founders.stream().map(PeerState::diskId).toList())
                    : null;
        }
        for (PeerState state : joined) {
            if (state.founderDiskIds().contains(diskId)) {
                return Store.of(state.founderDiskIds());
            }
        }
        // One node might be another store's that has taken an address, or the last of a shard that has lost writes.
        List<Store> stores = joined.stream()
                .filter(state -> state.status().shard() == options.self().shard()
                        && state.status().shardCount() == options.getShardCount()
                        && (state.founderDiskIds().isEmpty()
                                || state.founderDiskIds().size()
                                        == options.founders().size()))
                .map(state -> new Store(requireNonNull(state.status().storeId()), state.founderDiskIds()))
                .toList();
        int requiredCount = overridden ? 1 : Math.min(2, options.founders().size());
        return stores.size() >= requiredCount
                        && stores.stream().map(Store::id).distinct().count() == 1
                ? Collections.max(stores, Comparator.comparingInt(store -> store.founderDiskIds.size()))
                : null;
    }

    /** One address of a shard may have passed to a new store. No override applies, since the runbook would then create one. */
    private static boolean isCreationBlocked(StoreNodeOptions options, List<PeerState> founders) {
        return founders.stream()
                .filter(state -> Boolean.TRUE.equals(state.blocksCreation()))
                .collect(Collectors.groupingBy(state -> state.status().shard(), Collectors.counting()))
                .entrySet()
                .stream()
                .anyMatch(entry ->
                        entry.getValue() > options.getFounders(entry.getKey()).size() / 2);
    }
}
