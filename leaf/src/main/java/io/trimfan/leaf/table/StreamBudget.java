package io.trimfan.leaf.table;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ResidentFormat;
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

    /** This share of the demand repays debt. Roots avoid a paused replica, which could otherwise stay paused for good. */
    private static final double FORGIVEN_FRACTION = 0.02;

    private static final double RATE_SECONDS = 1;

    /** The credit is at most this multiple of what the last 10 s would have saved, so a short burst gets little or none. */
    private static final double MAX_CREDIT_FACTOR = 3;

    /** A resumption on credit requires savings of this multiple of the changes. A replica that pauses in debt gets no frames that would repay it. */
    private static final double MIN_CREDIT_MARGIN = 8;

    /** Steady state begins 30 s after a change of the model. */
    private static final long GRACE_NANOS = SECONDS.toNanos(25);

    private final LongAdder requiredBytes = new LongAdder();
    private final LongAdder frameBytes = new LongAdder();
    private final LongAdder demandBytes = new LongAdder();
    private long streamBytes;
    private long changeBytes;
    private boolean running = true;
    private double balanceBytes;
    private double savingRate;
    private double sustainedSavingRate;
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

    /** Counts rows that frames of {@code signature} would have named if the stream ran, at the least that each saves. */
    public void recordDemand(Signature signature, long rowCount) {
        long rowBitCount = ResidentFormat.computeMinRowBitCount(ResidentFormat.selectCandidateFeatures(signature));
        demandBytes.add(Math.max(0, rowCount * (rowBitCount - Integer.SIZE) / Byte.SIZE));
    }

    /** The bytes of a catch-up say nothing about the rate of changes. */
    void recordStream(int byteCount, boolean isCatchUp) {
        streamBytes += byteCount;
        changeBytes += isCatchUp ? 0 : byteCount;
    }

    /** Counts changes that a paused stream has not brought. */
    void recordSkippedChanges(long byteCount) {
        changeBytes += byteCount;
    }

    /** Lets the stream run without cost for a while, because the leaf's versions have changed. */
    void startGracePeriod(long nowNanos) {
        graceEndNanos = nowNanos + GRACE_NANOS;
    }

    /**
     * Settles the time since the previous call, and returns whether the stream should run.
     *
     * @param backlogBytes what catching up would take; 0 while the stream runs
     */
    boolean updateBalance(long backlogBytes, long nowNanos) {
        double seconds = Math.max(1, nowNanos - updateNanos) / 1e9;
        updateNanos = nowNanos;
        double weight = -Math.expm1(-seconds / RATE_SECONDS);
        long required = requiredBytes.sumThenReset();
        long received = frameBytes.sumThenReset();
        long demanded = demandBytes.sumThenReset();
        double latestSavingRate = (Math.max(0, required - received) + demanded) / seconds;
        savingRate += weight * (latestSavingRate - savingRate);
        sustainedSavingRate -= Math.expm1(-seconds / SAVINGS_SECONDS) * (latestSavingRate - sustainedSavingRate);
        changeRate += weight * (changeBytes / seconds - changeRate);
        boolean isGracePeriod = nowNanos - graceEndNanos < 0;
        // A root bounds its own frames, so a frame that costs more than it may adds no debt.
        balanceBytes += Math.max(0, ALLOWED_RATIO * required - received);
        // A grace period forgives debt, but must leave no savings that its stream would have spent.
        balanceBytes = isGracePeriod ? Math.max(0, balanceBytes - streamBytes) : balanceBytes - streamBytes;
        balanceBytes = balanceBytes > 0
                ? balanceBytes * Math.exp(-seconds / SAVINGS_SECONDS)
                : Math.min(0, balanceBytes + FORGIVEN_FRACTION * demanded);
        streamBytes = 0;
        changeBytes = 0;
        double creditBytes = running || sustainedSavingRate > MIN_CREDIT_MARGIN * changeRate
                ? SAVINGS_SECONDS * Math.clamp(savingRate - 2 * changeRate, 0, MAX_CREDIT_FACTOR * sustainedSavingRate)
                : 0;
        running = isGracePeriod || balanceBytes + creditBytes >= backlogBytes;
        return running;
    }
}
