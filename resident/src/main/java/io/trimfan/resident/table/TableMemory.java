package io.trimfan.resident.table;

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
    private static final long POLL_INTERVAL_NANOS = 20_000;

    private final long limitBytes;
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
