package io.trimfan.storeserver.raft;

import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each member is. The log has a member's address at the last change of the members, and an initial voter's place in
 * {@code --members} may have passed to its replacement. So an address at which a node has been seen comes first. Thread-safe.
 */
final class MemberAddresses {
    /** A node that responds at two addresses keeps the first. */
    private static final Duration MIN_RETENTION = Duration.ofSeconds(2);

    private record Observation(StoreMember member, long nanos) {}

    private final StoreNodeOptions options;
    private final Map<Integer, Observation> observationsByNodeId = new ConcurrentHashMap<>();

    MemberAddresses(StoreNodeOptions options) {
        this.options = options;
    }

    static boolean haveSameAddress(StoreMember first, StoreMember second) {
        return first.formatAddress().equals(second.formatAddress());
    }

    /** Takes the address at which a node has responded to a poll, or which it has announced to the leader. */
    void recordAddress(StoreMember member) {
        observationsByNodeId.merge(
                member.id(),
                new Observation(member, System.nanoTime()),
                (old, next) -> haveSameAddress(old.member, member) || next.nanos - old.nanos > MIN_RETENTION.toNanos()
                        ? next
                        : old);
    }

    void forgetAddress(int nodeId) {
        observationsByNodeId.remove(nodeId);
    }

    /** Returns null if only the log has the node's address. */
    @Nullable
    StoreMember findMember(int nodeId) {
        if (nodeId == options.self().id()) {
            return options.self();
        }
        Observation observation = observationsByNodeId.get(nodeId);
        if (observation != null) {
            return observation.member;
        }
        if (nodeId > options.initialVoters().size()) {
            return null;
        }
        StoreMember initialVoter = options.initialVoters().get(nodeId - 1);
        return observationsByNodeId.values().stream().anyMatch(other -> haveSameAddress(other.member, initialVoter))
                ? null
                : initialVoter;
    }
}
