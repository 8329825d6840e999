package io.trimfan.storeserver;

import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.raft.PeerState;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The rule by which a node with an empty disk finds its store.
 *
 * <p>A store is created only if every founder is empty, and its ID derives from their random disk IDs. So the founders
 * agree without a coordinator, and a disk that was emptied later never starts a second store or an empty shard.
 */
final class StoreJoin {
    private StoreJoin() {}

    /**
     * Returns the founders' disk IDs of the store to join, or null to wait.
     *
     * @param states the responses of the founders and of the voters that they name, and this node's own state
     * @param overridden whether the operator accepts the word of a single node
     */
    static @Nullable List<UUID> selectStore(
            StoreNodeOptions options, UUID diskId, Collection<PeerState> states, boolean overridden) {
        List<PeerState> joined = states.stream()
                .filter(state -> !state.founderDiskIds().isEmpty())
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
            return isComplete ? founders.stream().map(PeerState::diskId).toList() : null;
        }
        for (PeerState state : joined) {
            if (state.founderDiskIds().contains(diskId)) {
                return state.founderDiskIds();
            }
        }
        // One node might be another store's that has taken an address, or the last of a shard that has lost writes.
        List<List<UUID>> stores = joined.stream()
                .filter(state -> state.status().shard() == options.self().shard()
                        && state.founderDiskIds().size() == options.founders().size())
                .map(PeerState::founderDiskIds)
                .toList();
        int requiredCount = overridden ? 1 : Math.min(2, options.founders().size());
        return stores.size() >= requiredCount && Set.copyOf(stores).size() == 1 ? stores.getFirst() : null;
    }
}
