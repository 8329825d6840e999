package io.trimfan.storeserver.raft;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The responses so far to one poll of a shard's voters.
 *
 * @param startNanos a {@link System#nanoTime} from before any of the states was read
 * @param states by node ID, this node's own included
 */
public record PollRound(long startNanos, Map<Integer, LogState> states) {
    /** A leader whose {@code commitIndex} covers every entry that was committed before the round started. */
    record Leader(int nodeId, long commitIndex, LogState state) {}

    /*
     * This is Raft's ReadIndex. A leader of a later term needs a majority in that term before it commits anything, so
     * if a majority is still in this leader's term or before it, there was none when the round started. Ratis's own
     * ReadIndex skips that check while the commit index stays the same, which is just what a deposed leader's does.
     */
    @Nullable
    Leader findConfirmedLeader() {
        for (Map.Entry<Integer, LogState> entry : states.entrySet()) {
            LogState state = entry.getValue();
            Long commitIndex = state.leaderCommitIndex();
            if (commitIndex != null
                    && state.voterSets().stream().allMatch(voterIds -> hasMajorityUpToTerm(voterIds, state.term()))) {
                return new Leader(entry.getKey(), commitIndex, state);
            }
        }
        return null;
    }

    private boolean hasMajorityUpToTerm(Set<Integer> voterIds, long term) {
        return voterIds.stream()
                        .map(states::get)
                        .filter(state -> state != null && state.termTrusted() && state.term() <= term)
                        .count()
                > voterIds.size() / 2;
    }
}
