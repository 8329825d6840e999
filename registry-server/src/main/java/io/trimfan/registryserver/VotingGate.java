package io.trimfan.registryserver;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Decides how a restarted member may join. Its disk may be empty or an old copy, and it cannot tell; voting with one
 * lagging member, it would elect a leader that lacks acknowledged changes.
 *
 * <p>So it follows an established leader without voting. If there is none, all members compare their logs, and exactly
 * a quorum of them vote, among them the one with the longest log. No election can then succeed without that log.
 *
 * <p>An empty majority may only lack its volumes, so it votes only on an operator's command.
 */
final class VotingGate {
    enum Decision {
        WAIT,
        FOLLOW,
        VOTE,
        /** Less than a quorum has the longest log, so a longer one may have been lost. Starts a new epoch. */
        VOTE_AFTER_POSSIBLE_LOSS,
        /** An unreachable member or a missing disk may have a longer log. Starts a new epoch. */
        VOTE_BY_OVERRIDE
    }

    private VotingGate() {}

    /**
     * Returns the decision for {@code self}, which is one of {@code reachable}.
     *
     * @param mayCreate whether an operator has requested a new registry, and none of {@code reachable} has a cluster
     */
    static Decision makeDecision(MemberStatus self, List<MemberStatus> reachable, int memberCount, boolean mayCreate) {
        if (reachable.stream().anyMatch(MemberStatus::serving)) {
            return Decision.FOLLOW;
        }
        int quorumSize = memberCount / 2 + 1;
        boolean isComplete = reachable.size() == memberCount
                && (mayCreate || reachable.stream().filter(MemberStatus::hasLog).count() >= quorumSize);
        boolean isOverridden =
                reachable.size() >= quorumSize && reachable.stream().anyMatch(MemberStatus::overridden);
        if (!isComplete && !isOverridden) {
            return Decision.WAIT;
        }
        Comparator<MemberStatus> totalOrder = MemberStatus.LOG_ORDER.thenComparingInt(MemberStatus::id);
        MemberStatus longest = Collections.max(reachable, totalOrder);
        // Verified members vote regardless of this gate, so they count first.
        boolean isVoter = reachable.stream()
                .sorted(Comparator.<MemberStatus, Boolean>comparing(longest::equals)
                        .thenComparing(MemberStatus::verified)
                        .thenComparing(totalOrder)
                        .reversed())
                .limit(quorumSize)
                .anyMatch(self::equals);
        if (!isVoter) {
            return Decision.WAIT;
        }
        if (!isComplete) {
            return Decision.VOTE_BY_OVERRIDE;
        }
        long copyCount = reachable.stream()
                .filter(member -> MemberStatus.LOG_ORDER.compare(member, longest) == 0)
                .count();
        return copyCount >= quorumSize ? Decision.VOTE : Decision.VOTE_AFTER_POSSIBLE_LOSS;
    }
}
