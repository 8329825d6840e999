package io.trimfan.root.status;

import io.trimfan.core.canary.Analysis;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.canary.Verdict;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.root.status.Problem.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A running canary, as one root sees it.
 *
 * @param leafIds the leaves that answer this root and run the canary
 * @param usedLeafCount the model's leaves that this root uses
 * @param isOnUnusedLeaves whether a leaf outside this root's subset should run the canary
 * @param features null unless the root's leaves have announced both versions
 * @param analysis of this root's traffic since the canary began
 */
public record Rollout(
        String model,
        String stableVersion,
        Canary canary,
        List<String> leafIds,
        long usedLeafCount,
        boolean isOnUnusedLeaves,
        @Nullable FeatureChanges features,
        Analysis analysis) {
    public record FeatureChanges(List<String> added, List<String> removed) {}

    static Rollout of(RootStatus status, Deployment deployment, Canary canary, List<CanaryReport> reports) {
        String model = deployment.model();
        List<ReplicaStatus> replicas = status.partitions().stream()
                .filter(partition -> model.equals(partition.model()))
                .flatMap(partition -> partition.replicas().stream())
                .toList();
        List<String> leafIds = replicas.stream()
                .filter(replica -> LeafProblems.isAnswering(replica) && model.equals(replica.model()))
                .filter(replica -> canary.selectsUsers()
                        ? replica.signatureByVersion().containsKey(canary.version())
                        : canary.version().equals(replica.version()))
                .map(ReplicaStatus::leafId)
                .toList();
        Signature before = findSignature(replicas, model, deployment.stableVersion());
        Signature after = findSignature(replicas, model, canary.version());
        boolean isOnUnusedLeaves = replicas.stream()
                .anyMatch(replica -> replica.health() == Health.STANDBY && canary.isHeldByLeaf(replica.leafId()));
        Analysis analysis = Analysis.of(CanaryReport.merge(model, canary, reports), deployment.thresholds());
        return new Rollout(
                model,
                deployment.stableVersion(),
                canary,
                leafIds,
                replicas.stream()
                        .filter(replica -> replica.health() != Health.STANDBY)
                        .count(),
                isOnUnusedLeaves,
                before == null || after == null
                        ? null
                        : new FeatureChanges(after.listNamesNotIn(before), before.listNamesNotIn(after)),
                leafIds.isEmpty() && !isOnUnusedLeaves
                        ? analysis.addObjection("no leaf that answers runs the canary")
                        : analysis);
    }

    List<Problem> findProblems() {
        List<Problem> problems = new ArrayList<>();
        String subject = "The canary of model %s, version %s,".formatted(model, canary.version());
        if (leafIds.isEmpty() && !isOnUnusedLeaves) {
            problems.add(
                    new Problem(Severity.WARNING, subject + " runs on no leaf that answers, so it gets no traffic."));
        }
        if (analysis.verdict() == Verdict.FAIL) {
            problems.add(new Problem(Severity.WARNING, subject + " fails its checks on this root's traffic."));
        }
        return problems;
    }

    private static @Nullable Signature findSignature(List<ReplicaStatus> replicas, String model, String version) {
        return replicas.stream()
                .filter(replica -> model.equals(replica.model()))
                .map(replica -> replica.signatureByVersion().get(version))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }
}
