package io.trimfan.storeserver.raft;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.storeserver.state.LogEntry;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.RaftClientReply;

/**
 * The leader's side of a write. It takes two calls, so that a node can append its entries in order and have several in
 * flight. Thread-safe.
 */
public final class Proposals {
    static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);

    private final RatisClient ratis;
    private final RaftSender sender;
    private final Cache<Long, CompletableFuture<RaftClientReply>> repliesByProposalId =
            CacheBuilder.newBuilder().expireAfterWrite(COMMIT_TIMEOUT).build();

    /** Starts at random, so that an ID from before a restart matches nothing. */
    private final AtomicLong lastProposalId = new AtomicLong(new SecureRandom().nextLong());

    Proposals(RatisClient ratis, RaftSender sender) {
        this.ratis = ratis;
        this.sender = sender;
    }

    /** Appends batches, joined as {@link ByteStrings}, and returns the ID to pass to {@link #awaitResults}. */
    public long proposeEntry(byte[] joinedBatches) {
        long proposalId = lastProposalId.incrementAndGet();
        repliesByProposalId.put(
                proposalId, ratis.appendEntry(LogEntry.encode(System.currentTimeMillis(), joinedBatches)));
        return proposalId;
    }

    /** Blocks until the entry is applied, and returns the results of its batches, joined as {@link ByteStrings}. */
    public byte[] awaitResults(long proposalId) {
        CompletableFuture<RaftClientReply> future = repliesByProposalId.asMap().remove(proposalId);
        if (future == null) {
            throw new TrimfanException(Code.UNAVAILABLE, "the shard's leader no longer knows proposal %d", proposalId);
        }
        RaftClientReply reply = RatisClient.awaitReply(future, COMMIT_TIMEOUT);
        // The writer may read from any replica next.
        sender.sendHeartbeats();
        return reply.getMessage().getContent().toByteArray();
    }
}
