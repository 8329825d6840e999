package io.trimfan.root.metrics;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.node.VersionMeters;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.RootStatus.VersionStatus;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.LongStream;

/** The traffic of one model version, from which a canary is compared with the stable version. Thread-safe. */
public final class VersionMetrics {
    private static final Duration[] LATENCY_BUCKETS = LongStream.of(1, 2, 3, 5, 10, 20, 30, 50, 100, 200)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final Counter sentBytes;
    private final Counter requiredBytes;
    private final Counter candidates;
    private final Counter resends;
    private final Counter hedges;
    private final Counter failovers;
    private final Timer latency;
    private final Counter failures;
    private final ScoreHistogram scoreHistogram;
    private final Function<String, ScoreHistogram> outputHistogramFactory;
    private final Map<String, ScoreHistogram> histogramByOutput = new ConcurrentHashMap<>();
    private final Map<UnscoredReason, Counter> unscoredCandidates;
    private final RecentSamples recentLatencyMillis = new RecentSamples();
    private final RecentSamples recentScores = new RecentSamples();

    VersionMetrics(MeterRegistry registry, Tags tags) {
        sentBytes = registry.counter("trimfan.root.sent.bytes", tags);
        requiredBytes = registry.counter("trimfan.root.required.bytes", tags);
        candidates = registry.counter("trimfan.root.candidates", tags);
        resends = registry.counter("trimfan.root.resends", tags);
        hedges = registry.counter("trimfan.root.hedges", tags);
        failovers = registry.counter("trimfan.root.failovers", tags);
        latency = Timer.builder("trimfan.root.leaf.latency")
                .tags(tags)
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .register(registry);
        failures = registry.counter("trimfan.root.failed.calls", tags);
        scoreHistogram = new ScoreHistogram(registry, "trimfan.root.sampled.scores", tags);
        outputHistogramFactory = output ->
                new ScoreHistogram(registry, "trimfan.root.sampled.output.scores", tags.and("output", output));
        unscoredCandidates =
                RootMetrics.createCounters(registry, "trimfan.root.unscored.candidates", tags, UnscoredReason.class);
    }

    public void recordSentBytes(int frameLength) {
        sentBytes.increment(frameLength);
    }

    public void recordRequiredBytes(int requiredByteCount) {
        requiredBytes.increment(requiredByteCount);
    }

    public void recordAttempt(AttemptKind kind) {
        switch (kind) {
            case FIRST -> {}
            case RESEND -> resends.increment();
            case HEDGE -> hedges.increment();
            case FAILOVER -> failovers.increment();
        }
    }

    /** Counts a call that was sent to this version and ended without a result. */
    public void recordFailure() {
        failures.increment();
    }

    public void recordResult(PartitionResult result, long latencyNanos) {
        float[] scores = result.scores();
        candidates.increment(scores.length);
        latency.record(latencyNanos, NANOSECONDS);
        recentLatencyMillis.addSample(latencyNanos / 1e6f);
        for (Unscored unscored : result.unscored()) {
            requireNonNull(unscoredCandidates.get(unscored.reason())).increment();
        }
        if (scores.length > 0) {
            recordScores(result, ThreadLocalRandom.current().nextInt(scores.length));
        }
    }

    private void recordScores(PartitionResult result, int index) {
        float score = result.scores()[index];
        if (Float.isNaN(score)) {
            return;
        }
        recentScores.addSample(score);
        if (result.outputs().isEmpty()) {
            scoreHistogram.recordScore(score);
        } else {
            result.outputs()
                    .forEach((output, scores) -> histogramByOutput
                            .computeIfAbsent(output, outputHistogramFactory)
                            .recordScore(scores[index]));
        }
    }

    VersionStatus toStatus(VersionMeters.Key key) {
        double unscoredCount =
                unscoredCandidates.values().stream().mapToDouble(Counter::count).sum();
        return new VersionStatus(
                key.model(),
                key.version(),
                latency.count(),
                (long) candidates.count(),
                (long) unscoredCount,
                recentLatencyMillis.computeQuantiles(),
                recentScores.computeQuantiles());
    }
}
