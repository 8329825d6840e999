package io.trimfan.cli.rollout;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.Convergence;
import io.trimfan.registry.admin.RolloutAdmin;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of a command that prints its change and waits for the leaves to follow it. */
public final class WaitOption {
    private record Result(
            @JsonUnwrapped DeploymentSummary deployment,
            @Nullable SignatureDiff signatureDiff,
            List<String> warnings,
            boolean saved,
            boolean converged) {}

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description = "How long to wait for the leaves. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    Duration getTimeout() {
        return timeout;
    }

    /** Prints {@code change}, and throws unless every leaf confirms it within the timeout. */
    public void reportChange(RegistryClient client, DeploymentChange change, OutputOption output) {
        try {
            printAndWait(new RolloutAdmin(client), change, output);
        } catch (TrimfanException e) {
            throw change.saved()
                    ? new TrimfanException(e.getCode(), e, "the change is saved, but %s", e.getMessage())
                    : e;
        }
    }

    private void printAndWait(RolloutAdmin admin, DeploymentChange change, OutputOption output) {
        Deployment deployment = change.deployment();
        DeploymentSummary summary = DeploymentSummary.of(
                deployment,
                deployment.canary() == null
                        ? List.of()
                        : admin.getConvergence(deployment.model()).leaves());
        if (!output.isJson()) {
            if (change.signatureDiff() != null) {
                change.signatureDiff().printText(output);
            }
            change.warnings().forEach(warning -> output.printLine("Warning: %s", warning));
            summary.printText(output);
        }
        Convergence convergence = change.saved() ? admin.waitForConvergence(deployment.model(), timeout) : null;
        boolean isConverged = convergence != null && convergence.isComplete();
        if (output.isJson()) {
            output.printJson(
                    new Result(summary, change.signatureDiff(), change.warnings(), change.saved(), isConverged));
        } else if (convergence == null) {
            output.printLine("Dry run: nothing was changed.");
        } else if (isConverged) {
            int leafCount = convergence.leaves().size();
            output.printLine(
                    "%s converged.", leafCount == 1 ? "The only leaf has" : "All " + leafCount + " leaves have");
        }
        if (convergence != null && !isConverged) {
            throw new TrimfanException(
                    Code.DEADLINE_EXCEEDED,
                    "these leaves have not converged: %s%s",
                    convergence.describeUnconverged(),
                    convergence.getOfflineLeaves().isEmpty()
                            ? ""
                            : ". Roots pass the change on to an offline leaf that is running;"
                                    + " 'admin deregister-leaf' removes one that no longer exists");
        }
    }
}
