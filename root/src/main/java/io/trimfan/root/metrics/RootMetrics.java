package io.trimfan.root.metrics;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.trimfan.node.VersionMeters;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.RootStatus.Traffic;
import io.trimfan.root.scoring.RootStatus.VersionStatus;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.transport.Message.RejectionReason;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;

/** A root's meters. None is tagged by leaf or partition, so their number does not grow with the cluster. Thread-safe. */
public final class RootMetrics {
    /** From 25 microseconds to 0.8 seconds, two buckets per doubling. */
    private static final Duration[] STAGE_BUCKETS = DoubleStream.iterate(
                    25e3, nanos -> nanos < 1e9, nanos -> nanos * Math.sqrt(2))
            .mapToObj(nanos -> Duration.ofNanos(1000 * Math.round(nanos / 1000)))
            .toArray(Duration[]::new);

    private final VersionMeters<VersionMetrics> versions;
    private final Map<Stage, Timer> stageTimers;
    private final Map<MissingPartition.Reason, Counter> missingPartitions;
    private final Map<RejectionReason, Counter> rejections;
    private final Counter signatureMismatches;
    private final Counter batches;
    private final Counter requests;
    private final Counter completeResponses;
    private final Counter lateResponses;
    private final Counter refusedRequests;
    private final Counter unionBytes;
    private final Counter replies;
    private final Counter residentReplies;
    private final Counter residentRows;
    private final Counter valueRestarts;
    private final Counter ejections;
    private final Counter replacements;
    private final Counter protocolErrors;
    /** An entry lasts as long as a connection refers to it. */
    private final Map<String, LeafObservation> leaves =
            new MapMaker().weakValues().makeMap();

    private final LongAdder totalSentBytes = new LongAdder();
    private final LongAdder totalRequiredBytes = new LongAdder();
    private final RecentSamples recentLatencyMillis = new RecentSamples();

    public RootMetrics(MeterRegistry registry) {
        versions = new VersionMeters<>(registry, tags -> new VersionMetrics(registry, tags));
        stageTimers = Maps.toMap(
                EnumSet.allOf(Stage.class),
                stage -> Timer.builder("trimfan.root.stage")
                        .tag("stage", stage.name().toLowerCase(Locale.ROOT))
                        .serviceLevelObjectives(STAGE_BUCKETS)
                        .register(registry));
        missingPartitions = createCounters(
                registry, "trimfan.root.missing.partitions", Tags.empty(), MissingPartition.Reason.class);
        rejections = createCounters(registry, "trimfan.root.rejections", Tags.empty(), RejectionReason.class);

        batches = registry.counter("trimfan.root.batches");
        signatureMismatches = registry.counter("trimfan.root.rejections", "reason", "SIGNATURE_MISMATCH");
        requests = registry.counter("trimfan.root.responses");
        completeResponses = registry.counter("trimfan.root.complete.responses");
        lateResponses = registry.counter("trimfan.root.late.responses");
        refusedRequests = registry.counter("trimfan.root.refused.requests");
        unionBytes = registry.counter("trimfan.root.union.bytes");
        replies = registry.counter("trimfan.root.replies");
        residentReplies = registry.counter("trimfan.root.resident.replies");
        residentRows = registry.counter("trimfan.root.index.hits");
        valueRestarts = registry.counter("trimfan.root.value.restarts");
        ejections = registry.counter("trimfan.root.ejections");
        replacements = registry.counter("trimfan.root.replica.replacements");
        protocolErrors = registry.counter("trimfan.root.protocol.errors");
    }

    static <R extends Enum<R>> Map<R, Counter> createCounters(
            MeterRegistry registry, String name, Tags tags, Class<R> reasonType) {
        return Maps.toMap(
                EnumSet.allOf(reasonType), reason -> registry.counter(name, tags.and("reason", reason.name())));
    }

    public VersionMetrics getVersionMetrics(String model, String version) {
        return versions.getMeters(model, version);
    }

    /** See {@link VersionMeters#removeRetiredVersions}. */
    public void removeRetiredVersions(Predicate<VersionMeters.Key> isSelected, long nowNanos) {
        versions.removeRetiredVersions(isSelected, nowNanos);
    }

    /** A connection must keep the result. */
    public LeafObservation getLeafObservation(String leafId) {
        return leaves.computeIfAbsent(leafId, _ -> new LeafObservation());
    }

    public void recordBatch() {
        batches.increment();
    }

    public void recordStage(Stage stage, long nanos) {
        requireNonNull(stageTimers.get(stage)).record(nanos, NANOSECONDS);
    }

    public void recordResponse(ScoreResult result, long latencyNanos, boolean late) {
        requests.increment();
        if (late) {
            lateResponses.increment();
        } else if (result.isComplete()) {
            completeResponses.increment();
        }
        for (MissingPartition missing : result.missingPartitions()) {
            requireNonNull(missingPartitions.get(missing.reason())).increment();
        }
        recordStage(Stage.TOTAL, latencyNanos);
        recentLatencyMillis.addSample(latencyNanos / 1e6f);
    }

    /** Adds one request's bytes to the totals, which outlast the meters of old versions. */
    public void recordBytes(long sentByteCount, long requiredByteCount, long unionByteCount) {
        totalSentBytes.add(sentByteCount);
        totalRequiredBytes.add(requiredByteCount);
        unionBytes.increment((double) unionByteCount);
    }

    /** {@code resident} is whether the frame named rows in the leaf's tables. */
    public void recordReply(boolean resident) {
        replies.increment();
        if (resident) {
            residentReplies.increment();
        }
    }

    /** Counts candidates that a request takes from the index, and so does not look up in the cache. */
    public void recordIndexHits(int rowCount) {
        residentRows.increment(rowCount);
    }

    /** Counts a request that starts again because a leaf needs the values of resident rows. */
    public void recordValueRestart() {
        valueRestarts.increment();
    }

    public void recordRefusal() {
        refusedRequests.increment();
    }

    public void recordRejection(RejectionReason reason) {
        requireNonNull(rejections.get(reason)).increment();
    }

    public void recordSignatureMismatch() {
        signatureMismatches.increment();
    }

    public void recordReplacement() {
        replacements.increment();
    }

    public void recordEjection() {
        ejections.increment();
    }

    public void recordProtocolError() {
        protocolErrors.increment();
    }

    public Traffic getTraffic() {
        return new Traffic(
                (long) requests.count(),
                (long) completeResponses.count(),
                (long) refusedRequests.count(),
                recentLatencyMillis.computeQuantiles(),
                totalSentBytes.sum(),
                totalRequiredBytes.sum(),
                (long) unionBytes.count());
    }

    public List<VersionStatus> getVersionStatuses() {
        return versions.getAllMeters().entrySet().stream()
                .map(entry -> entry.getValue().toStatus(entry.getKey()))
                .sorted(Comparator.comparing(VersionStatus::model).thenComparing(VersionStatus::version))
                .toList();
    }
}
