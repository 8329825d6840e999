package io.trimfan.cli.rollout;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.registry.admin.RegisteredLeaf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A deployment as commands print it.
 *
 * @param canaryPercent the share of users, or the actual share of the model's leaves, which is the requested one rounded to whole leaves
 */
record DeploymentSummary(
        String model,
        String stableVersion,
        @Nullable String canaryVersion,
        Canary.@Nullable Mode canaryMode,
        double canaryPercent,
        List<String> canaryLeaves,
        List<String> previousVersions) {
    static DeploymentSummary of(Deployment deployment, List<RegisteredLeaf> leaves) {
        Canary canary = deployment.canary();
        List<String> canaryLeaves = canary == null
                ? List.of()
                : leaves.stream()
                        .map(RegisteredLeaf::getLeafId)
                        .filter(canary::isHeldByLeaf)
                        .toList();
        return new DeploymentSummary(
                deployment.model(),
                deployment.stableVersion(),
                canary == null ? null : canary.version(),
                canary == null ? null : canary.mode(),
                canary != null && canary.selectsUsers()
                        ? canary.percent()
                        : 100.0 * canaryLeaves.size() / Math.max(1, leaves.size()),
                canaryLeaves,
                deployment.previousVersions());
    }

    void printText(OutputOption output) {
        output.printLine("Stable: %s version %s", model, stableVersion);
        if (canaryMode != null) {
            output.printLine(
                    "Canary: %s version %s %s",
                    model,
                    canaryVersion,
                    switch (canaryMode) {
                        case LEAVES ->
                            canaryLeaves.isEmpty()
                                    ? "on no leaf"
                                    : "on %.1f%% of its leaves: %s"
                                            .formatted(canaryPercent, String.join(", ", canaryLeaves));
                        case USERS -> "for %s%% of users".formatted(canaryPercent);
                        case SHADOW -> "as a shadow for %s%% of users".formatted(canaryPercent);
                    });
        }
    }
}
