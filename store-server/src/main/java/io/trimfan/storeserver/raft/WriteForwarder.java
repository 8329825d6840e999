package io.trimfan.storeserver.raft;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Queues;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.storeserver.peer.PeerMethod;
import io.trimfan.storeserver.state.BatchResults;
import io.trimfan.storeserver.state.ByteStrings;
import io.trimfan.storeserver.state.LogClock;
import io.trimfan.storeserver.state.ShardReplica.Commit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;

/**
 * Takes a node's batches to the leader in order, on its own thread. Batches that arrive while earlier entries are in
 * flight share one entry, and so one fsync. It never retries: the writer does, possibly through another node.
 */
public final class WriteForwarder implements AutoCloseable {
    /** The calls that a new leader makes obsolete. */
    static final ImmutableSet<PeerMethod> METHODS =
            Sets.immutableEnumSet(PeerMethod.PROPOSE_ENTRY, PeerMethod.AWAIT_PROPOSAL);

    private static final int MAX_QUEUED_BYTES = 64 << 20;
    private static final int QUEUED_BATCH_OVERHEAD_BYTES = 512;
    private static final int TARGET_ENTRY_BYTES = 2 << 20;
    private static final int MAX_ENTRIES_IN_FLIGHT = 3;

    /**
     * An entry costs a shard three fsyncs and a dozen messages however small it is, so one below {@link #SMALL_ENTRY_BYTES}
     * delays the next. A single client commits no more often anyway.
     */
    private static final Duration SMALL_ENTRY_INTERVAL = Duration.ofMillis(10);

    private static final int SMALL_ENTRY_BYTES = 256 << 10;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record QueuedBatch(byte[] bytes, CompletableFuture<Commit> commit) {}

    private final DivisionInfo info;
    private final ShardPeers peers;
    private final Proposals proposals;
    private final BlockingQueue<QueuedBatch> queue = new LinkedBlockingQueue<>();
    private final Semaphore queuedBytePermits = new Semaphore(MAX_QUEUED_BYTES);
    private final Semaphore entryPermits = new Semaphore(MAX_ENTRIES_IN_FLIGHT);
    private volatile boolean closed;

    WriteForwarder(DivisionInfo info, ShardPeers peers, Proposals proposals) {
        this.info = info;
        this.peers = peers;
        this.proposals = proposals;
        Thread.ofPlatform().name("store-forwarder").daemon().start(this::forwardBatches);
    }

    /** See {@link io.trimfan.storeserver.state.ShardReplica#submitBatch}. Throws if the batch is refused at once. */
    public CompletableFuture<Commit> submitBatch(byte[] encodedBatch) {
        if (encodedBatch.length > ChangeBatch.MAX_BYTES) {
            throw new TrimfanException(
                    Code.TOO_LARGE,
                    "a batch has %d bytes, the limit is %d",
                    encodedBatch.length,
                    ChangeBatch.MAX_BYTES);
        }
        // An entry that cannot be decoded would stop every replica.
        proposals.checkRuleVersion(ChangeBatch.decode(ByteBuffer.wrap(encodedBatch)));
        if (!queuedBytePermits.tryAcquire(encodedBatch.length + QUEUED_BATCH_OVERHEAD_BYTES)) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "the store node has its limit of %d bytes of writes queued",
                    MAX_QUEUED_BYTES);
        }
        CompletableFuture<Commit> commit = new CompletableFuture<>();
        queue.add(new QueuedBatch(encodedBatch, commit));
        return commit.orTimeout(Proposals.COMMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    throw failure instanceof TrimfanException known
                            ? known
                            : new TrimfanException(
                                    Code.UNAVAILABLE, failure, "the shard did not commit the write: %s", failure);
                });
    }

    private void forwardBatches() {
        long tickNanos = System.nanoTime();
        while (!closed) {
            entryPermits.acquireUninterruptibly();
            long waitNanos = tickNanos - System.nanoTime();
            boolean isTick = waitNanos <= 0;
            if (isTick) {
                tickNanos = System.nanoTime() + LogClock.TICK_INTERVAL.toNanos();
            }
            List<QueuedBatch> batches = isTick ? List.of() : takeBatches(Duration.ofNanos(waitNanos));
            if (isTick ? !info.isLeader() : batches.isEmpty()) {
                entryPermits.release();
                continue;
            }
            long startNanos = System.nanoTime();
            byte[] joinedBatches = ByteStrings.join(Lists.transform(batches, QueuedBatch::bytes));
            Supplier<byte[]> results = proposeEntry(joinedBatches);
            Tasks.EXECUTOR.execute(() -> completeBatches(batches, results));
            if (!isTick && joinedBatches.length < SMALL_ENTRY_BYTES) {
                Uninterruptibles.sleepUninterruptibly(SMALL_ENTRY_INTERVAL.minusNanos(System.nanoTime() - startNanos));
            }
        }
    }

    private List<QueuedBatch> takeBatches(Duration timeout) {
        List<QueuedBatch> batches = new ArrayList<>();
        if (Queues.drainUninterruptibly(queue, batches, 1, timeout) == 0) {
            return batches;
        }
        int byteCount = batches.getFirst().bytes.length;
        for (QueuedBatch next = queue.peek();
                next != null && byteCount + next.bytes.length <= TARGET_ENTRY_BYTES;
                next = queue.peek()) {
            batches.add(queue.remove());
            byteCount += next.bytes.length;
        }
        queuedBytePermits.release(byteCount + batches.size() * QUEUED_BATCH_OVERHEAD_BYTES);
        batches.removeIf(batch -> batch.commit.isDone());
        return batches;
    }

    /** Returns once the entry is in the leader's log. The supplier blocks for its results, or throws any failure. */
    private Supplier<byte[]> proposeEntry(byte[] joinedBatches) {
        try {
            if (info.isLeader()) {
                long proposalId = proposals.proposeEntry(joinedBatches);
                return () -> proposals.awaitResults(proposalId);
            }
            RaftPeerId leader = info.getLeaderId();
            if (leader == null) {
                throw new TrimfanException(Code.UNAVAILABLE, "the store node knows no leader of its shard");
            }
            int leaderId = ShardPeers.toNodeId(leader);
            byte[] proposalId =
                    peers.callNode(leaderId, PeerMethod.PROPOSE_ENTRY, joinedBatches, Proposals.COMMIT_TIMEOUT);
            return () -> peers.callNode(leaderId, PeerMethod.AWAIT_PROPOSAL, proposalId, Proposals.COMMIT_TIMEOUT);
        } catch (RuntimeException e) {
            return () -> {
                throw e;
            };
        }
    }

    private void completeBatches(List<QueuedBatch> batches, Supplier<byte[]> resultSupplier) {
        List<ByteBuffer> results;
        try {
            results = ByteStrings.split(ByteBuffer.wrap(resultSupplier.get()));
        } catch (RuntimeException e) {
            // Whatever the cause, the entry may still be committed, and only this code says so.
            var failure = new TrimfanException(Code.UNAVAILABLE, e, "%s", e.getMessage());
            batches.forEach(batch -> batch.commit.completeExceptionally(failure));
            return;
        } finally {
            entryPermits.release();
        }
        for (int index = 0; index < batches.size(); index++) {
            try {
                batches.get(index).commit.complete(BatchResults.decode(results.get(index)));
            } catch (TrimfanException e) {
                batches.get(index).commit.completeExceptionally(e);
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        queue.forEach(batch ->
                batch.commit.completeExceptionally(new TrimfanException(Code.UNAVAILABLE, "the replica is closed")));
    }
}
