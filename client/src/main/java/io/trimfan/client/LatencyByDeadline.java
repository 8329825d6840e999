package io.trimfan.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One latency estimate per power of two of the deadline, so that slow calls with long deadlines do not stop the hedges of
 * calls with short ones. Thread-safe.
 */
final class LatencyByDeadline {
    private final Map<Integer, LatencyEstimate> estimates = new ConcurrentHashMap<>();

    void addSample(long latencyNanos, long deadlineNanos) {
        getEstimate(deadlineNanos).addSample(latencyNanos);
    }

    void clearSamples() {
        estimates.clear();
    }

    /** Returns 0 before the first sample with a deadline near {@code deadlineNanos}. */
    long getUpperBoundNanos(int deviationFactor, long deadlineNanos) {
        return getEstimate(deadlineNanos).getUpperBoundNanos(deviationFactor);
    }

    private LatencyEstimate getEstimate(long deadlineNanos) {
        return estimates.computeIfAbsent(Long.numberOfLeadingZeros(deadlineNanos), _ -> new LatencyEstimate());
    }
}
