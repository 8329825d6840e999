package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.root.admission.QueueMonitor.Sample;

/**
 * The limit on the total cost of the requests in progress. There is none outside overload. Not thread-safe.
 *
 * <p>The target for the bottleneck latency is its usual value, the baseline, plus a share of the timeout. So a slow machine has
 * a higher target. Overload begins when the latency stays above the target and keeps growing, which means that work arrives
 * faster than it is done. The limit then holds the latency at the target, until it has stopped refusing requests.
 */
final class CostLimit {
    /** The queueing delay to allow, as a share of the timeout. Most requests wait longer than the fastest one. */
    private static final double QUEUE_SHARE = Double.parseDouble(System.getProperty("qs", "0.2"));

    /** Stalls and random bursts pass sooner. */
    private static final int OVERLOAD_WINDOW_COUNT = Integer.getInteger("ex", 4);

    private static final long MIN_EXCESS_NANOS = MILLISECONDS.toNanos(Long.getLong("du", 600));
    private static final long RECOVERY_NANOS = SECONDS.toNanos(1);
    private static final long BASELINE_TIME_CONSTANT_NANOS = SECONDS.toNanos(Long.getLong("tc", 3));

    /** The part of an error that one correction removes. */
    private static final double GAIN = Double.parseDouble(System.getProperty("gain", "0.5"));

    private double maxCost = Double.POSITIVE_INFINITY;
    private double meanCost = 1;
    private double baselineNanos;
    private double usualThroughput;
    private long lastRefusalNanos;

    /** The lowest latency since it rose above the target. Infinite while it is below. */
    private double minExcessLatencyNanos = Double.POSITIVE_INFINITY;

    /** The cost that was answered since the latency rose above the target. */
    private double excessCost;

    /** The number of consecutive windows with evidence of overload. */
    private int evidenceCount;

    boolean isActive() {
        return Double.isFinite(maxCost);
    }

    /** Returns the limit in requests of the mean cost. */
    double getRequestCount() {
        return maxCost / meanCost;
    }

    /** The caller must refuse its request if this returns false. */
    boolean allowsRequest(long activeCost, long nowNanos) {
        if (activeCost >= maxCost) {
            lastRefusalNanos = nowNanos;
            return false;
        }
        if (nowNanos - lastRefusalNanos > RECOVERY_NANOS) {
            maxCost = Double.POSITIVE_INFINITY;
        }
        return true;
    }

    void update(ResponseWindow window, Sample bottleneck, long nowNanos) {
        double latencyNanos = Math.max(
                (double) bottleneck.minLatencyNanos(),
                window.getCompleteLatencyNanos() - Integer.getInteger("k", 0) * 0.01 * window.getTimeoutNanos());
        double queueNanos = QUEUE_SHARE * window.getTimeoutNanos();
        double excessNanos = latencyNanos - baselineNanos - queueNanos;
        minExcessLatencyNanos =
                excessNanos > 0 ? Math.min(minExcessLatencyNanos, latencyNanos) : Double.POSITIVE_INFINITY;
        excessCost = excessNanos > 0 ? excessCost + window.getCost() : 0;
        boolean isGrowing =
                excessNanos > 0 && (bottleneck.hasExpiry() || latencyNanos > minExcessLatencyNanos + queueNanos / 2);
        // Without arrivals a backlog is draining, although each of its responses is later than the previous one.
        evidenceCount = isGrowing && window.hasArrival() ? evidenceCount + 1 : 0;

        if (isActive()) {
            setMaxCost(window, maxCost + GAIN * computeCorrection(window, excessNanos));
        } else if (evidenceCount >= OVERLOAD_WINDOW_COUNT
                && excessCost >= usualThroughput * MIN_EXCESS_NANOS
                && window.isNearTimeout()) {
            lastRefusalNanos = nowNanos;
            setMaxCost(window, computeCostAtTarget(window, excessNanos));
        }
        double weight = Math.min(1, (double) window.getLengthNanos() / BASELINE_TIME_CONSTANT_NANOS);
        usualThroughput += weight * (window.getThroughput() - usualThroughput);
        // The queue that the limit allows must not become the baseline. A limit of one request allows none.
        if (!isActive() || maxCost <= meanCost || latencyNanos < baselineNanos) {
            baselineNanos += weight * Math.min(latencyNanos - baselineNanos, queueNanos);
        }
        if (Boolean.getBoolean("dbg"))
            System.out.printf(
                    "DBG t=%d len=%d S=%.0f x=%b base=%.0f lat=%.0f thr=%.0f lim=%.1f%n",
                    nowNanos / 1000000 % 100000,
                    window.getLengthNanos() / 1000000,
                    latencyNanos / 1e6,
                    bottleneck.hasExpiry(),
                    baselineNanos / 1e6,
                    window.getLatencyNanos() / 1e6,
                    window.getThroughput() * 1e9 / window.getMeanCost(),
                    getRequestCount());
    }

    private void setMaxCost(ResponseWindow window, double cost) {
        meanCost = window.getMeanCost();
        maxCost = Math.max(meanCost, cost);
    }

    private double computeCorrection(ResponseWindow window, double excessNanos) {
        if (excessNanos > QUEUE_SHARE * window.getTimeoutNanos()) {
            // These requests may have started before the latest corrections, which must not be repeated.
            return Math.min(0, computeCostAtTarget(window, excessNanos) - maxCost);
        }
        // A correction takes one request's latency to show, so shorter windows each make a part of it.
        return -excessNanos * window.getThroughput() * Math.min(1, window.getLengthNanos() / window.getLatencyNanos());
    }

    /** By Little's law, the cost in progress is the throughput times the latency. */
    private double computeCostAtTarget(ResponseWindow window, double excessNanos) {
        return window.getThroughput()
                * Math.max(
                        baselineNanos + QUEUE_SHARE * window.getTimeoutNanos(), window.getLatencyNanos() - excessNanos);
    }
}
