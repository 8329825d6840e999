package io.trimfan.registry.admin;

import static java.util.stream.Collectors.joining;

import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import java.util.List;
import java.util.stream.Stream;

/** A deployment, beside what the leaves of its partitions report. */
public record Convergence(Deployment deployment, List<String> partitions, List<RegisteredLeaf> leaves) {
    public static final String UNSERVED_CANARY_MESSAGE =
            "no leaf runs the canary, so it gets no traffic; see 'trimfan status'. If the leaves of a canary by leaf are offline, 'rollout start' selects others";

    /** Returns the IDs of the online leaves that do not serve their version yet. */
    public List<String> getPendingLeaves() {
        return leaves.stream()
                .filter(leaf -> leaf.isOnline() && !leaf.hasConverged(deployment))
                .map(RegisteredLeaf::getLeafId)
                .toList();
    }

    /** Returns the IDs of the leaves that cannot report. Roots pass the deployment on to those that are running. */
    public List<String> getOfflineLeaves() {
        return leaves.stream()
                .filter(leaf -> !leaf.isOnline())
                .map(RegisteredLeaf::getLeafId)
                .toList();
    }

    public List<String> getPartitionsWithoutLeaves() {
        return partitions.stream()
                .filter(partition -> leaves.stream()
                        .noneMatch(leaf -> leaf.endpoint().partition().equals(partition)))
                .toList();
    }

    /** Whether there is a canary, but no online leaf that serves it. */
    public boolean isCanaryUnserved() {
        Canary canary = deployment.canary();
        return canary != null
                && leaves.stream()
                        .noneMatch(leaf -> canary.isHeldByLeaf(leaf.getLeafId()) && leaf.hasConverged(deployment));
    }

    /** Whether every partition has a leaf, and every leaf has confirmed its version. */
    public boolean isComplete() {
        return getPartitionsWithoutLeaves().isEmpty()
                && leaves.stream().allMatch(leaf -> leaf.hasConverged(deployment));
    }

    /** Names each leaf or partition that has not converged, with the cause. */
    public String describeUnconverged() {
        return Stream.concat(
                        leaves.stream()
                                .filter(leaf -> !leaf.hasConverged(deployment))
                                .map(RegisteredLeaf::describeState),
                        getPartitionsWithoutLeaves().stream().map("partition %s (no leaf is registered)"::formatted))
                .collect(joining(", "));
    }
}
