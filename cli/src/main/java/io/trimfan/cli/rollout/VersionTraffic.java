package io.trimfan.cli.rollout;

import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Quantiles;
import io.trimfan.root.scoring.RootStatus.VersionStatus;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * One version's traffic, summed over roots. Quantiles cannot be merged exactly: latency is that of the slowest root, and
 * each score quantile is the mean of the roots', weighted by traffic.
 *
 * @param requestCount the number of partition results
 */
record VersionTraffic(String version, long requestCount, double p99Ms, double unscoredFraction, Quantiles scores) {
    static VersionTraffic of(ModelVersion version, List<RootStatus> roots) {
        List<VersionStatus> statuses = roots.stream()
                .flatMap(root -> root.versions().stream())
                .filter(status -> version.equals(new ModelVersion(status.model(), status.version())))
                .toList();
        long candidateCount =
                statuses.stream().mapToLong(VersionStatus::candidateCount).sum();
        return new VersionTraffic(
                version.version(),
                countRequests(statuses),
                statuses.stream()
                        .mapToDouble(status -> status.latencyMs().p99())
                        .max()
                        .orElse(0),
                statuses.stream().mapToDouble(VersionStatus::unscoredCount).sum() / Math.max(1, candidateCount),
                new Quantiles(
                        averageScores(statuses, Quantiles::p01),
                        averageScores(statuses, Quantiles::p10),
                        averageScores(statuses, Quantiles::p50),
                        averageScores(statuses, Quantiles::p90),
                        averageScores(statuses, Quantiles::p99)));
    }

    private static long countRequests(List<VersionStatus> statuses) {
        return statuses.stream().mapToLong(VersionStatus::requestCount).sum();
    }

    private static double averageScores(List<VersionStatus> statuses, ToDoubleFunction<Quantiles> quantile) {
        double weightedSum = statuses.stream()
                .mapToDouble(status -> quantile.applyAsDouble(status.scores()) * status.requestCount())
                .sum();
        return weightedSum / Math.max(1, countRequests(statuses));
    }
}
