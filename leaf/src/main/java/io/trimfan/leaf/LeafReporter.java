package io.trimfan.leaf;

import io.trimfan.core.pool.LeafLoad;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.transport.Scheduler;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps a leaf's {@link LeafReport} current. An idle leaf's does not change, so it writes nothing. Only {@code scheduler} may call it. */
public final class LeafReporter {
    /** Totals since the leaf's start. {@code cpuNanos} is that of all serving threads. */
    public record Counters(long frameCount, long scoringNanos, long queueNanos, long cpuNanos) {}

    private final Scheduler scheduler;
    private final LeafPlacement placement;
    private final Supplier<Counters> counterSource;
    private final Consumer<LeafReport> sink;
    private volatile LeafReport report;
    private Counters startCounters;
    private long startNanos;

    /** Passes {@code initial} to {@code sink}, and then each change. */
    public LeafReporter(
            LeafReport initial,
            Scheduler scheduler,
            LeafPlacement placement,
            Supplier<Counters> counterSource,
            Consumer<LeafReport> sink) {
        this.scheduler = scheduler;
        this.placement = placement;
        this.counterSource = counterSource;
        this.sink = sink;
        report = initial;
        startCounters = counterSource.get();
        startNanos = scheduler.getNanoTime();
        sink.accept(initial);
        scheduler.execute(() -> scheduler.schedule(LeafLoad.INTERVAL.toNanos(), this::finishInterval));
    }

    /** Thread-safe. */
    double getUtilization() {
        LeafLoad load = report.load();
        return load == null ? 0 : load.utilization();
    }

    /** Call after each change of the placement. */
    public void updateStatus() {
        ModelManager manager = placement.findManager();
        String partition =
                manager == null ? report.partition() : manager.getIdentity().partition();
        boolean hasMoved = !Objects.equals(partition, report.partition());
        if (hasMoved) {
            startCounters = counterSource.get();
            startNanos = scheduler.getNanoTime();
        }
        publishReport(report.withStatus(partition, placement.getState(), hasMoved ? null : report.load()));
    }

    private void finishInterval() {
        scheduler.schedule(LeafLoad.INTERVAL.toNanos(), this::finishInterval);
        Counters counters = counterSource.get();
        long nowNanos = scheduler.getNanoTime();
        double elapsedNanos = (double) Math.max(1, nowNanos - startNanos);
        long frameCount = counters.frameCount - startCounters.frameCount;
        LeafLoad load = frameCount == 0
                ? null
                : new LeafLoad(
                        frameCount * 1e9 / elapsedNanos,
                        Math.clamp(
                                (counters.cpuNanos - startCounters.cpuNanos) / elapsedNanos / report.threadCount(),
                                0,
                                1),
                        (counters.scoringNanos - startCounters.scoringNanos) / 1e9 / frameCount,
                        (counters.queueNanos - startCounters.queueNanos) / 1e9 / frameCount);
        startCounters = counters;
        startNanos = nowNanos;
        publishReport(report.withStatus(report.partition(), report.state(), load));
    }

    private void publishReport(LeafReport latest) {
        if (!latest.equals(report)) {
            report = latest;
            sink.accept(latest);
        }
    }
}
