package io.trimfan.storeserver.raft;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.storeserver.state.ByteStrings;
import io.trimfan.storeserver.state.LogEntry;
import io.trimfan.storeserver.state.ShardStateMachine;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a write. Another node makes two calls, so that it can append its entries in order and have several in
 * flight. Thread-safe.
 */
public final class Proposals {
    static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration HEARTBEAT_RETRY_INTERVAL = Duration.ofMillis(50);
    private static final Executor DELAYED_EXECUTOR =
            CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS, Tasks.EXECUTOR);

    private final DivisionInfo info;
    private final RatisClient ratis;
    private final RaftSender sender;
    private final ShardStateMachine stateMachine;
    private final Membership membership;
    private final PeerPoller monitor;
    private final LateBatchFilter lateBatchFilter = new LateBatchFilter();
    private final Cache<Long, List<CompletableFuture<byte[]>>> resultsByProposalId =
            CacheBuilder.newBuilder().expireAfterWrite(COMMIT_TIMEOUT).build();

    /** Starts at random, so that an ID from before a restart matches nothing. */
    private final AtomicLong lastProposalId = new AtomicLong(new SecureRandom().nextLong());

    /** Guarded by {@code this}. */
    private boolean isAppendScheduled;

    Proposals(
            DivisionInfo info,
            RatisClient ratis,
            RaftSender sender,
            ShardStateMachine stateMachine,
            Membership membership,
            PeerPoller monitor) {
        this.info = info;
        this.ratis = ratis;
        this.sender = sender;
        this.stateMachine = stateMachine;
        this.membership = membership;
        this.monitor = monitor;
    }

    /** Like {@link #proposeBatches}, for another node. Returns the ID to pass to {@link #awaitProposal}. */
    long startProposal(List<ProposedBatch> batches) {
        long proposalId = lastProposalId.incrementAndGet();
        resultsByProposalId.put(
                proposalId, batches.stream().map(ProposedBatch::result).toList());
        var _ = proposeBatches(batches);
        return proposalId;
    }

    /** Blocks until the proposal may be acknowledged, and returns the results of its batches, joined as {@link ByteStrings}. */
    public byte[] awaitProposal(long proposalId) {
        List<CompletableFuture<byte[]>> results = resultsByProposalId.asMap().remove(proposalId);
        if (results == null) {
            throw new TrimfanException(Code.UNAVAILABLE, "the shard's leader no longer knows proposal %d", proposalId);
        }
        return ByteStrings.join(results.stream().map(StoreFutures::awaitResult).toList());
    }

    /**
     * Appends {@code batches}, or an empty entry if there are none. Those that wait for a probe follow later. It is synchronized
     * so that {@link #lateBatchFilter} sees the batches in the order of the log.
     *
     * @return a future that completes once the batches that did not wait have their results
     */
    synchronized CompletableFuture<?> proposeBatches(List<ProposedBatch> batches) {
        long nowMillis = getShardMillis();
        List<CompletableFuture<?>> probes = new ArrayList<>();
        for (ProposedBatch batch : batches) {
            probes.add(lateBatchFilter.addBatch(info.getCurrentTerm(), nowMillis, batch));
        }
        probes.removeIf(CompletableFuture::isDone);
        CompletableFuture<?> entries = appendReadyBatches(batches.isEmpty());
        for (CompletableFuture<?> probe : probes) {
            var _ = probe.thenRunAsync(this::handleProbeResult, Tasks.EXECUTOR);
        }
        return entries;
    }

    /** The answers to one entry's probes arrive at about the same time, and their batches share an entry too. */
    private synchronized void handleProbeResult() {
        if (!lateBatchFilter.isProbing()) {
            var _ = appendReadyBatches(false);
        } else if (!isAppendScheduled) {
            isAppendScheduled = true;
            DELAYED_EXECUTOR.execute(this::runScheduledAppend);
        }
    }

    private synchronized void runScheduledAppend() {
        isAppendScheduled = false;
        var _ = appendReadyBatches(false);
    }

    private CompletableFuture<?> appendReadyBatches(boolean appendsEmptyEntry) {
        long commitMillis = getShardMillis();
        List<CompletableFuture<?>> entries = new ArrayList<>();
        List<ProposedBatch> batches = new ArrayList<>();
        long byteCount = 0;
        for (ProposedBatch batch : lateBatchFilter.takeReadyBatches(info.getCurrentTerm(), commitMillis)) {
            if (!batches.isEmpty() && byteCount + batch.bytes().length > ProposedBatch.TARGET_ENTRY_BYTES) {
                entries.add(appendEntry(commitMillis, batches));
                batches = new ArrayList<>();
                byteCount = 0;
            }
            batches.add(batch);
            byteCount += batch.bytes().length;
        }
        if (!batches.isEmpty()) {
            entries.add(appendEntry(commitMillis, batches));
        }
        if (appendsEmptyEntry) {
            entries.add(appendEntry(commitMillis, List.of()));
        }
        return StoreFutures.combineAll(entries.stream());
    }

    private CompletableFuture<?> appendEntry(long commitMillis, List<ProposedBatch> batches) {
        CompletableFuture<RaftClientReply> reply =
                ratis.appendEntry(LogEntry.encode(selectRuleVersion(), commitMillis, ProposedBatch.joinBytes(batches)));
        return CompletableFuture.runAsync(
                () -> ProposedBatch.completeBatches(batches, () -> awaitResults(reply)), Tasks.EXECUTOR);
    }

    private long getShardMillis() {
        ShardClock clock = monitor.getClock();
        return clock.findTimeMillis(System.nanoTime()).orElseGet(clock::getOwnMillis);
    }

    int getRuleVersion() {
        return stateMachine.getRuleVersion();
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
    private byte[] awaitResults(CompletableFuture<RaftClientReply> future) {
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
