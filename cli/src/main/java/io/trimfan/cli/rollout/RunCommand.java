package io.trimfan.cli.rollout;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.Comparators;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.canary.StepPolicy;
import io.trimfan.core.canary.Threshold;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        description =
                "Raise a canary's share of users step by step, then promote it, or roll it back if it fails. Run it again to resume.")
final class RunCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Option(names = "--version", required = true, paramLabel = "V", description = "A published version.")
    private String version;

    @Option(
            names = "--steps",
            split = ",",
            paramLabel = "P",
            defaultValue = "1,10,50",
            description = "The percentages of users, in ascending order. Default: ${DEFAULT-VALUE}.")
    private List<Double> steps = new ArrayList<>();

    @Option(
            names = "--step-duration",
            paramLabel = "DURATION",
            defaultValue = "30s",
            description = "The least time at each step. Default: ${DEFAULT-VALUE}.")
    private Duration stepDuration;

    @Option(
            names = "--step-timeout",
            paramLabel = "DURATION",
            defaultValue = "30m",
            description =
                    "When to stop at a step without a verdict, leaving the canary running. Default: ${DEFAULT-VALUE}.")
    private Duration stepTimeout;

    @Mixin
    private PreflightOptions preflight;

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
        if (!Comparators.isInStrictOrder(steps, Comparator.naturalOrder())
                || !(steps.getFirst() > 0 && steps.getFirst() < 100 && steps.getLast() <= 100)) {
            throw invalidArgument(
                    "--steps=%s must ascend from above 0 to at most 100, and begin below 100 so that the stable version has traffic",
                    steps);
        }
        try (RegistryClient client = cluster.connectRegistry()) {
            Deployment current = new RolloutAdmin(client).getDeployment(model);
            if (current.canary() == null
                    && current.stableVersion().equals(version)
                    && !current.listVersionsInUse().isEmpty()) {
                wait.reportChange(client, DeploymentChange.of(current), output);
                return;
            }
            DeploymentChange start = startOrResume(client, current);
            if (!start.saved()) {
                wait.reportChange(client, start, output);
                return;
            }
            PrintWriter progress = output.getProgressWriter();
            start.warnings().forEach(warning -> progress.println("Warning: " + warning));
            AutomaticRollout rollout = new AutomaticRollout(
                    client,
                    cluster.readClusterFile().loadCredentials(),
                    start.deployment(),
                    reason::createRequest,
                    progress);
            StepPolicy policy =
                    new StepPolicy(stepDuration, stepTimeout, Threshold.MIN_REQUESTS.getValue(current.thresholds()));
            Deployment result = rollout.runSteps(steps, policy, wait.getTimeout());
            wait.reportChange(client, DeploymentChange.of(result), output);
            if (!result.stableVersion().equals(version)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "version '%s' was rolled back: %s",
                        version,
                        result.history().getLast().findAutomaticRollbackCause());
            }
        }
    }

    /** A canary of the version keeps its share of users, so that none of them returns to the stable version. */
    private DeploymentChange startOrResume(RegistryClient client, Deployment initial) {
        return preflight.applyChange(
                cluster.readClusterFile(),
                client,
                new ModelVersion(model, version),
                admin -> admin.startUserCanary(
                        model, stored -> selectFirstShare(initial, stored), reason.createRequest()));
    }

    private Canary selectFirstShare(Deployment initial, Deployment stored) {
        AutomaticRollout.checkNotOverruled(initial, stored);
        Canary running = stored.canary();
        double percent = running != null
                        && running.mode() == Canary.Mode.USERS
                        && running.version().equals(version)
                ? Math.max(running.percent(), steps.getFirst())
                : steps.getFirst();
        return Canary.selectUsers(version, percent, Canary.Mode.USERS);
    }
}
