package io.trimfan.root.status;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.trimfan.root.status.RecentTraffic.Latency;
import org.HdrHistogram.IntCountsHistogram;

/** Latencies with a resolution of 1%. */
final class LatencyHistogram {
    private final IntCountsHistogram micros = new IntCountsHistogram(2);

    void addSample(long nanos) {
        micros.recordValue(Math.max(0, NANOSECONDS.toMicros(nanos)));
    }

    void addAll(LatencyHistogram other) {
        micros.add(other.micros);
    }

    long getCount() {
        return micros.getTotalCount();
    }

    Latency computeQuantiles() {
        return new Latency(
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(90) / 1e3,
                micros.getValueAtPercentile(99) / 1e3);
    }
}
