package io.trimfan.root.status;

import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.status.Problem.Severity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Everything that the status page shows.
 *
 * @param problems worst first
 */
public record Overview(RootStatus status, RecentTraffic recent, List<Rollout> rollouts, List<Problem> problems) {
    public static Overview of(RootStatus status, RecentTraffic recent, List<CanaryReport> reports) {
        List<Problem> problems = new ArrayList<>();
        if (!status.ready()) {
            problems.add(new Problem(Severity.LOSS, "This root is not ready, and refuses every scoring call."));
        }
        problems.addAll(LeafProblems.findProblems(status));
        problems.addAll(TrafficProblems.findProblems(recent));
        List<Rollout> rollouts = new ArrayList<>();
        for (Deployment deployment : status.deployments()) {
            if (deployment.canary() != null) {
                rollouts.add(Rollout.of(status, deployment, deployment.canary(), reports));
                problems.addAll(rollouts.getLast().findProblems());
            }
        }
        if (!status.registryConnected()) {
            problems.add(new Problem(
                    Severity.WARNING,
                    "This root has lost the registry. It keeps scoring, but finds no new leaves until it reconnects."));
        }
        problems.sort(Comparator.comparing(Problem::severity));
        return new Overview(status, recent, rollouts, problems);
    }
}
