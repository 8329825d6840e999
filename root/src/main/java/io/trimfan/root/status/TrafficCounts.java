package io.trimfan.root.status;

import static java.util.Comparator.comparing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.canary.Histogram;
import io.trimfan.node.VersionMeters;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.status.RecentTraffic.FailedCalls;
import io.trimfan.root.status.RecentTraffic.MissingResults;
import io.trimfan.root.status.RecentTraffic.VersionTraffic;
import io.trimfan.root.trace.RequestTiming;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The outcomes of the client calls in one period. Periods can be added. */
final class TrafficCounts {
    private record Failure(String method, String code) {}

    private final Histogram latencyMicros = new Histogram();
    private final Multiset<Failure> failures = HashMultiset.create();
    private final Multiset<MissingPartition> missingPartitions = HashMultiset.create();
    private final Map<VersionMeters.Key, VersionCounts> versions = new HashMap<>();
    private final StageCounts stages = new StageCounts();
    private long completeCount;
    private long lateCount;
    private long missingScoreCount;

    void addResponse(ScoreResult result, long latencyNanos, boolean late) {
        latencyMicros.addValue(latencyNanos / 1e3f);
        if (late) {
            lateCount++;
        } else if (result.isComplete()) {
            completeCount++;
        }
        for (MissingPartition missing : result.missingPartitions()) {
            missingPartitions.add(missing);
            missingScoreCount += result.snapshot().getCandidateCount();
        }
        for (int index = 0; index < result.results().size(); index++) {
            PartitionResult partition = result.results().get(index);
            getVersionCounts(new VersionMeters.Key(partition.model(), partition.version()))
                    .addResult(
                            partition,
                            result.timeline().answerNanos().get(index)
                                    - result.timeline().fanOutNanos());
        }
    }

    void addStages(RequestTiming timing) {
        stages.addTiming(timing);
    }

    void addFailure(String method, String code) {
        failures.add(new Failure(method, code));
    }

    void addAll(TrafficCounts other) {
        latencyMicros.addCounts(other.latencyMicros, 1);
        stages.addAll(other.stages);
        failures.addAll(other.failures);
        missingPartitions.addAll(other.missingPartitions);
        other.versions.forEach((key, counts) -> getVersionCounts(key).addAll(counts));
        completeCount += other.completeCount;
        lateCount += other.lateCount;
        missingScoreCount += other.missingScoreCount;
    }

    RecentTraffic toTraffic(double seconds) {
        List<FailedCalls> failedCalls = failures.elementSet().stream()
                .map(failure -> new FailedCalls(failure.method(), failure.code(), failures.count(failure)))
                .sorted(comparing(FailedCalls::method).thenComparing(FailedCalls::code))
                .toList();
        List<VersionTraffic> versionTraffic = versions.entrySet().stream()
                .map(entry -> entry.getValue().toTraffic(entry.getKey()))
                .sorted(comparing(VersionTraffic::model).thenComparing(VersionTraffic::version))
                .toList();
        return new RecentTraffic(
                seconds,
                latencyMicros.getCount(),
                failedCalls.stream()
                        .filter(calls -> calls.method()
                                .equals(ScoringGrpc.getScoreMethod().getBareMethodName()))
                        .mapToLong(FailedCalls::count)
                        .sum(),
                completeCount,
                lateCount,
                missingScoreCount
                        + versionTraffic.stream()
                                .mapToLong(VersionTraffic::candidateCount)
                                .sum(),
                missingScoreCount
                        + versionTraffic.stream()
                                .mapToLong(VersionTraffic::unscoredCount)
                                .sum(),
                latencyMicros.getCount() == 0 ? null : RecentTraffic.Latency.ofMicros(latencyMicros),
                failedCalls,
                missingPartitions.elementSet().stream()
                        .map(missing -> new MissingResults(
                                missing.partition(), missing.reason().name(), missingPartitions.count(missing)))
                        .sorted(comparing(MissingResults::partition).thenComparing(MissingResults::reason))
                        .toList(),
                versionTraffic,
                stages.listStageTimes());
    }

    private VersionCounts getVersionCounts(VersionMeters.Key key) {
        return versions.computeIfAbsent(key, _ -> new VersionCounts());
    }
}
