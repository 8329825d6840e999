package io.trimfan.storeserver.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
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
                    && hasMajority(state.voterSets(), nodeId -> isUpToTerm(nodeId, state.term()))
                    && !hasOutdatedVoters(state)) {
                return new Leader(entry.getKey(), commitIndex, state);
            }
        }
        return null;
    }

    /**
     * Returns an index that covers every write that was acknowledged before the round started, or null. It needs no leader:
     * a majority knows of a write's commit before it is acknowledged, and shares a voter with any majority that responds. The
     * voters of the highest index decide, since a majority of them would have to hold any later change of the voters, and a
     * node with an uncommitted change reports no index. See journal/bugs/k74-absence-during-an-election.md.
     */
    @Nullable
    Long findAcknowledgedIndex() {
        Map<Integer, LogState> reports = Maps.filterValues(states, state -> state.knownCommitIndex() != null);
        return reports.values().stream()
                .max(Comparator.comparingLong(state -> requireNonNull(state.knownCommitIndex())))
                .filter(newest -> hasMajority(newest.voterSets(), reports::containsKey))
                .map(LogState::knownCommitIndex)
                .orElse(null);
    }

    /** Replaced voters that run an earlier release can elect each other. Their log ends before the entries of their successors. */
    private boolean hasOutdatedVoters(LogState leader) {
        return states.values().stream()
                .anyMatch(state -> !state.voterSets().equals(leader.voterSets())
                        && state.knownCommitIndex() != null
                        && state.knownCommitIndex() > leader.lastEntry().index());
    }

    private boolean isUpToTerm(int nodeId, long term) {
        LogState state = states.get(nodeId);
        return state != null && state.termTrusted() && state.term() <= term;
    }

    /** Whether a majority of each of {@code voterSets} satisfies {@code condition}. */
    static boolean hasMajority(List<Set<Integer>> voterSets, IntPredicate condition) {
        return voterSets.stream()
                .allMatch(voterIds -> voterIds.stream().filter(condition::test).count() > voterIds.size() / 2);
    }
}
