package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.KeyVisitor;
import io.trimfan.resident.index.ResidentIndex;
import io.trimfan.stream.IndexListener;
import io.trimfan.transport.Scheduler;
import io.trimfan.transport.StreamPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the publisher's stream to a root's index, late enough that a leaf either holds each row that it names, or has reported its position. */
public final class IndexUpdater implements IndexListener {
    /** A leaf that lags by more reports its position. The delay is part of the 2 s within which a write is used. */
    public static final long DELAY_NANOS = MILLISECONDS.toNanos(400);

    /**
     * A batch also waits for a leaf that lacks it, until the index's proof has this age. All partitions score the same revisions, so
     * the changed rows, which are the most requested, would otherwise be fetched and travel inline to every leaf.
     */
    static final long MAX_DELAYED_AGE_NANOS = MILLISECONDS.toNanos(1500);

    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

    /** Bounds the entries that wait for their batch's end to about 40 MB. */
    static final int MAX_PENDING_ENTRY_COUNT = 1 << 20;

    /** A proof of this age covers no row. */
    private static final long EXPIRED_PROOF_NANOS = SECONDS.toNanos(30);

    private static final Logger logger = LoggerFactory.getLogger(IndexUpdater.class);

    private record Entries(IndexBlock block, int lastBatch) {}

    private record DelayedBatch(List<Entries> blocks, StreamPosition position, long dueNanos) {}

    private final ResidentIndex index;
    private final IndexBatches batches;
    private final Scheduler scheduler;
    private final Queue<DelayedBatch> delayedBatches = new ArrayDeque<>();

    /** The proofs that the index has, followed by those of the delayed batches. */
    private final Deque<long[]> proofs = new ArrayDeque<>();

    /** The current batch's entries. After a failover they may be older rows, which only the batch's own proofs cover. */
    private final List<Entries> pendingBlocks = new ArrayList<>();

    private long batchEntryCount;
    private boolean isIndexFull;

    /** {@code scheduler} is that of the subscription. */
    public IndexUpdater(ResidentIndex index, IndexBatches batches, Scheduler scheduler) {
        this.index = index;
        this.batches = batches;
        this.scheduler = scheduler;
    }

    @Override
    public void onOrdinalCount(int ordinalCount) {
        batches.reserveOrdinals(ordinalCount);
        if (!index.reserveOrdinals(ordinalCount) && !isIndexFull) {
            isIndexFull = true;
            logger.warn(
                    "The index cannot hold {} rows, so the others are fetched for each request; raise --cache-megabytes, which enlarges the heap",
                    ordinalCount);
        }
    }

    @Override
    public void onEntries(IndexBlock block, int lastBatch) {
        pendingBlocks.add(new Entries(block, lastBatch));
        if (delayedBatches.isEmpty() && !index.hasUsableProof(scheduler.getNanoTime())) {
            // No request reads the index, and the collector would have to copy entries that wait.
            pendingBlocks.forEach(this::applyEntries);
            pendingBlocks.clear();
            return;
        }
        batchEntryCount += block.ordinals().length;
        if (batchEntryCount > MAX_PENDING_ENTRY_COUNT) {
            lowerEarlierProofs(new long[] {scheduler.getNanoTime() - EXPIRED_PROOF_NANOS});
        }
    }

    @Override
    public void onBatchEnd(long[] provenNanos, StreamPosition position) {
        long[] batchProofs = provenNanos.clone();
        lowerEarlierProofs(batchProofs);
        proofs.add(batchProofs);
        delayedBatches.add(
                new DelayedBatch(List.copyOf(pendingBlocks), position, scheduler.getNanoTime() + DELAY_NANOS));
        pendingBlocks.clear();
        batchEntryCount = 0;
        if (delayedBatches.size() == 1) {
            applyDueBatches();
        }
    }

    /** Omits the ordinals whose latest entries the index lacks yet. */
    @Override
    public void visitKeys(int fromOrdinal, int toOrdinal, KeyVisitor visitor) {
        Set<Integer> waitingOrdinals = Stream.concat(
                        delayedBatches.stream().flatMap(batch -> batch.blocks.stream()), pendingBlocks.stream())
                .flatMapToInt(entries -> Arrays.stream(entries.block.ordinals()))
                .filter(ordinal -> ordinal >= fromOrdinal && ordinal < toOrdinal)
                .boxed()
                .collect(toSet());
        index.visitKeys(fromOrdinal, toOrdinal, (ordinal, id, revision) -> {
            if (!waitingOrdinals.contains(ordinal)) {
                visitor.visitKey(ordinal, id, revision);
            }
        });
    }

    private void applyDueBatches() {
        while (!delayedBatches.isEmpty()) {
            long delayNanos = computeDelayNanos(delayedBatches.element(), scheduler.getNanoTime());
            if (delayNanos > 0) {
                scheduler.schedule(delayNanos, this::applyDueBatches);
                return;
            }
            DelayedBatch batch = delayedBatches.remove();
            batches.startBatch(batch.position);
            batch.blocks.forEach(this::applyEntries);
            if (index.isLoaded()) {
                proofs.removeFirst();
            }
            batches.endBatch(batch.position);
            index.applyProofs(proofs.getFirst());
        }
    }

    private long computeDelayNanos(DelayedBatch batch, long nowNanos) {
        if (batch.dueNanos - nowNanos > 0) {
            return batch.dueNanos - nowNanos;
        }
        int lastBatch = batch.blocks.stream().mapToInt(Entries::lastBatch).max().orElse(0);
        return batches.hasLaggingLeaf(batch.position, lastBatch, nowNanos) && index.isLoaded()
                ? Math.min(POLL_INTERVAL_NANOS, MAX_DELAYED_AGE_NANOS - index.getAgeNanos(nowNanos))
                : 0;
    }

    /** Lowers the earlier proofs to {@code provenNanos}, so that they do not cover older rows. */
    private void lowerEarlierProofs(long[] provenNanos) {
        boolean isLowered = false;
        for (long[] earlier : proofs) {
            isLowered |= lowerProofs(earlier, provenNanos);
        }
        if (isLowered && index.isLoaded()) {
            index.applyProofs(proofs.getFirst());
        }
    }

    private void applyEntries(Entries entries) {
        batches.recordBlock(entries.block, entries.lastBatch);
        index.applyBlock(entries.block);
    }

    /** Returns whether any of {@code target} was later than its limit. With another shard count, every limit applies. */
    private static boolean lowerProofs(long[] target, long[] limits) {
        boolean isLowered = false;
        for (int shard = 0; shard < target.length; shard++) {
            for (int limit = 0; limit < limits.length; limit++) {
                if ((limit == shard || limits.length != target.length) && limits[limit] - target[shard] < 0) {
                    target[shard] = limits[limit];
                    isLowered = true;
                }
            }
        }
        return isLowered;
    }
}
