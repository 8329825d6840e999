package io.trimfan.root.status;

import static java.util.stream.Collectors.joining;

import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.PartitionStatus;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.root.status.Problem.Severity;
import java.util.ArrayList;
import java.util.List;

/** Describes the partitions whose leaves fail at this moment, whether or not a client has asked for them. */
final class LeafProblems {
    private LeafProblems() {}

    static List<Problem> findProblems(RootStatus status) {
        List<Problem> problems = new ArrayList<>();
        for (PartitionStatus partition : status.partitions()) {
            if (partition.model() == null) {
                continue;
            }
            String failures = partition.replicas().stream()
                    .filter(replica -> !isAnswering(replica) && replica.health() != Health.STANDBY)
                    .map(LeafProblems::describeFailure)
                    .collect(joining(", "));
            if (!isAnswering(partition)) {
                String cause =
                        partition.replicas().isEmpty() ? "its leaves have stopped, or none was started" : failures;
                problems.add(new Problem(
                        Severity.LOSS,
                        "Partition %s cannot score: %s. Responses list it as missing. %s"
                                .formatted(partition.partition(), cause, describeLoss(status, partition.model()))));
            } else if (!failures.isEmpty()) {
                problems.add(new Problem(
                        Severity.WARNING,
                        "In partition %s, %s. Requests go to the partition's other leaves."
                                .formatted(partition.partition(), failures)));
            }
        }
        return problems;
    }

    /** An ejected leaf is slow, but still gets the requests that no other leaf can take. */
    static boolean isAnswering(ReplicaStatus replica) {
        return replica.health() == Health.SERVING || replica.health() == Health.EJECTED;
    }

    private static boolean isAnswering(PartitionStatus partition) {
        return partition.replicas().stream().anyMatch(LeafProblems::isAnswering);
    }

    private static String describeFailure(ReplicaStatus replica) {
        String state = switch (replica.health()) {
            case UNRESPONSIVE -> "does not answer";
            case NOT_SERVING -> "is loading or draining";
            default -> "is down";
        };
        return "leaf %s %s".formatted(replica.leafId(), state);
    }

    private static String describeLoss(RootStatus status, String model) {
        String others = status.partitions().stream()
                .filter(partition -> model.equals(partition.model()) && isAnswering(partition))
                .map(PartitionStatus::partition)
                .collect(joining(", "));
        return others.isEmpty()
                ? "Clients get no scores from model %s, and no ranking that requires it.".formatted(model)
                : "Clients get the scores of model %s only from %s.".formatted(model, others);
    }
}
