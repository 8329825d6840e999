package io.trimfan.root.status;

import io.trimfan.core.canary.Analysis;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.canary.Verdict;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.root.status.Problem.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A running canary, as one root sees it.
 *
 * @param leafIds the leaves that run the canary: of this root's subset those that answer, and of the others those that report it
 * @param usedLeafCount the model's leaves that this root uses
 * @param leafCount all of the model's leaves
 * @param isOnUnusedLeaves whether a leaf outside this root's subset should run the canary
 * @param isUnserved whether no leaf runs it, as far as the root and the registry can tell
 * @param features null unless the root's leaves have announced both versions
 * @param analysis of this root's traffic since the canary began
 */
public record Rollout(
        String model,
        String stableVersion,
        Canary canary,
        List<String> leafIds,
        long usedLeafCount,
        int leafCount,
        boolean isOnUnusedLeaves,
        boolean isUnserved,
        @Nullable FeatureChanges features,
        Analysis analysis) {
    public record FeatureChanges(List<String> added, List<String> removed) {}

    static Rollout of(
            RootStatus status,
            Deployment deployment,
            Canary canary,
            List<CanaryReport> reports,
            Map<String, RegisteredLeaf> registeredLeaves) {
        String model = deployment.model();
        List<ReplicaStatus> replicas = status.partitions().stream()
                .filter(partition -> model.equals(partition.model()))
                .flatMap(partition -> partition.replicas().stream())
                .toList();
        List<String> leafIds = replicas.stream()
                .filter(replica -> {
                    RegisteredLeaf registered = registeredLeaves.get(replica.leafId());
                    return replica.health() == Health.STANDBY
                            ? registered != null
                                    && canary.isHeldByLeaf(replica.leafId())
                                    && registered.hasConverged(deployment)
                            : isAnsweringWithCanary(replica, model, canary);
                })
                .map(ReplicaStatus::leafId)
                .toList();
        Signature before = findSignature(replicas, model, deployment.stableVersion());
        Signature after = findSignature(replicas, model, canary.version());
        List<String> unusedLeafIds = replicas.stream()
                .filter(replica -> replica.health() == Health.STANDBY)
                .map(ReplicaStatus::leafId)
                .toList();
        List<String> unusedCanaryLeafIds =
                unusedLeafIds.stream().filter(canary::isHeldByLeaf).toList();
        boolean isUnserved = leafIds.isEmpty() && registeredLeaves.keySet().containsAll(unusedCanaryLeafIds);
        Analysis analysis = Analysis.of(CanaryReport.merge(model, canary, reports), deployment.thresholds());
        return new Rollout(
                model,
                deployment.stableVersion(),
                canary,
                leafIds,
                replicas.size() - unusedLeafIds.size(),
                replicas.size(),
                !unusedCanaryLeafIds.isEmpty(),
                isUnserved,
                before == null || after == null
                        ? null
                        : new FeatureChanges(after.listNamesNotIn(before), before.listNamesNotIn(after)),
                isUnserved ? analysis.addObjection("no leaf that answers runs the canary") : analysis);
    }

    List<Problem> findProblems() {
        List<Problem> problems = new ArrayList<>();
        String subject = "The canary of model %s, version %s,".formatted(model, canary.version());
        if (isUnserved) {
            problems.add(
                    new Problem(Severity.WARNING, subject + " runs on no leaf that answers, so it gets no traffic."));
        }
        if (analysis.verdict() == Verdict.FAIL) {
            problems.add(new Problem(Severity.WARNING, subject + " fails its checks on this root's traffic."));
        }
        return problems;
    }

    private static boolean isAnsweringWithCanary(ReplicaStatus replica, String model, Canary canary) {
        return LeafProblems.isAnswering(replica)
                && model.equals(replica.model())
                && (canary.selectsUsers()
                        ? replica.signatureByVersion().containsKey(canary.version())
                        : canary.version().equals(replica.version()));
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
