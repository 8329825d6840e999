package io.trimfan.storeserver.raft;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.trimfan.core.Json;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A node's response to a poll.
 *
 * @param diskId the random ID that the node's data directory got when it was empty
 * @param initialDiskIds the disk IDs from which the store's ID derives, or empty if the node has joined no store
 * @param log null unless the node has opened its log
 * @param lowOnSpace whether less than the reserve of the node's disk is free
 * @param clockMillis the node's wall clock, or null if it has rule version 1
 * @param ruleVersion the latest {@link io.trimfan.core.change.ChangeRule#VERSION} that the node can apply, or null for 1
 * @param leaderSilenceMs how long the node's leader has not responded to its polls, or null if it follows none
 * @param creationPending whether the node may start its shard's log, or null from an earlier release
 * @param witnessReply null unless the poll was from the replica of another voter
 */
public record PeerState(
        NodeStatus status,
        UUID diskId,
        @JsonProperty("founder_disk_ids") List<UUID> initialDiskIds,
        @Nullable LogState log,
        boolean lowOnSpace,
        @Nullable Long clockMillis,
        @Nullable Integer ruleVersion,
        @Nullable Long leaderSilenceMs,
        @Nullable Boolean creationPending,
        StopWitness.@Nullable Reply witnessReply) {
    /** The detail in the status of a node that is opening its replica. Earlier releases report the same text. */
    public static final String LOADING_DETAIL = "loading the replica";

    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

    /** A later release may add keys. */
    static final ObjectMapper MAPPER = Json.MAPPER.copy().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** Blocks, and throws if {@code member} does not respond. */
    public static PeerState fetch(PeerClient client, StoreMember member) {
        return fetch(client, member, CleanRestart.POLL_BODY_WITHOUT_REPLICA);
    }

    static PeerState fetch(PeerClient client, StoreMember member, byte[] pollBody) {
        byte[] json = client.call(member, null, PeerMethod.GET_STATE, pollBody, POLL_TIMEOUT);
        return Json.parse(MAPPER, json, PeerState.class, "the state of a store node");
    }

    /** Whether the node has reported its log, or is about to. */
    boolean hasOrLoadsLog() {
        return log != null
                || status.role() != NodeStatus.RaftRole.STARTING
                || status.detail().equals(LOADING_DETAIL);
    }
}
