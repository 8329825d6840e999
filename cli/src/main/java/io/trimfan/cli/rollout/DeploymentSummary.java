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
 * @param canaryPercent the actual share of the model's leaves, which is the requested one rounded to whole leaves
 */
record DeploymentSummary(
        String model,
        String stableVersion,
        @Nullable String canaryVersion,
        double canaryPercent,
        List<String> canaryLeaves,
        List<String> previousVersions) {
    static DeploymentSummary of(Deployment deployment, List<RegisteredLeaf> leaves) {
        Canary canary = deployment.canary();
        List<String> canaryLeaves = canary == null
                ? List.of()
                : leaves.stream()
                        .map(RegisteredLeaf::getLeafId)
                        .filter(canary::includesLeaf)
                        .toList();
        return new DeploymentSummary(
                deployment.model(),
                deployment.stableVersion(),
                canary == null ? null : canary.version(),
                100.0 * canaryLeaves.size() / Math.max(1, leaves.size()),
                canaryLeaves,
                deployment.previousVersions());
    }

    void printText(OutputOption output) {
        output.printLine("Stable: %s version %s", model, stableVersion);
        if (canaryVersion != null) {
            output.printLine(
                    "Canary: %s version %s on %.1f%% of its leaves: %s",
                    model, canaryVersion, canaryPercent, String.join(", ", canaryLeaves));
        }
    }
}
