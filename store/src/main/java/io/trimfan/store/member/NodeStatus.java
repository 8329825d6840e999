package io.trimfan.store.member;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import io.trimfan.core.change.MoveMark;
import io.trimfan.store.backend.WriteFence;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows about itself and its shard.
 *
 * @param storeId null until the node has joined a store
 * @param readable whether the node serves rows, which requires a proof under 30 s old and no unfinished import
 * @param writable whether, in the last 3 s, the node has reached its leader and applied a new log entry, and
 *     its shard has disk space for writes
 * @param voting whether the node is a voter and its vote guard lets it vote
 * @param proofAgeMs how long ago the node last had every acknowledged write, or null if it has no proof
 * @param detail why the node is not readable, writable or voting; otherwise empty
 * @param members the known members of every shard
 * @param zone the availability zone, or null for none
 * @param ruleVersion the rule version that the shard has started, or null without a replica and from an earlier release
 */
public record NodeStatus(
        @Nullable UUID storeId,
        int nodeId,
        int shard,
        int shardCount,
        RaftRole role,
        boolean readable,
        boolean writable,
        boolean voting,
        @Nullable Integer leaderId,
        long term,
        long appliedIndex,
        @Nullable Long proofAgeMs,
        String detail,
        List<StoreMember> members,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer ruleVersion) {
    public static final String UNFINISHED_IMPORT_DETAIL =
            "a restore or copy into the feature store has not finished, so it may lack rows; wait for that command, or if"
                    + " it has failed or was killed, repeat it with a new store";

    /** A shard with a fence, an unfinished import or a move's mark is {@link #writable}, since it must commit their end. Only {@link #detail} shows them. */
    public boolean acceptsChanges() {
        return writable
                && !Set.of(
                                WriteFence.MESSAGE,
                                UNFINISHED_IMPORT_DETAIL,
                                MoveMark.MOVED_MESSAGE,
                                MoveMark.FILLING_MESSAGE)
                        .contains(detail);
    }

    /** The target of a move and a source that has moved serve no rows, but clients must still reach them. */
    public boolean passesReadiness() {
        return readable || detail.equals(MoveMark.MOVED_MESSAGE) || detail.equals(MoveMark.FILLING_MESSAGE);
    }

    /** Omits the keys that a client of protocol version 3 would reject. */
    public NodeStatus toLegacyStatus() {
        return new NodeStatus(
                storeId,
                nodeId,
                shard,
                shardCount,
                role,
                readable,
                writable,
                voting,
                leaderId,
                term,
                appliedIndex,
                proofAgeMs,
                detail,
                members,
                null,
                null);
    }

    /** Returns the voters of this node's shard. */
    public List<StoreMember> selectVoters() {
        return members.stream()
                .filter(member -> member.shard() == shard && member.voter())
                .toList();
    }

    /** A node's role in its shard. */
    public enum RaftRole {
        STARTING,
        LISTENER,
        FOLLOWER,
        CANDIDATE,
        LEADER;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
