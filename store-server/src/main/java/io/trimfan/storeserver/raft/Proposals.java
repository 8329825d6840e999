package io.trimfan.storeserver.raft;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.storeserver.state.LogEntry;
import io.trimfan.storeserver.state.ShardStateMachine;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a write. It takes two calls, so that a node can append its entries in order and have several in
 * flight. Thread-safe.
 */
public final class Proposals {
    static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration HEARTBEAT_RETRY_INTERVAL = Duration.ofMillis(50);

    private final DivisionInfo info;
    private final RatisClient ratis;
    private final RaftSender sender;
    private final ShardStateMachine stateMachine;
    private final Membership membership;
    private final PeerMonitor monitor;
    private final LateBatchFilter lateBatchFilter = new LateBatchFilter();
    private final Cache<Long, CompletableFuture<RaftClientReply>> repliesByProposalId =
            CacheBuilder.newBuilder().expireAfterWrite(COMMIT_TIMEOUT).build();

    /** Starts at random, so that an ID from before a restart matches nothing. */
    private final AtomicLong lastProposalId = new AtomicLong(new SecureRandom().nextLong());

    Proposals(
            DivisionInfo info,
            RatisClient ratis,
            RaftSender sender,
            ShardStateMachine stateMachine,
            Membership membership,
            PeerMonitor monitor) {
        this.info = info;
        this.ratis = ratis;
        this.sender = sender;
        this.stateMachine = stateMachine;
        this.membership = membership;
        this.monitor = monitor;
    }

    /**
     * Appends batches, joined as {@link ByteStrings}, and returns the ID to pass to {@link #awaitResults}. It is synchronized
     * so that {@link #lateBatchFilter} sees the batches in the order of the log.
     */
    public synchronized long proposeEntry(byte[] joinedBatches) {
        long proposalId = lastProposalId.incrementAndGet();
        ShardClock clock = monitor.getClock();
        long commitMillis = clock.findTimeMillis(System.nanoTime()).orElseGet(clock::getOwnMillis);
        byte[] filteredBatches = lateBatchFilter.filterBatches(info.getCurrentTerm(), commitMillis, joinedBatches);
        repliesByProposalId.put(
                proposalId, ratis.appendEntry(LogEntry.encode(selectRuleVersion(), commitMillis, filteredBatches)));
        return proposalId;
    }

    /** A rule version starts once every member has it, because a member that lacks it cannot apply the entry. */
    private int selectRuleVersion() {
        int appliedVersion = stateMachine.getRuleVersion();
        if (appliedVersion == ChangeRule.VERSION) {
            return appliedVersion;
        }
        return Math.clamp(
                membership.listMembers().stream()
                        .mapToInt(monitor::getRuleVersion)
                        .min()
                        .orElse(appliedVersion),
                appliedVersion,
                ChangeRule.VERSION);
    }

    /** See {@link io.trimfan.storeserver.state.ShardReplica#findDeadlineClock}. */
    public @Nullable Long findDeadlineClock() {
        OptionalLong timeMillis = monitor.getClock().findTimeMillis(System.nanoTime());
        return supportsDeadlines() && timeMillis.isPresent() ? timeMillis.getAsLong() : null;
    }

    public boolean supportsDeadlines() {
        return stateMachine.getRuleVersion() > 1;
    }

    /** Throws unless the shard has started the rule version that each change needs. It never returns to an earlier one. */
    void checkRuleVersion(ChangeBatch batch) {
        int appliedVersion = stateMachine.getRuleVersion();
        if (batch.hasDeadline() && appliedVersion == 1) {
            throw new TrimfanException(
                    Code.UNAVAILABLE, "a batch with a deadline needs rule version 2, and the shard has 1");
        }
        for (EntityChange change : batch.changes()) {
            if (change.kind().getMinRuleVersion() > appliedVersion) {
                throw new TrimfanException(
                        Code.UNAVAILABLE,
                        "a change of kind=%s needs rule version %d, and the shard has %d; upgrade all of the store's nodes",
                        change.kind(),
                        change.kind().getMinRuleVersion(),
                        appliedVersion);
            }
        }
    }

    /** Blocks until the entry may be acknowledged, and returns the results of its batches, joined as {@link ByteStrings}. */
    public byte[] awaitResults(long proposalId) {
        CompletableFuture<RaftClientReply> future = repliesByProposalId.asMap().remove(proposalId);
        if (future == null) {
            throw new TrimfanException(Code.UNAVAILABLE, "the shard's leader no longer knows proposal %d", proposalId);
        }
        long deadlineNanos = System.nanoTime() + COMMIT_TIMEOUT.toNanos();
        RaftClientReply reply = RatisClient.awaitReply(future, COMMIT_TIMEOUT);
        publishCommit(reply.getLogIndex(), ShardPeers.toNodeId(reply.getServerId()), deadlineNanos);
        return reply.getMessage().getContent().toByteArray();
    }

    /**
     * Blocks until a majority knows that {@code index} is committed. If this leader then fails, another voter can serve the
     * write before any election, and {@link PollRound#findAcknowledgedIndex} covers it.
     */
    private void publishCommit(long index, int leaderId, long deadlineNanos) {
        sender.sendHeartbeats();
        while (!sender.getFollowerCommits()
                .awaitMajority(index, leaderId, membership.listVoterSets(), HEARTBEAT_RETRY_INTERVAL)) {
            if (sender.getFollowers().isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
                throw new TrimfanException(
                        Code.UNAVAILABLE, "no majority of the shard's voters has confirmed commit index %d", index);
            }
            sender.sendHeartbeats();
        }
    }
}
