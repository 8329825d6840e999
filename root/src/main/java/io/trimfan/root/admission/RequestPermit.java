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
import org.jspecify.annotations.Nullable;

/** One request's share of the root's capacity and memory, from {@link #start} until its release. Thread-safe. */
public final class RequestPermit implements Permit {
    /** A request in progress. */
    private record Share(long timeoutNanos, int outputCount, Reservation memory) {}

    private final AdmissionController controller;
    private final ThreadBacklog threadBacklog;
    private final long admissionNanos;
    private final RowMemory rowMemory;

    private volatile long socketWaitNanos;

    @GuardedBy("this")
    private RecentRowSize rowSize = new RecentRowSize();

    @GuardedBy("this")
    private boolean isReleasedByCaller;

    @GuardedBy("this")
    private boolean isWaiting;

    @GuardedBy("this")
    private boolean isDropped;

    @GuardedBy("this")
    private @Nullable Share share;

    @GuardedBy("this")
    private boolean startedUnderLoad;

    @GuardedBy("this")
    private boolean needsSample;

    RequestPermit(AdmissionController controller, ThreadBacklog threadBacklog, RowMemory rowMemory) {
        this.threadBacklog = threadBacklog;
        this.controller = controller;
        admissionNanos = controller.getNanoTime();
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
        return rowMemory.estimateRowBytes(rowSize, catalog, query.candidateIds().length)
                > RowMemory.WORKER_BUFFER_BYTES;
    }

    public void recordOutputs(List<PartitionResult> results) {
        rowMemory.getOutputCounts().recordResults(results);
    }

    /** Takes the share of a decoded request, which then waits for its worker. Throws {@link Code#RESOURCE_EXHAUSTED}. */
    public synchronized void start(ScoreQuery query, List<String> partitions, Catalog catalog) {
        int candidateCount = query.candidateIds().length;
        int outputCount = partitions.size() + rowMemory.getOutputCounts().countExtraOutputs(partitions);
        Reservation memory = rowMemory.reserveEstimate(rowSize, catalog, candidateCount, outputCount);
        needsSample = rowMemory.needsSample(rowSize, candidateCount);
        if (!controller.tryStartRequest(query, partitions)) {
            memory.close();
            throw createOverloadError();
        }
        startedUnderLoad = controller.isUnderLoad();
        share = new Share(query.timeout().toNanos(), outputCount, memory);
        setWaiting(true);
    }

    /** Tells whether the request is ready for one of the root's threads, and has not got one yet. */
    public synchronized void setWaiting(boolean waiting) {
        if (share != null && waiting != isWaiting) {
            isWaiting = waiting;
            threadBacklog.addWaiting(waiting ? 1 : -1, controller.getNanoTime());
        }
    }

    /** Tells that the request ends without its frames, which costs too little to show the root's capacity. */
    public synchronized void markDropped() {
        isDropped = true;
    }

    /** Whether {@link #reserveBySample} must precede the fetch. */
    public synchronized boolean needsSample() {
        return needsSample;
    }

    /** Reserves for {@code candidateCount} rows like those of {@code sample}, or throws {@link Code#RESOURCE_EXHAUSTED}. */
    public synchronized void reserveBySample(FetchedRows sample, int candidateCount) {
        rowMemory.reserveBySample(rowSize, requireNonNull(share).memory, sample, candidateCount, share.outputCount);
    }

    /** Counts the fetched rows, or throws {@link Code#RESOURCE_EXHAUSTED} or {@link Code#TOO_LARGE}. */
    public synchronized void reserveRows(FetchedRows user, FetchedRows candidates) {
        rowMemory.reserveRows(rowSize, requireNonNull(share).memory, user, candidates, share.outputCount);
        // A resident row is not fetched, but has an ID and a score from each partition.
        long scoreBytes = (long) Float.BYTES * candidates.getCount() * share.outputCount;
        if (!controller.allowsRows(user.sumByteSizes() + candidates.sumByteSizes() + scoreBytes)) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "the root is overloaded, and refuses its largest requests first; retry later");
        }
    }

    /** Call just before the request sends its first frames. Throws {@link Code#RESOURCE_EXHAUSTED} if the link is congested. */
    public synchronized void acquireLink(boolean sendsLargeRows) {
        if (!controller
                .getLinkBacklog()
                .tryAdmit(requireNonNull(share).timeoutNanos, sendsLargeRows, controller.getNanoTime())) {
            markDropped();
            release();
            throw new TrimfanException(Code.RESOURCE_EXHAUSTED, "the root's network link is overloaded; retry later");
        }
    }

    /** Ends the engine's use of the permit. The response then waits for an API thread, if the caller has one. */
    public synchronized void finishScoring() {
        if (isReleasedByCaller) {
            setWaiting(true);
        } else {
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
            setWaiting(false);
            if (!isDropped) {
                threadBacklog.recordCompletion(controller.getNanoTime());
            }
            controller.finishRequest();
            share = null;
        }
    }

    @GuardedBy("this")
    private boolean wasUnderLoad() {
        return startedUnderLoad || controller.isUnderLoad();
    }

    public static TrimfanException createOverloadError() {
        return new TrimfanException(Code.RESOURCE_EXHAUSTED, "the root is overloaded; retry later");
    }
}
