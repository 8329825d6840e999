package io.trimfan.storeserver.raft;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Queues;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.storeserver.peer.PeerMethod;
import io.trimfan.storeserver.state.BatchResults;
import io.trimfan.storeserver.state.LogClock;
import io.trimfan.storeserver.state.SenderProbe;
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
import org.jspecify.annotations.Nullable;

/**
 * Takes a node's batches to the leader in order, on its own thread. Batches that arrive while earlier entries are in
 * flight share one entry, and so one fsync. It never retries: the writer does, possibly through another node.
 */
public final class WriteForwarder implements AutoCloseable {
    /** The calls that a new leader makes obsolete. */
    static final ImmutableSet<PeerMethod> METHODS =
            Sets.immutableEnumSet(PeerMethod.PROPOSE_ENTRY, PeerMethod.PROPOSE_BATCHES, PeerMethod.AWAIT_PROPOSAL);

    private static final int MAX_QUEUED_BYTES = 64 << 20;
    private static final int QUEUED_BATCH_OVERHEAD_BYTES = 512;
    private static final int MAX_ENTRIES_IN_FLIGHT = 3;

    /**
     * An entry costs a shard three fsyncs and a dozen messages however small it is, so one below {@link #SMALL_ENTRY_BYTES}
     * delays the next. A single client commits no more often anyway.
     */
    private static final Duration SMALL_ENTRY_INTERVAL = Duration.ofMillis(10);

    private static final int SMALL_ENTRY_BYTES = 256 << 10;

    private final DivisionInfo info;
    private final ForwardedEntries forwardedEntries;
    private final Proposals proposals;
    private final BlockingQueue<ProposedBatch> queue = new LinkedBlockingQueue<>();
    private final Semaphore queuedBytePermits = new Semaphore(MAX_QUEUED_BYTES);
    private final Semaphore entryPermits = new Semaphore(MAX_ENTRIES_IN_FLIGHT);
    private volatile boolean closed;

    WriteForwarder(DivisionInfo info, ForwardedEntries forwardedEntries, Proposals proposals) {
        this.info = info;
        this.forwardedEntries = forwardedEntries;
        this.proposals = proposals;
        Thread.ofPlatform().name("store-forwarder").daemon().start(this::forwardBatches);
    }

    /** See {@link io.trimfan.storeserver.state.ShardReplica#submitBatch}. Throws if the batch is refused at once. */
    public CompletableFuture<Commit> submitBatch(byte[] encodedBatch, @Nullable SenderProbe probe) {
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
        ProposedBatch batch = new ProposedBatch(encodedBatch, probe);
        queue.add(batch);
        return batch.result()
                .orTimeout(Proposals.COMMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((result, failure) -> {
                    if (failure == null) {
                        return BatchResults.decode(ByteBuffer.wrap(result));
                    }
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
            List<ProposedBatch> batches = isTick ? List.of() : takeBatches(Duration.ofNanos(waitNanos));
            if (isTick ? !info.isLeader() : batches.isEmpty()) {
                entryPermits.release();
                continue;
            }
            long startNanos = System.nanoTime();
            var _ = proposeBatches(batches).whenComplete((_, _) -> entryPermits.release());
            if (!isTick
                    && batches.stream().mapToInt(batch -> batch.bytes().length).sum() < SMALL_ENTRY_BYTES) {
                Uninterruptibles.sleepUninterruptibly(SMALL_ENTRY_INTERVAL.minusNanos(System.nanoTime() - startNanos));
            }
        }
    }

    private List<ProposedBatch> takeBatches(Duration timeout) {
        List<ProposedBatch> batches = new ArrayList<>();
        if (Queues.drainUninterruptibly(queue, batches, 1, timeout) == 0) {
            return batches;
        }
        int byteCount = batches.getFirst().bytes().length;
        for (ProposedBatch next = queue.peek();
                next != null && byteCount + next.bytes().length <= ProposedBatch.TARGET_ENTRY_BYTES;
                next = queue.peek()) {
            batches.add(queue.remove());
            byteCount += next.bytes().length;
        }
        queuedBytePermits.release(byteCount + batches.size() * QUEUED_BATCH_OVERHEAD_BYTES);
        batches.removeIf(batch -> batch.result().isDone());
        return batches;
    }

    /** Returns once the leader has ordered the batches. The future completes when another entry may be in flight. */
    private CompletableFuture<?> proposeBatches(List<ProposedBatch> batches) {
        try {
            if (info.isLeader()) {
                return proposals.proposeBatches(batches);
            }
            RaftPeerId leader = info.getLeaderId();
            if (leader == null) {
                throw new TrimfanException(Code.UNAVAILABLE, "the store node knows no leader of its shard");
            }
            Supplier<byte[]> results = forwardedEntries.forwardBatches(ShardPeers.toNodeId(leader), batches);
            return CompletableFuture.runAsync(() -> ProposedBatch.completeBatches(batches, results), Tasks.EXECUTOR);
        } catch (RuntimeException e) {
            ProposedBatch.failBatches(batches, e);
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void close() {
        closed = true;
        queue.forEach(batch ->
                batch.result().completeExceptionally(new TrimfanException(Code.UNAVAILABLE, "the replica is closed")));
    }
}
