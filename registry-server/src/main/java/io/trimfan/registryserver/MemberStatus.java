package io.trimfan.registryserver;

import java.util.Comparator;

/**
 * What one member tells the {@link VotingGate} of the others.
 *
 * @param leaderEpoch ZooKeeper's number for the last leader that the member synchronized with
 * @param verified whether it has synchronized with a leader since its process started
 * @param serving whether it is in a quorum now
 * @param overridden whether an operator has allowed a quorum without the logs of the unreachable or empty members
 */
record MemberStatus(int id, long leaderEpoch, long lastZxid, boolean verified, boolean serving, boolean overridden) {
    /** The order that ZooKeeper's election uses. */
    static final Comparator<MemberStatus> LOG_ORDER =
            Comparator.comparingLong(MemberStatus::leaderEpoch).thenComparingLong(MemberStatus::lastZxid);

    boolean hasLog() {
        return lastZxid > 0;
    }
}
