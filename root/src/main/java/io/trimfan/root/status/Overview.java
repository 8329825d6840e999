package io.trimfan.root.status;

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
public record Overview(RootStatus status, RecentTraffic recent, List<Problem> problems) {
    public static Overview of(RootStatus status, RecentTraffic recent) {
        List<Problem> problems = new ArrayList<>();
        if (!status.ready()) {
            problems.add(new Problem(Severity.LOSS, "This root is not ready, and refuses every scoring call."));
        }
        problems.addAll(LeafProblems.findProblems(status));
        problems.addAll(TrafficProblems.findProblems(recent));
        if (!status.registryConnected()) {
            problems.add(new Problem(
                    Severity.WARNING,
                    "This root has lost the registry. It keeps scoring, but finds no new leaves until it reconnects."));
        }
        problems.sort(Comparator.comparing(Problem::severity));
        return new Overview(status, recent, problems);
    }
}
