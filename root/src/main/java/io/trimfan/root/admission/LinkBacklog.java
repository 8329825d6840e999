package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.root.scoring.ScoreQuery;

/**
 * Bounds the bytes that wait for a root's own network link, as measured by the unanswered frames to other machines. Thread-safe.
 *
 * <p>No {@link QueueMonitor} sees this queue in time. Each connection has its own share of the link, so some answers are always
 * quick, while lost packets delay others and the responses to clients by hundreds of milliseconds. See journal/admission.md.
 */
public final class LinkBacklog {
    /** The limit is what the link delivers in this time, in addition to the frames' latency on an idle link. */
    private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(20);

    /** A root with little traffic has not seen its link's capacity. This is 2 Gbit/s. */
    private static final double MIN_BYTES_PER_NANO = 0.25;

    private static final int MIN_LIMIT_REQUEST_COUNT = 2;
    private static final int REQUEST_SAMPLE_DIVISOR = 16;

    /** A burst or a brief stall of the machine passes sooner. */
    static final long MIN_EXCESS_NANOS = MILLISECONDS.toNanos(60);

    static final long RECOVERY_NANOS = MILLISECONDS.toNanos(250);

    /** For this long, a backlog is put down to a request with large rows. */
    static final long LARGE_REQUEST_NANOS = SECONDS.toNanos(1);

    private static final long RATE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final long RATE_HALF_LIFE_NANOS = SECONDS.toNanos(30);

    @GuardedBy("this")
    private long backlogBytes;

    @GuardedBy("this")
    private double meanRequestBytes;

    @GuardedBy("this")
    private long bytesSinceAdmission;

    @GuardedBy("this")
    private long intervalStartNanos;

    @GuardedBy("this")
    private long intervalBytes;

    @GuardedBy("this")
    private double intervalWeightedLatencySum;

    /** The highest delivery rate of any interval, which decays. */
    @GuardedBy("this")
    private double maxBytesPerNano;

    @GuardedBy("this")
    private double baseLatencyNanos;

    /** When the backlog was last within its limit. */
    @GuardedBy("this")
    private long withinLimitNanos;

    @GuardedBy("this")
    private long recoveryNanos;

    @GuardedBy("this")
    private long largeRequestEndNanos;

    LinkBacklog(long nowNanos) {
        intervalStartNanos = nowNanos;
        withinLimitNanos = nowNanos;
        recoveryNanos = nowNanos;
        largeRequestEndNanos = nowNanos;
    }

    /** Changes the backlog by {@code byteCount}, which is negative for frames that no longer count. */
    public synchronized void addBytes(long byteCount, long nowNanos) {
        if (backlogBytes <= computeLimitBytes()) {
            withinLimitNanos = nowNanos;
        }
        backlogBytes += byteCount;
    }

    public synchronized void recordSend(int frameLength) {
        bytesSinceAdmission += frameLength;
    }

    /** {@code idleLatencyNanos} is the latency that the frame would have had on an idle link. */
    public synchronized void recordDelivery(int frameLength, long idleLatencyNanos, long nowNanos) {
        intervalBytes += frameLength;
        intervalWeightedLatencySum += (double) frameLength * (double) idleLatencyNanos;
        double elapsedNanos = (double) (nowNanos - intervalStartNanos);
        if (elapsedNanos >= RATE_INTERVAL_NANOS) {
            double decay = Math.pow(0.5, elapsedNanos / RATE_HALF_LIFE_NANOS);
            maxBytesPerNano = Math.max(maxBytesPerNano * decay, intervalBytes / elapsedNanos);
            baseLatencyNanos = intervalWeightedLatencySum / intervalBytes;
            intervalStartNanos = nowNanos;
            intervalBytes = 0;
            intervalWeightedLatencySum = 0;
        }
    }

    public synchronized long getBacklogBytes() {
        return backlogBytes;
    }

    /** Whether the backlog has been above its limit for a while, or has lately caused a refusal. */
    public synchronized boolean isCongested(long nowNanos) {
        return nowNanos - recoveryNanos < 0
                || (backlogBytes > computeLimitBytes() && nowNanos - withinLimitNanos >= MIN_EXCESS_NANOS);
    }

    /**
     * Returns whether a request may send its frames. One with a long {@code timeoutNanos} accepts a longer backlog. Large rows use
     * connections of their own, so their backlog refuses only other requests with large rows.
     */
    synchronized boolean tryAdmit(long timeoutNanos, boolean hasLargeRows, long nowNanos) {
        boolean isExempt = !hasLargeRows && nowNanos - largeRequestEndNanos < 0;
        double timeoutFactor = Math.max(1, (double) timeoutNanos / ScoreQuery.DEFAULT_TIMEOUT.toNanos());
        if (!isExempt && backlogBytes > timeoutFactor * computeLimitBytes() && isCongested(nowNanos)) {
            recoveryNanos = nowNanos + RECOVERY_NANOS;
            return false;
        }
        if (hasLargeRows) {
            largeRequestEndNanos = nowNanos + LARGE_REQUEST_NANOS;
        }
        meanRequestBytes += (bytesSinceAdmission - meanRequestBytes) / REQUEST_SAMPLE_DIVISOR;
        bytesSinceAdmission = 0;
        return true;
    }

    @GuardedBy("this")
    private double computeLimitBytes() {
        return Math.max(
                MIN_LIMIT_REQUEST_COUNT * meanRequestBytes,
                Math.max(MIN_BYTES_PER_NANO, maxBytesPerNano) * (baseLatencyNanos + MAX_DELAY_NANOS));
    }
}
