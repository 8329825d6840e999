package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.index.ResidentIndex;
import io.trimfan.stream.IndexListener;
import io.trimfan.transport.Scheduler;
import io.trimfan.transport.StreamPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the publisher's stream to a root's index, late enough that a leaf either holds each row that it names, or has reported its position. */
public final class IndexUpdater implements IndexListener {
    /** A leaf that lags by more gets the rows that it lacks inline. The delay is part of the 2 s within which a write is used. */
    public static final long DELAY_NANOS = MILLISECONDS.toNanos(400);

    /** Bounds the entries that wait for their batch's end to about 40 MB. */
    static final int MAX_PENDING_ENTRY_COUNT = 1 << 20;

    /** A proof of this age covers no row. */
    private static final long EXPIRED_PROOF_NANOS = SECONDS.toNanos(30);

    private static final Logger logger = LoggerFactory.getLogger(IndexUpdater.class);

    private record Entries(IndexBlock block, int lastBatch) {}

    private final ResidentIndex index;
    private final IndexBatches batches;
    private final Scheduler scheduler;
    private final Queue<Runnable> delayedSteps = new ArrayDeque<>();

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
        if (delayedSteps.isEmpty() && !index.hasUsableProof(scheduler.getNanoTime())) {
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
        runDelayed(() -> batches.startBatch(position));
        long[] batchProofs = provenNanos.clone();
        lowerEarlierProofs(batchProofs);
        List<Entries> blocks = List.copyOf(pendingBlocks);
        pendingBlocks.clear();
        runDelayed(() -> blocks.forEach(this::applyEntries));
        batchEntryCount = 0;
        proofs.add(batchProofs);
        runDelayed(() -> {
            if (index.isLoaded()) {
                proofs.removeFirst();
            }
            batches.endBatch(position);
            index.applyProofs(batchProofs);
        });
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

    /** Timers that are due together may run in any order, so each takes the oldest step. */
    private void runDelayed(Runnable step) {
        delayedSteps.add(step);
        scheduler.schedule(DELAY_NANOS, () -> delayedSteps.remove().run());
    }
}
