package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Starts the requests of a surge only as fast as the cluster answers them, whichever stage is the bottleneck. Thread-safe.
 *
 * <p>Any evidence of overload comes too late for a surge: at ten times the capacity, the requests of 12 ms take a whole deadline. So
 * they wait here, where they can be refused in time, for a slot in a window that grows while the latency is near its baseline. The
 * baseline rate needs no slot, so a pause or a slow machine delays no start. See journal/overload-goodput.md.
 */
public final class SurgeWindow {
    /** A surge has more than this multiple of the baseline rate. The other limits detect a smaller excess in time. */
    private static final double SURGE_FACTOR = 3;

    /** Keeps requests starting while slow ones hold every slot. */
    private static final double MIN_REQUESTS_PER_NANO = 50.0 / SECONDS.toNanos(1);

    private static final double RATE_AVERAGING_NANOS = (double) SECONDS.toNanos(1);
    private static final int MAX_LATENCY_SAMPLE_COUNT = 32;

    /** The window of a root with few requests in progress, and so at the start of a surge. */
    private static final int IDLE_SIZE = 16;

    /** The share of the timeout by which a surge may raise the latency. It must hold the wait for a batch. */
    private static final double DELAY_SHARE = 0.25;

    /** The share of the latency's error that one window of responses corrects. */
    private static final double GAIN = 0.5;

    /** The share of the window that may wait during a surge, to refill the slots of a batch at once. */
    private static final double QUEUE_SHARE = 0.25;

    private final AdmissionController controller;

    /** The newest starts first, because it has the most time left. */
    @GuardedBy("this")
    private final SequencedSet<Runnable> waitingStarts = new LinkedHashSet<>();

    private volatile boolean isQueueFull;
    private volatile long refusalNanos;

    @GuardedBy("this")
    private double size = IDLE_SIZE;

    @GuardedBy("this")
    private int startedCount;

    /** A token bucket of the starts that need no slot. */
    @GuardedBy("this")
    private double tokenCount;

    @GuardedBy("this")
    private long updateNanos;

    // The baseline: the means of the time before the surge.
    @GuardedBy("this")
    private double baseRequestsPerNano;

    @GuardedBy("this")
    private double baseLatencyNanos;

    @GuardedBy("this")
    private int latencySampleCount;

    SurgeWindow(AdmissionController controller, long nowNanos) {
        this.controller = controller;
        refusalNanos = nowNanos - AdmissionController.OVERLOAD_NANOS;
        updateNanos = refusalNanos;
    }

    /**
     * Runs {@code start} now or later, unless it is refused first. It must not block, and {@link #finishRequest} must follow it.
     *
     * @return whether it has run
     */
    public synchronized boolean submitStart(Runnable start) {
        waitingStarts.add(start);
        startRequests();
        return !waitingStarts.contains(start);
    }

    /** Removes {@code start}, and returns false if it has already run. Further requests are then refused from their headers. */
    public synchronized boolean refuseStart(Runnable start) {
        startRequests();
        boolean wasWaiting = waitingStarts.remove(start);
        if (wasWaiting) {
            isQueueFull = waitingStarts.size() > QUEUE_SHARE * size;
            refusalNanos = controller.getNanoTime();
            controller.recordRefusal(AdmissionController.SURGE_LIMIT_NAME, refusalNanos);
        }
        return wasWaiting;
    }

    /** {@code latencyNanos} counts from the request's start. */
    public synchronized void finishRequest(long latencyNanos) {
        double timeoutNanos = controller.getTimeoutNanos();
        double sampleNanos = Math.min((double) latencyNanos, timeoutNanos);
        if (size < 1) {
            // Closing the window has not lowered the latency, so that is the new baseline.
            size = IDLE_SIZE;
            latencySampleCount = 0;
        }
        if (latencySampleCount == 0 || !isSurging(controller.getNanoTime())) {
            latencySampleCount = Math.min(latencySampleCount + 1, MAX_LATENCY_SAMPLE_COUNT);
            baseLatencyNanos += (sampleNanos - baseLatencyNanos) / latencySampleCount;
        }
        double error = Math.max(-1, 1 - sampleNanos / (baseLatencyNanos + DELAY_SHARE * timeoutNanos));
        size = Math.clamp(size + GAIN * error, 0, Math.max(IDLE_SIZE, 2 * startedCount));
        startedCount--;
        startRequests();
    }

    /** Returns false, which counts as a refusal, if a new request would wait in vain. Takes no lock. */
    boolean allowsRequest(long nowNanos) {
        boolean isRefused = isQueueFull && isRefusing(nowNanos);
        if (isRefused) {
            refusalNanos = nowNanos;
        }
        return !isRefused;
    }

    @GuardedBy("this")
    private void startRequests() {
        long nowNanos = controller.getNanoTime();
        double elapsedNanos = (double) (nowNanos - updateNanos);
        updateNanos = nowNanos;
        boolean isSurging = isSurging(nowNanos);
        baseRequestsPerNano *= isSurging ? 1 : Math.exp(-elapsedNanos / RATE_AVERAGING_NANOS);
        double tokensPerNano = (isSurging ? 1 : SURGE_FACTOR) * Math.max(MIN_REQUESTS_PER_NANO, baseRequestsPerNano);
        // The bucket holds what a pause of the root leaves unexpired.
        tokenCount = Math.min(
                tokenCount + tokensPerNano * elapsedNanos,
                1 + tokensPerNano * controller.getTimeoutNanos() / SURGE_FACTOR);
        while (!waitingStarts.isEmpty() && (tokenCount >= 1 || startedCount < size)) {
            tokenCount = Math.max(0, tokenCount - 1);
            baseRequestsPerNano += isSurging ? 0 : 1 / RATE_AVERAGING_NANOS;
            startedCount++;
            waitingStarts.removeLast().run();
        }
        isQueueFull = waitingStarts.size() > QUEUE_SHARE * size;
    }

    private boolean isSurging(long nowNanos) {
        return isQueueFull || isRefusing(nowNanos);
    }

    private boolean isRefusing(long nowNanos) {
        return nowNanos - refusalNanos < AdmissionController.OVERLOAD_NANOS;
    }
}
