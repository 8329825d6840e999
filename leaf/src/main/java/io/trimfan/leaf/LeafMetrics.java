package io.trimfan.leaf;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter.MeterProvider;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.node.VersionMeters;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Ping;
import io.trimfan.transport.Message.RejectionReason;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/** A leaf's counters. */
public final class LeafMetrics {
    private static final Duration[] DELAY_BUCKETS = LongStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final Timer delay;
    private final Counter receivedBytes;
    private final Counter heartbeatBytes;
    private final Counter requiredBytes;
    private final Counter signatureMismatches;
    private final Counter protocolErrors;
    private final Map<RejectionReason, Counter> rejections = new EnumMap<>(RejectionReason.class);
    private final VersionMeters<VersionCounters> versionCounters;

    private final LongAdder frameCount = new LongAdder();
    private final LongAdder scoringNanos = new LongAdder();
    private final LongAdder queueNanos = new LongAdder();

    private record VersionCounters(
            Counter requests,
            Counter candidates,
            Counter seconds,
            MeterProvider<Counter> sampledStrings,
            MeterProvider<Counter> unseenStrings) {}

    public LeafMetrics(MeterRegistry registry) {
        delay = Timer.builder("trimfan.leaf.delay")
                .serviceLevelObjectives(DELAY_BUCKETS)
                .register(registry);
        FunctionCounter.builder("trimfan.leaf.queue.seconds", queueNanos, nanos -> nanos.sum() / 1e9)
                .register(registry);
        receivedBytes = registry.counter("trimfan.leaf.received.bytes");
        heartbeatBytes = registry.counter("trimfan.leaf.heartbeat.bytes");
        requiredBytes = registry.counter("trimfan.leaf.required.bytes");
        protocolErrors = registry.counter("trimfan.leaf.protocol.errors");
        signatureMismatches = registry.counter("trimfan.leaf.rejections", "reason", "SIGNATURE_MISMATCH");
        for (RejectionReason reason : RejectionReason.values()) {
            rejections.put(reason, registry.counter("trimfan.leaf.rejections", "reason", reason.name()));
        }
        versionCounters = new VersionMeters<>(
                registry,
                tags -> new VersionCounters(
                        registry.counter("trimfan.leaf.scored.requests", tags),
                        registry.counter("trimfan.leaf.scored.candidates", tags),
                        registry.counter("trimfan.leaf.scoring.seconds", tags),
                        Counter.builder("trimfan.leaf.sampled.strings")
                                .tags(tags)
                                .withRegistry(registry),
                        Counter.builder("trimfan.leaf.unseen.strings")
                                .tags(tags)
                                .withRegistry(registry)));
    }

    void recordFrame(Message message, int frameLength) {
        // These recur at a bounded rate, whatever the traffic.
        boolean isHeartbeat = message instanceof Ping || message instanceof Message.CatalogRequest;
        (isHeartbeat ? heartbeatBytes : receivedBytes).increment(frameLength);
    }

    /** Records how long a frame or heartbeat waited before a thread read it. A leaf that the roots avoid still gets heartbeats. */
    void recordDelay(long nanos) {
        delay.record(nanos, TimeUnit.NANOSECONDS);
    }

    /** See {@link VersionMeters#removeRetiredVersions}. */
    void removeRetiredVersions(ServingState state, long nowNanos) {
        LoadedModel model = state.activeModel();
        versionCounters.removeRetiredVersions(
                key -> model != null
                        && model.getName().model().equals(key.model())
                        && state.loadedVersions().contains(key.version()),
                nowNanos);
    }

    void recordRequiredBytes(int byteCount) {
        requiredBytes.increment(byteCount);
    }

    void recordScores(ModelVersion name, int rowCount, long elapsedNanos) {
        VersionCounters counters = versionCounters.getMeters(name.model(), name.version());
        counters.requests.increment();
        counters.candidates.increment(rowCount);
        counters.seconds.increment(elapsedNanos / 1e9);
        frameCount.increment();
        scoringNanos.add(elapsedNanos);
    }

    /** Returns the number of frames that any version has scored. */
    public long getFrameCount() {
        return frameCount.sum();
    }

    /** Records how long a frame waited for a busy thread. */
    void recordQueueTime(long nanos) {
        queueNanos.add(nanos);
    }

    public long getQueueNanos() {
        return queueNanos.sum();
    }

    long getScoringNanos() {
        return scoringNanos.sum();
    }

    void recordStrings(ModelVersion name, String featureName, int stringCount, int unseenCount) {
        VersionCounters counters = versionCounters.getMeters(name.model(), name.version());
        counters.sampledStrings.withTag("feature", featureName).increment(stringCount);
        counters.unseenStrings.withTag("feature", featureName).increment(unseenCount);
    }

    void recordRejection(RejectionReason reason) {
        requireNonNull(rejections.get(reason)).increment();
    }

    void recordSignatureMismatch() {
        signatureMismatches.increment();
    }

    void recordProtocolError() {
        protocolErrors.increment();
    }
}
