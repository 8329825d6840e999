package io.trimfan.cli.rollout;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.canary.Verdict;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "promote", description = "Make the canary version stable on every leaf.")
final class PromoteCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Option(
            names = "--force",
            description = "Promote without the canary's verdict, which otherwise must not be 'fail'.")
    private boolean force;

    @Mixin
    private ReasonOption reason;

    @Mixin
    private WaitOption wait;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            RolloutAdmin admin = new RolloutAdmin(client);
            DeploymentChange change = force
                    ? DeploymentChange.of(admin.promoteCanary(model, reason.createRequest()))
                    : promoteUnlessFailed(client, admin);
            wait.reportChange(client, change, output);
        }
    }

    private DeploymentChange promoteUnlessFailed(RegistryClient client, RolloutAdmin admin) {
        Deployment current = admin.getDeployment(model);
        if (current.canary() == null) {
            // This repeats a promotion or throws. It saves nothing, or it could promote a canary that starts meanwhile.
            return DeploymentChange.of(current.promoteCanary(reason.createRequest()));
        }
        CanaryAnalysis result =
                CanaryAnalysis.fetchAnalysis(client, cluster.readClusterFile().loadCredentials(), model);
        Verdict verdict = result.analysis().verdict();
        if (verdict == Verdict.FAIL) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the verdict on version '%s' is 'fail': %s. Roll back, change the limit with 'rollout thresholds', or pass --force",
                    result.trial().version(),
                    result.describeReasons());
        }
        if (result.analysis().hasScoredNothing()) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "version '%s' has scored no candidate of its requests so far; see 'rollout analyze %s'. Roll back, wait for more traffic, or pass --force",
                    result.trial().version(),
                    model);
        }
        if (verdict != Verdict.PASS && !result.warnings().isEmpty()) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "version '%s' may have failed, because %s. Try again when every root answers, or pass --force",
                    result.trial().version(),
                    String.join("; ", result.warnings()));
        }
        if (verdict != Verdict.PASS && (result.isPartial() || admin.haveRootsChanged(model))) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "version '%s' may have failed, because a root started or left during the canary and earlier figures may be lost. Wait until 'rollout analyze %s' gives 'pass', or pass --force",
                    result.trial().version(),
                    model);
        }
        Deployment promoted = admin.updateCanary(
                model, result.trial(), deployment -> deployment.promoteCanary(reason.createRequest()));
        return DeploymentChange.of(promoted)
                .addWarnings(
                        verdict == Verdict.PASS
                                ? List.of()
                                : List.of("the verdict was 'inconclusive': " + result.describeReasons()))
                .addWarnings(result.warnings());
    }
}
