package io.trimfan.resident.table;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.MapMaker;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.lang.invoke.VarHandle;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The off-heap budget of all of a leaf's tables, and the registry of the threads that read them. Thread-safe. */
public final class TableMemory {
    /** A rollout waits for a new table's load, so its pace adds at most this time. */
    private static final long MAX_PACED_LOAD_NANOS = SECONDS.toNanos(8);

    /** From this utilization on, a load takes that long. The network costs a machine about as much again as the scorers. */
    private static final double FULL_PACING_UTILIZATION = 0.2;

    private static final long POLL_INTERVAL_NANOS = 20_000;

    /** A paced load of a small table has this rate. */
    private static final double MIN_LOAD_BYTES_PER_NANO = 0.05;

    private final long limitBytes;
    private final PageReserve reserve = new PageReserve(this::isBusy);
    private volatile boolean isBusy;
    private volatile double utilization;
    private final AtomicLong usedBytes = new AtomicLong();

    /** One per decoder, which increments it before and after each frame. So it is odd during a frame. */
    private final Set<AtomicLong> frameCounters =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    public TableMemory(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Adds {@code size} bytes to the used ones, or fails with {@code RESOURCE_EXHAUSTED}. */
    void acquireBytes(long size) {
        checkLimit(size, usedBytes.getAndUpdate(used -> size <= limitBytes - used ? used + size : used));
    }

    void releaseBytes(long size) {
        usedBytes.addAndGet(-size);
    }

    /** Whether a decoder has begun a frame. */
    public boolean hasScoredFrames() {
        return frameCounters.stream().anyMatch(counter -> counter.get() > 0);
    }

    /** While the leaf has frames to score, plain ones too, loads and the reserve are paced. */
    public void setBusy(boolean isLeafBusy) {
        isBusy = isLeafBusy;
    }

    /** Sets the share of their time that the scoring threads have recently used. */
    public void setUtilization(double newUtilization) {
        utilization = newUtilization;
    }

    /** Returns the time over which a new table's load should be spread. */
    public long getPacedLoadNanos() {
        return (long) (MAX_PACED_LOAD_NANOS * Math.min(1, utilization / FULL_PACING_UTILIZATION));
    }

    /**
     * Returns how long a table of {@code size} bytes should wait, if {@code loadedFraction} of it has taken {@code elapsedNanos}. The whole
     * load is spread over up to {@code maxLoadNanos}, so that it takes an even share of the CPU and of the link.
     */
    public long computeLoadDelayNanos(long size, double loadedFraction, long elapsedNanos, long maxLoadNanos) {
        double loadNanos = Math.min((double) maxLoadNanos, size / MIN_LOAD_BYTES_PER_NANO);
        return isBusy ? Math.max(0, (long) (loadedFraction * loadNanos) - elapsedNanos) : 0;
    }

    /** Keeps up to {@code size} of the unused bytes committed, for the next table. */
    public void setReserveSize(long size) {
        reserve.setTargetSize(Math.min(size, limitBytes - usedBytes.get()));
    }

    public long getReservedBytes() {
        return reserve.getByteSize();
    }

    /** See {@link PageReserve#movePages}. */
    long moveReservedPages(long address, long size) {
        return reserve.movePages(address, size);
    }

    private boolean isBusy() {
        return isBusy;
    }

    AtomicLong createFrameCounter() {
        AtomicLong counter = new AtomicLong();
        frameCounters.add(counter);
        return counter;
    }

    /** Blocks until every frame that may have missed this thread's earlier writes has finished. */
    void awaitFrames() {
        VarHandle.fullFence();
        Map<AtomicLong, Long> counts = new HashMap<>();
        frameCounters.forEach(counter -> counts.put(counter, counter.get()));
        counts.forEach((counter, count) -> {
            while (count % 2 != 0 && counter.get() == count) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        });
    }

    private void checkLimit(long size, long used) {
        if (size > limitBytes - used) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "a row table needs %d more bytes, but the tables already use %d of their limit of %d",
                    size,
                    used,
                    limitBytes);
        }
    }
}
