package io.trimfan.storeserver.raft;

import io.trimfan.store.member.NodeStatus;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A node's response to a poll.
 *
 * @param diskId the random ID that the node's data directory got when it was empty
 * @param founderDiskIds the disk IDs from which the store's ID derives, or empty if the node has joined no store
 * @param log null unless the node has opened its log
 * @param lowOnSpace whether less than the reserve of the node's disk is free
 * @param clockMillis the node's wall clock, or null if it has rule version 1
 * @param ruleVersion the latest {@link io.trimfan.core.change.ChangeRule#VERSION} that the node can apply, or null for 1
 * @param leaderSilenceMs how long the node's leader has not responded to its polls, or null if it follows none
 * @param blocksCreation the result of {@link CreationGuard#blocksCreation}, or null from an earlier release
 */
public record PeerState(
        NodeStatus status,
        UUID diskId,
        List<UUID> founderDiskIds,
        @Nullable LogState log,
        boolean lowOnSpace,
        @Nullable Long clockMillis,
        @Nullable Integer ruleVersion,
        @Nullable Long leaderSilenceMs,
        @Nullable Boolean blocksCreation) {
    /** The detail in the status of a node that is opening its replica. Earlier releases report the same text. */
    public static final String LOADING_DETAIL = "loading the replica";

    /** Whether the node has reported its log, or is about to. */
    boolean hasOrLoadsLog() {
        return log != null
                || status.role() != NodeStatus.RaftRole.STARTING
                || status.detail().equals(LOADING_DETAIL);
    }
}
