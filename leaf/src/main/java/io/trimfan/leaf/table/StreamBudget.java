package io.trimfan.leaf.table;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.LongAdder;

/**
 * Decides whether a leaf's stream runs, so that all bytes that the leaf receives stay within 1.1 times those that its model requires.
 * The stream runs on what frames have saved, or on credit if the present traffic would soon repay it. Any thread may record frames
 * and demand. Only the stream's thread calls the other methods.
 */
public final class StreamBudget {
    /** Leaves room for the debt that is forgiven, and for what arrives before a pause takes effect. */
    private static final double ALLOWED_RATIO = 1.05;

    /** Savings expire at this rate, so that a busy period does not pay for an idle one. It is also the length of the credit. */
    private static final double SAVINGS_SECONDS = 10;

    /** Debt expires at this rate, which adds under 2% of the required bytes. Otherwise a replica could stay paused for good. */
    private static final double DEBT_SECONDS = 600;

    private static final double RATE_SECONDS = 1;

    /** Steady state begins 30 s after a change of the model. */
    private static final long GRACE_NANOS = SECONDS.toNanos(25);

    private final LongAdder requiredBytes = new LongAdder();
    private final LongAdder frameBytes = new LongAdder();
    private final LongAdder residentRows = new LongAdder();
    private long streamBytes;
    private long changeBytes;
    private long previousBacklogBytes;
    private double balanceBytes;
    private double rowRate;
    private double changeRate;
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

    /** Counts rows that frames have named, or would have if the stream ran. */
    public void recordResidentRows(long rowCount) {
        residentRows.add(rowCount);
    }

    /** The bytes of a catch-up say nothing about the rate of changes. */
    void recordStream(int byteCount, boolean isCatchUp) {
        streamBytes += byteCount;
        changeBytes += isCatchUp ? 0 : byteCount;
    }

    /** Lets the stream run without cost for a while, because the leaf's versions have changed. */
    void startGracePeriod(long nowNanos) {
        graceEndNanos = nowNanos + GRACE_NANOS;
    }

    /**
     * Settles the time since the previous call, and returns whether the stream should run.
     *
     * @param rowBytes the least that naming one row saves
     * @param backlogBytes what catching up would take; 0 while the stream runs
     */
    boolean updateBalance(double rowBytes, long backlogBytes, long nowNanos) {
        double seconds = Math.max(1, nowNanos - updateNanos) / 1e9;
        updateNanos = nowNanos;
        double weight = -Math.expm1(-seconds / RATE_SECONDS);
        rowRate += weight * (residentRows.sumThenReset() / seconds - rowRate);
        changeRate +=
                weight * ((changeBytes + Math.max(0, backlogBytes - previousBacklogBytes)) / seconds - changeRate);
        boolean isGracePeriod = nowNanos - graceEndNanos < 0;
        // A root bounds its own frames, so a frame that costs more than it may adds no debt.
        balanceBytes += Math.max(0, ALLOWED_RATIO * requiredBytes.sumThenReset() - frameBytes.sumThenReset());
        balanceBytes -= isGracePeriod ? 0 : streamBytes;
        balanceBytes *= Math.exp(-seconds / (balanceBytes > 0 ? SAVINGS_SECONDS : DEBT_SECONDS));
        streamBytes = 0;
        changeBytes = 0;
        previousBacklogBytes = backlogBytes;
        double creditBytes = SAVINGS_SECONDS * Math.max(0, rowRate * rowBytes - 2 * changeRate);
        return isGracePeriod || balanceBytes + creditBytes >= backlogBytes;
    }
}
