package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Starts the requests of a surge only as fast as the cluster answers them, whichever stage is the bottleneck. Thread-safe.
 *
 * <p>Any evidence of overload comes too late for a surge: at ten times the capacity, the requests of 12 ms take a whole deadline. So
 * they wait here, where they can be refused in time, for a slot in a window that grows while the latency is near its baseline. The
 * baseline rate needs no slot, so a pause or a slow leaf delays no start.
 *
 * <p>The window also limits a root that is short of CPU time, at any rate. Most of its delay is then in the kernel and the sockets,
 * where no {@link ThreadBacklog} counts it. See journal/surge-window.md.
 */
public final class SurgeWindow {
    /** A surge has more than this multiple of the baseline rate. The other limits detect a smaller excess in time. */
    private static final double SURGE_FACTOR = 3;

    /** Keeps requests starting while slow ones hold every slot. */
    private static final double MIN_REQUESTS_PER_NANO = 50.0 / SECONDS.toNanos(1);

    private static final double RATE_AVERAGING_NANOS = (double) MILLISECONDS.toNanos(500);
    private static final int MAX_LATENCY_SAMPLE_COUNT = 32;

    /** The window of a root with few requests in progress, and so at the start of a surge. */
    private static final int IDLE_SIZE = 16;

    /** The share of the timeout by which a surge may raise the latency. It must hold the wait for a batch. */
    private static final double DELAY_SHARE = 0.25;

    /** Replaces a baseline latency that the root's own overload has raised, unless the latency has never been that short. */
    private static final double SATURATED_BASE_SHARE = 0.3;

    /** A stall closes the window for a shorter time, and must not raise its target for the rest of the overload. */
    private static final long MAX_CLOSED_NANOS = MILLISECONDS.toNanos(500);

    /** The share of the latency's error that one window of responses corrects. */
    private static final double GAIN = 0.5;

    /** The share of the window that may wait during a surge, to refill the slots of a batch at once. */
    private static final double QUEUE_SHARE = 0.25;

    private final AdmissionController controller;

    @GuardedBy("this")
    private final SequencedSet<Runnable> waitingStarts = new LinkedHashSet<>();

    private volatile boolean isQueueFull;
    private volatile long refusalNanos;
    private volatile long backlogNanos;
    private volatile boolean isRootSaturated;

    /** When the window last did not limit the load. */
    @GuardedBy("this")
    private long inactiveNanos;

    @GuardedBy("this")
    private double size = IDLE_SIZE;

    /** When the window last had a slot. */
    @GuardedBy("this")
    private long openNanos;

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
    private double minBaseLatencyNanos;

    @GuardedBy("this")
    private int latencySampleCount;

    SurgeWindow(AdmissionController controller, long nowNanos) {
        this.controller = controller;
        refusalNanos = nowNanos - AdmissionController.OVERLOAD_NANOS;
        updateNanos = refusalNanos;
        backlogNanos = refusalNanos;
        inactiveNanos = nowNanos;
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
            updateQueueState();
            refusalNanos = controller.getNanoTime();
            controller.recordRefusal(AdmissionController.SURGE_LIMIT_NAME, refusalNanos);
        }
        return wasWaiting;
    }

    /** {@code latencyNanos} counts from the request's start at {@code startNanos}. */
    public synchronized void finishRequest(long startNanos, long latencyNanos) {
        long nowNanos = controller.getNanoTime();
        boolean isActive = updateState(nowNanos);
        double timeoutNanos = controller.getTimeoutNanos();
        double sampleNanos = Math.min((double) latencyNanos, timeoutNanos);
        if (size >= 1) {
            openNanos = nowNanos;
        } else if (nowNanos - openNanos >= MAX_CLOSED_NANOS) {
            reopenWindow(nowNanos);
        }
        if (latencySampleCount == 0 || !isActive) {
            latencySampleCount = Math.min(latencySampleCount + 1, MAX_LATENCY_SAMPLE_COUNT);
            baseLatencyNanos += (sampleNanos - baseLatencyNanos) / latencySampleCount;
            minBaseLatencyNanos =
                    latencySampleCount == 1 ? sampleNanos : Math.min(minBaseLatencyNanos, baseLatencyNanos);
        }
        double baseNanos =
                isRootSaturated ? Math.max(SATURATED_BASE_SHARE * timeoutNanos, minBaseLatencyNanos) : baseLatencyNanos;
        double error = Math.max(-1, 1 - sampleNanos / (baseNanos + DELAY_SHARE * timeoutNanos));
        // Only a request that the window has limited shows that the window is too large.
        double minSize = startNanos - inactiveNanos > 0 ? 0 : Math.min(size, IDLE_SIZE);
        size = Math.clamp(size + GAIN * error, minSize, Math.max(IDLE_SIZE, 2 * startedCount));
        startedCount--;
        startRequests();
    }

    /** Whether a surge is being refused, while the admitted requests are kept near the baseline latency. Takes no lock. */
    public boolean isRefusingSurge() {
        return !isRootSaturated && isRefusing(controller.getNanoTime());
    }

    /** Records a backlog at the root's own threads. Unless a surge explains it, the baseline is too much already. Takes no lock. */
    void recordBacklog(long nowNanos) {
        backlogNanos = nowNanos;
        if (!isQueueFull && !isRefusing(nowNanos)) {
            isRootSaturated = true;
        }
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
        boolean isActive = updateState(nowNanos);
        baseRequestsPerNano *= isActive ? 1 : Math.exp(-elapsedNanos / RATE_AVERAGING_NANOS);
        double tokensPerNano = (isActive ? 1 : SURGE_FACTOR)
                * Math.max(MIN_REQUESTS_PER_NANO, isRootSaturated ? 0 : baseRequestsPerNano);
        // The bucket holds what a pause of the root leaves unexpired.
        tokenCount = Math.min(
                tokenCount + tokensPerNano * elapsedNanos,
                1 + tokensPerNano * controller.getTimeoutNanos() / SURGE_FACTOR);
        while (!waitingStarts.isEmpty() && (tokenCount >= 1 || startedCount < size)) {
            tokenCount = Math.max(0, tokenCount - 1);
            baseRequestsPerNano += isActive ? 0 : 1 / RATE_AVERAGING_NANOS;
            startedCount++;
            // Most of a long queue will be refused, so its newest request starts, which has the most time left.
            Runnable start = waitingStarts.size() > size ? waitingStarts.removeLast() : waitingStarts.removeFirst();
            start.run();
        }
        updateQueueState();
    }

    /** Returns whether the window is limiting the load. */
    @GuardedBy("this")
    private boolean updateState(long nowNanos) {
        boolean isActive = isQueueFull || isRefusing(nowNanos) || hasBacklog(nowNanos);
        if (!isActive) {
            inactiveNanos = nowNanos;
            isRootSaturated = false;
        }
        return isActive;
    }

    private boolean isRefusing(long nowNanos) {
        return nowNanos - refusalNanos < AdmissionController.OVERLOAD_NANOS;
    }

    private boolean hasBacklog(long nowNanos) {
        return nowNanos - backlogNanos < AdmissionController.OVERLOAD_NANOS;
    }

    /** Closing the window has not lowered the latency. So either the baseline rate is too much, or that latency is the new baseline. */
    @GuardedBy("this")
    private void reopenWindow(long nowNanos) {
        size = IDLE_SIZE;
        if (hasBacklog(nowNanos) && !isRootSaturated) {
            isRootSaturated = true;
        } else {
            latencySampleCount = 0;
        }
    }

    /** The more requests are refused, the sooner a new one takes a free slot, and the fewer need to wait for it. */
    @GuardedBy("this")
    private void updateQueueState() {
        double share = QUEUE_SHARE * Math.min(1, 2 * (1 - controller.getRefusalShare()));
        isQueueFull = waitingStarts.size() > share * size;
    }
}
