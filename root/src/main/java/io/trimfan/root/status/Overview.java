package io.trimfan.root.status;

import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.status.RegistryReport.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the status page shows.
 *
 * @param problems worst first
 * @param index null if this root reuses no rows
 * @param publisherIds by address
 * @param changes the last changes of deployments, latest first
 */
public record Overview(
        RootStatus status,
        RecentTraffic recent,
        List<Rollout> rollouts,
        List<Problem> problems,
        Bottlenecks bottlenecks,
        List<PartitionSummary> partitions,
        List<ZoneSummary> zones,
        List<ClusterReport.Shard> storeShards,
        ClusterReport.@Nullable Index index,
        Map<String, String> publisherIds,
        List<Change> changes) {
    private static final int MAX_CHANGE_COUNT = 10;

    /** Nobody need be watching when {@code rollout run} rolls back, so that stays a problem this long, or until the model's next change. */
    private static final Duration ROLLBACK_WARNING_PERIOD = Duration.ofHours(1);

    public static Overview of(
            RootStatus status, RecentTraffic recent, List<CanaryReport> reports, ClusterReport cluster, Instant now) {
        List<PartitionSummary> partitions = PartitionSummary.summarizePartitions(status, cluster);
        List<ZoneSummary> zones = ZoneSummary.summarizeZones(partitions);
        List<Change> changes = cluster.registry().changes();
        List<Problem> problems = new ArrayList<>();
        if (!status.ready()) {
            problems.add(Problem.ofLoss("This root is not ready, and refuses every scoring call."));
        }
        problems.addAll(SourceProblems.findProblems(cluster.shards(), cluster.index()));
        problems.addAll(LeafProblems.findProblems(partitions, zones, cluster.departures()));
        problems.addAll(TrafficProblems.findProblems(recent));
        List<Rollout> rollouts = new ArrayList<>();
        for (Deployment deployment : status.deployments()) {
            if (deployment.canary() != null) {
                rollouts.add(Rollout.of(
                        status,
                        deployment,
                        deployment.canary(),
                        reports,
                        cluster.registry().leaves()));
                problems.addAll(rollouts.getLast().findProblems());
            }
        }
        problems.addAll(findRollbackProblems(changes, now));
        if (!status.registryConnected()) {
            problems.add(Problem.ofWarning(
                    "This root has lost the registry. It keeps scoring, but finds no new leaves until it reconnects."));
        }
        problems.sort(Comparator.comparing(Problem::severity));
        return new Overview(
                status,
                recent,
                rollouts,
                problems,
                Bottlenecks.of(partitions, recent),
                partitions,
                zones,
                cluster.shards(),
                cluster.index(),
                cluster.registry().publisherIds(),
                changes.stream().limit(MAX_CHANGE_COUNT).toList());
    }

    private static List<Problem> findRollbackProblems(List<Change> changes, Instant now) {
        List<Problem> problems = new ArrayList<>();
        Set<String> models = new HashSet<>();
        for (Change change : changes) {
            String cause = change.entry().findAutomaticRollbackCause();
            Duration age = Duration.between(change.entry().time(), now);
            if (models.add(change.model()) && cause != null && age.compareTo(ROLLBACK_WARNING_PERIOD) < 0) {
                problems.add(Problem.ofWarning(
                        "The canary of model %s was rolled back automatically %d min ago: %s.",
                        change.model(), Math.max(0, age.toMinutes()), cause));
            }
        }
        return problems;
    }
}
