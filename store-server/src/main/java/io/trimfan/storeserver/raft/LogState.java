package io.trimfan.storeserver.raft;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node's Raft state, as other nodes read it.
 *
 * @param termTrusted whether the node's vote guard rules out that it has forgotten a later term
 * @param leaderCommitIndex the commit index, if the node is a leader that has committed an entry of its own term
 * @param knownCommitIndex the commit index, or null if the node cannot take part in {@link PollRound#findAcknowledgedIndex}
 * @param voterSets the node IDs of the voters: two sets while the voters change, and otherwise one
 */
public record LogState(
        long term,
        LogPosition lastEntry,
        boolean termTrusted,
        @Nullable Long leaderCommitIndex,
        @Nullable Long knownCommitIndex,
        List<Set<Integer>> voterSets) {
    Set<Integer> collectVoterIds() {
        return voterSets.stream().flatMap(Set::stream).collect(Collectors.toCollection(TreeSet::new));
    }
}
