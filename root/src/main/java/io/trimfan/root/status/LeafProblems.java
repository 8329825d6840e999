package io.trimfan.root.status;

import static io.trimfan.root.status.Problem.MAX_SEPARATE_COUNT;
import static io.trimfan.root.status.Problem.joinNames;
import static java.util.Comparator.comparing;
import static java.util.Comparator.nullsLast;
import static java.util.Comparator.reverseOrder;

import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.root.status.ClusterReport.Departure;
import io.trimfan.root.status.LeafSummary.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Describes the leaves and partitions that fail at this moment, whether or not a client has asked for them. */
final class LeafProblems {
    /** The threshold of TrimfanPartitionNearCapacity. */
    private static final double MAX_UTILIZATION = 0.8;

    private final List<PartitionSummary> partitions;
    private final List<Problem> problems = new ArrayList<>();

    private LeafProblems(List<PartitionSummary> partitions) {
        this.partitions = partitions.stream()
                .filter(partition -> partition.model() != null)
                .toList();
    }

    static List<Problem> findProblems(
            List<PartitionSummary> partitions, List<ZoneSummary> zones, List<Departure> departures) {
        LeafProblems finder = new LeafProblems(partitions);
        finder.addUnavailablePartitions();
        finder.addFailedZones(zones);
        finder.addFailedLeaves();
        finder.addSlowLeaves();
        finder.addBusyPartitions();
        finder.addLoadFailures();
        finder.addDepartures(departures);
        return finder.problems;
    }

    /** An ejected leaf is slow, but still gets the requests that no other leaf can take. */
    static boolean isAnswering(ReplicaStatus replica) {
        return replica.health() == Health.SERVING || replica.health() == Health.EJECTED;
    }

    private void addUnavailablePartitions() {
        List<PartitionSummary> unavailable = selectPartitions(partition -> !isAvailable(partition));
        if (unavailable.size() > MAX_SEPARATE_COUNT) {
            problems.add(Problem.ofLoss(
                    "%d partitions cannot score, because none of their leaves answers: %s. Responses list them as missing.",
                    unavailable.size(), joinPartitionNames(unavailable)));
            return;
        }
        for (PartitionSummary partition : unavailable) {
            problems.add(Problem.ofLoss(
                    "Partition %s cannot score: %s. Responses list it as missing. %s",
                    partition.partition(),
                    partition.leaves().isEmpty()
                            ? "its leaves have stopped, or none was started"
                            : describeFailures(partition, _ -> true),
                    describeLoss(partition)));
        }
    }

    private void addFailedZones(List<ZoneSummary> zones) {
        for (ZoneSummary zone : zones) {
            if (zone.failedCount() > 1 && 2 * zone.failedCount() > zone.leafCount()) {
                problems.add(Problem.ofWarning(
                        "In zone %s, %d of %d leaves have failed.", zone.zone(), zone.failedCount(), zone.leafCount()));
            }
        }
    }

    private void addFailedLeaves() {
        Predicate<LeafSummary> isFailed = leaf -> leaf.state().isFailed();
        List<PartitionSummary> degraded = selectPartitions(partition ->
                isAvailable(partition) && partition.leaves().stream().anyMatch(isFailed));
        if (degraded.size() > MAX_SEPARATE_COUNT) {
            List<String> leafIds = streamLeaves(degraded)
                    .filter(isFailed)
                    .map(LeafSummary::leafId)
                    .toList();
            problems.add(Problem.ofWarning(
                    "%d leaves of %d partitions are down, silent or not serving: %s. Requests go to the other leaves.",
                    leafIds.size(), degraded.size(), joinNames(leafIds)));
            return;
        }
        for (PartitionSummary partition : degraded) {
            problems.add(Problem.ofWarning(
                    "In partition %s, %s. Requests go to the partition's other leaves.",
                    partition.partition(), describeFailures(partition, isFailed)));
        }
    }

    private void addSlowLeaves() {
        List<PartitionSummary> slowPartitions =
                selectPartitions(partition -> partition.state() == PartitionSummary.State.SLOW);
        if (!slowPartitions.isEmpty()) {
            problems.add(Problem.ofWarning(
                    "Requests wait for %s %s, whose leaves are all slow.%s",
                    slowPartitions.size() == 1 ? "partition" : "partitions",
                    joinPartitionNames(slowPartitions),
                    2 * slowPartitions.size() > partitions.size()
                            ? " The cause may be this root or its network."
                            : ""));
        }
        List<String> slowLeaves = streamLeaves(partitions)
                .filter(leaf -> leaf.state() == State.SLOW)
                .sorted(comparing(LeafSummary::delayMs, nullsLast(reverseOrder())))
                .map(leaf -> String.format(Locale.ROOT, "%s (%,.0f ms)", leaf.leafId(), leaf.delayMs()))
                .toList();
        if (!slowLeaves.isEmpty()) {
            problems.add(Problem.ofWarning("These leaves keep answering late: %s.", joinNames(slowLeaves)));
        }
    }

    private void addBusyPartitions() {
        List<PartitionSummary> saturated = selectPartitions(PartitionSummary::saturated);
        if (!saturated.isEmpty()) {
            problems.add(Problem.ofWarning(
                    "These partitions are saturated, so frames queue at their leaves: %s.",
                    joinPartitionNames(saturated)));
        }
        List<PartitionSummary> busy = selectPartitions(partition ->
                !partition.saturated() && partition.utilization() != null && partition.utilization() > MAX_UTILIZATION);
        if (!busy.isEmpty()) {
            problems.add(Problem.ofWarning(
                    "These partitions use over %.0f%% of their capacity, and need more leaves: %s.",
                    100 * MAX_UTILIZATION, joinPartitionNames(busy)));
        }
    }

    private void addLoadFailures() {
        List<LeafSummary> failed = streamLeaves(partitions)
                .filter(leaf -> leaf.state() == State.LOAD_FAILED)
                .toList();
        if (!failed.isEmpty()) {
            problems.add(Problem.ofWarning(
                    "These leaves cannot load a version or its rows: %s. Leaf %s reports: %s",
                    joinNames(failed.stream().map(LeafSummary::leafId).toList()),
                    failed.getFirst().leafId(),
                    failed.getFirst().note()));
        }
    }

    private void addDepartures(List<Departure> departures) {
        List<String> descriptions = new ArrayList<>();
        for (PartitionSummary partition : selectPartitions(LeafProblems::isAvailable)) {
            departures.stream()
                    .filter(departure -> departure.partition().equals(partition.partition()))
                    .forEach(departure -> descriptions.add("%s (partition %s has %d left)"
                            .formatted(
                                    departure.leafId(),
                                    partition.partition(),
                                    partition.leaves().size())));
        }
        if (!descriptions.isEmpty()) {
            problems.add(Problem.ofWarning(
                    "These leaves have left the cluster, and none has replaced them: %s.", joinNames(descriptions)));
        }
    }

    private String describeLoss(PartitionSummary lost) {
        List<PartitionSummary> others = selectPartitions(
                partition -> isAvailable(partition) && Objects.equals(partition.model(), lost.model()));
        return others.isEmpty()
                ? "Clients get no scores from model %s, and no ranking that requires it.".formatted(lost.model())
                : "Clients get the scores of model %s only from %s."
                        .formatted(lost.model(), joinPartitionNames(others));
    }

    private static String describeFailures(PartitionSummary partition, Predicate<LeafSummary> filter) {
        return joinNames(partition.leaves().stream()
                .filter(filter)
                .map(leaf -> "leaf %s %s".formatted(leaf.leafId(), describeFailure(leaf.state())))
                .toList());
    }

    private static String describeFailure(State state) {
        return switch (state) {
            case UNRESPONSIVE -> "does not answer";
            case NOT_SERVING -> "is loading or draining";
            case LOAD_FAILED -> "cannot load its version";
            default -> "is down";
        };
    }

    private List<PartitionSummary> selectPartitions(Predicate<PartitionSummary> filter) {
        return partitions.stream().filter(filter).toList();
    }

    private static boolean isAvailable(PartitionSummary partition) {
        return partition.state() != PartitionSummary.State.UNAVAILABLE;
    }

    private static Stream<LeafSummary> streamLeaves(List<PartitionSummary> partitions) {
        return partitions.stream().flatMap(partition -> partition.leaves().stream());
    }

    private static String joinPartitionNames(List<PartitionSummary> partitions) {
        return joinNames(partitions.stream().map(PartitionSummary::partition).toList());
    }
}
