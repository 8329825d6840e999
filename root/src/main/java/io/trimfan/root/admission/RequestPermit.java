package io.trimfan.root.admission;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.root.admission.MemoryBudget.Reservation;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.RecentRowSize;
import io.trimfan.root.scoring.ScoreQuery;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One request's share of the concurrency limit and of the memory, from {@link #start} until its release. Thread-safe. */
public final class RequestPermit implements Permit {
    /** A frame's user features and fixed work cost about as much as this many candidates. */
    private static final int FRAME_COST = 64;

    /**
     * A request in progress.
     *
     * @param startNanos when its body had arrived; the time before is the client's
     * @param hasSlowUpload whether the upload took so much of the timeout that the outcome says nothing about the root
     */
    record Share(
            long startNanos,
            long timeoutNanos,
            boolean hasSlowUpload,
            long cost,
            int partitionCount,
            Reservation memory) {}

    private final AdmissionController controller;
    private final long admissionNanos;
    private final RowMemory rowMemory;

    private volatile long socketWaitNanos;

    @GuardedBy("this")
    private long bodyNanos;

    @GuardedBy("this")
    private RecentRowSize rowSize = new RecentRowSize();

    @GuardedBy("this")
    private boolean isReleasedByCaller;

    @GuardedBy("this")
    private boolean isComplete;

    @GuardedBy("this")
    private @Nullable Share share;

    @GuardedBy("this")
    private long maxWorkerWaitNanos;

    @GuardedBy("this")
    private OptionalLong scoredNanos = OptionalLong.empty();

    @GuardedBy("this")
    private boolean startedUnderLoad;

    @GuardedBy("this")
    private boolean hasLargeRows;

    @GuardedBy("this")
    private boolean needsSample;

    @GuardedBy("this")
    private int extraOutputCount;

    RequestPermit(AdmissionController controller, RowMemory rowMemory) {
        this.controller = controller;
        admissionNanos = controller.getNanoTime();
        bodyNanos = admissionNanos;
        this.rowMemory = rowMemory;
    }

    @Override
    public long getAdmissionNanos() {
        return admissionNanos - socketWaitNanos;
    }

    @Override
    public void recordSocketWait(long waitNanos) {
        socketWaitNanos = waitNanos;
    }

    @Override
    public synchronized void acceptBody() {
        bodyNanos = controller.getNanoTime();
        isReleasedByCaller = true;
        if (!controller.hasCapacity()) {
            throw createOverloadError();
        }
    }

    @Override
    public synchronized void useRowSize(RecentRowSize connectionRowSize) {
        rowSize = connectionRowSize;
    }

    /** Whether the request's rows exceed the buffers of a worker, judging by its connection's recent ones. */
    public synchronized boolean hasLargeRows(ScoreQuery query, Catalog catalog) {
        hasLargeRows = rowMemory.estimateRowBytes(rowSize, catalog, query.candidateIds().length)
                > RowMemory.WORKER_BUFFER_BYTES;
        return hasLargeRows;
    }

    /** Call before {@link #start}, so that the reserved memory covers the scores of models with several outputs. */
    public synchronized void expectOutputs(List<String> partitions) {
        extraOutputCount = rowMemory.getOutputCounts().countExtraOutputs(partitions);
    }

    public void recordOutputs(List<PartitionResult> results) {
        rowMemory.getOutputCounts().recordResults(results);
    }

    /** Takes the share of a decoded request, or throws {@link Code#RESOURCE_EXHAUSTED}. */
    public synchronized void start(ScoreQuery query, int partitionCount, Catalog catalog) {
        int candidateCount = query.candidateIds().length;
        // Both bytes and CPU time are about proportional to the number of scores.
        long cost = (long) (candidateCount + FRAME_COST) * Math.max(1, partitionCount);
        long timeoutNanos = query.timeout().toNanos();
        Reservation memory =
                rowMemory.reserveEstimate(rowSize, catalog, candidateCount, partitionCount + extraOutputCount);
        needsSample = rowMemory.needsSample(rowSize, candidateCount);
        if (!controller.tryStartRequest(cost)) {
            memory.close();
            throw createOverloadError();
        }
        startedUnderLoad = controller.isUnderLoad();
        share = new Share(
                bodyNanos, timeoutNanos, bodyNanos - admissionNanos > timeoutNanos / 2, cost, partitionCount, memory);
    }

    /** Records how long one of the request's tasks waited for its worker after it was due. */
    public synchronized void recordWorkerWait(long waitNanos) {
        maxWorkerWaitNanos = Math.max(maxWorkerWaitNanos, waitNanos);
    }

    /** Whether {@link #reserveBySample} must precede the fetch. */
    public synchronized boolean needsSample() {
        return needsSample;
    }

    /** Reserves for {@code candidateCount} rows like those of {@code sample}, or throws {@link Code#RESOURCE_EXHAUSTED}. */
    public synchronized void reserveBySample(FetchedRows sample, int candidateCount) {
        rowMemory.reserveBySample(
                rowSize, requireNonNull(share).memory, sample, candidateCount, share.partitionCount + extraOutputCount);
    }

    /** Counts the fetched rows, or throws {@link Code#RESOURCE_EXHAUSTED} or {@link Code#TOO_LARGE}. */
    public synchronized void reserveRows(FetchedRows user, FetchedRows candidates) {
        rowMemory.reserveRows(
                rowSize, requireNonNull(share).memory, user, candidates, share.partitionCount + extraOutputCount);
    }

    /** Call just before the request sends its first frames. Throws {@link Code#RESOURCE_EXHAUSTED} if the link is congested. */
    public synchronized void acquireLink(boolean sendsLargeRows) {
        if (!controller
                .getLinkBacklog()
                .tryAdmit(requireNonNull(share).timeoutNanos, sendsLargeRows, controller.getNanoTime())) {
            share.memory.close();
            controller.cancelRequest(share);
            share = null;
            throw new TrimfanException(Code.RESOURCE_EXHAUSTED, "the root's network link is overloaded; retry later");
        }
    }

    /** Ends the engine's use of the permit. {@code complete} tells that the store and every partition answered in time. */
    public synchronized void finishScoring(boolean complete) {
        isComplete = complete;
        scoredNanos = OptionalLong.of(controller.getNanoTime());
        if (!isReleasedByCaller) {
            release();
        }
    }

    @Override
    public synchronized void checkDeadline() {
        if (share != null && wasUnderLoad() && controller.getNanoTime() - getAdmissionNanos() > share.timeoutNanos) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED, "the root is overloaded, and has missed the deadline; retry later");
        }
    }

    @Override
    public synchronized void release() {
        if (share != null) {
            share.memory.close();
            long nowNanos = controller.getNanoTime();
            long encodingNanos = nowNanos - scoredNanos.orElse(nowNanos);
            controller.finishRequest(
                    share, maxWorkerWaitNanos, encodingNanos, isComplete, isStarved(share, encodingNanos, nowNanos));
            share = null;
        }
    }

    /** Whether the request has failed by waiting for the root's threads. Large rows wait for a worker of their own. */
    @GuardedBy("this")
    private boolean isStarved(Share finished, long encodingNanos, long nowNanos) {
        long timeoutNanos = Math.max(finished.timeoutNanos, ScoreQuery.DEFAULT_TIMEOUT.toNanos());
        return (!isComplete || nowNanos - finished.startNanos > timeoutNanos)
                && maxWorkerWaitNanos + encodingNanos > timeoutNanos / 4
                && !hasLargeRows
                && wasUnderLoad();
    }

    @GuardedBy("this")
    private boolean wasUnderLoad() {
        return startedUnderLoad || controller.isUnderLoad();
    }

    private static TrimfanException createOverloadError() {
        return new TrimfanException(Code.RESOURCE_EXHAUSTED, "the root is overloaded; retry later");
    }
}
