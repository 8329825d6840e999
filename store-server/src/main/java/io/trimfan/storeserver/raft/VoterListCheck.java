package io.trimfan.storeserver.raft;

import org.jspecify.annotations.Nullable;

/**
 * Finds a list of voters that differs from the leader's although the logs agree. Ratis stores the list apart from the
 * snapshot, so a kill between the two can leave an old one for good. Thread-safe.
 */
final class VoterListCheck {
    /** A node does not read its last entry and its voters at one instant. */
    private static final int MARGIN_ENTRY_COUNT = 4;

    /** The leader's state when its voters first differed. */
    private @Nullable LogState firstLeaderState;

    /** Takes the states of one poll, and returns whether this node's list is certainly wrong. */
    synchronized boolean detectMismatch(LogState own, LogState leader) {
        if (own.voterSets().equals(leader.voterSets())) {
            firstLeaderState = null;
            return false;
        }
        if (firstLeaderState == null
                || firstLeaderState.term() != leader.term()
                || !firstLeaderState.voterSets().equals(leader.voterSets())) {
            firstLeaderState = leader;
        }
        return own.lastEntry().term() == leader.term()
                && own.lastEntry().index() >= firstLeaderState.lastEntry().index() + MARGIN_ENTRY_COUNT;
    }
}
