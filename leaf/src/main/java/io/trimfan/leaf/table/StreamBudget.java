package io.trimfan.leaf.table;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.stream.RowStream;
import java.util.concurrent.atomic.LongAdder;

/**
 * Limits a leaf's stream to what earlier frames have saved, so that all bytes that the leaf receives stay within 1.1 times those that
 * its model requires. Any thread may record frames. Only the stream's thread calls the other methods.
 */
public final class StreamBudget {
    private static final double MAX_RATIO = 1.1;

    /** The stream gets this share of the savings. The rest covers what one period carries into the next, and later hedges. */
    private static final double STREAM_SHARE = 0.65;

    /** Savings expire at this rate, so that a busy period does not pay for an idle one. */
    private static final double EXPIRY_SECONDS = 10;

    /** Steady state begins 30 s after a change of the model. */
    private static final long GRACE_NANOS = SECONDS.toNanos(25);

    private final LongAdder requiredBytes = new LongAdder();
    private final LongAdder frameBytes = new LongAdder();
    private long streamBytes;

    /** Negative by at most the row that reached the limit. */
    private double balanceBytes;

    /** What hedges and failovers have cost beyond the savings. It expires too, so that a fault does not stop the stream for long. */
    private double frameDebtBytes;

    private long updateNanos;
    private long graceEndNanos;

    public StreamBudget(long nowNanos) {
        updateNanos = nowNanos;
        graceEndNanos = nowNanos;
    }

    /** Counts a frame of {@code frameLength} bytes, whose first routing requires {@code requiredByteCount}. */
    public void recordFrame(int frameLength, int requiredByteCount) {
        frameBytes.add(frameLength);
        requiredBytes.add(requiredByteCount);
    }

    /** Whether a frame has been recorded since the last {@link #updateBalance}. */
    boolean hasNewFrames() {
        return frameBytes.sum() > 0;
    }

    void recordStream(int byteCount) {
        streamBytes += byteCount;
    }

    /** Lets the stream run without a limit for a while, because the leaf's versions have changed or its tables have loaded. */
    void startGracePeriod(long nowNanos) {
        graceEndNanos = nowNanos + GRACE_NANOS;
    }

    /** Settles the time since the previous call, and returns how many more bytes the stream may bring. */
    long updateBalance(long nowNanos) {
        double retention = Math.exp((updateNanos - nowNanos) / 1e9 / EXPIRY_SECONDS);
        updateNanos = nowNanos;
        double savedBytes =
                MAX_RATIO * requiredBytes.sumThenReset() - frameBytes.sumThenReset() - retention * frameDebtBytes;
        frameDebtBytes = Math.max(0, -savedBytes);
        balanceBytes -= streamBytes;
        streamBytes = 0;
        balanceBytes =
                (balanceBytes > 0 ? retention * balanceBytes : balanceBytes) + STREAM_SHARE * Math.max(0, savedBytes);
        if (nowNanos - graceEndNanos < 0) {
            // A grace period forgives debt, but must leave no savings that its stream would have spent.
            balanceBytes = Math.max(0, balanceBytes);
            return RowStream.UNLIMITED_BYTES;
        }
        return (long) Math.max(0, balanceBytes - frameDebtBytes);
    }
}
