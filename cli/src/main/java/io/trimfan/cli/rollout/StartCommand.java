package io.trimfan.cli.rollout;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNull;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Start a canary, or change its share.")
final class StartCommand implements Runnable {
    private static final class Share {
        @Option(
                names = "--percent",
                paramLabel = "P",
                description = "The share of the model's leaves, rounded to at least one leaf.")
        private @Nullable Double leafPercent;

        @Option(
                names = "--user-percent",
                paramLabel = "P",
                description =
                        "The share of users, selected by a hash of their IDs. A larger share keeps those of a smaller one.")
        private @Nullable Double userPercent;
    }

    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Option(names = "--version", required = true, paramLabel = "V", description = "A published version.")
    private String version;

    @ArgGroup(multiplicity = "1")
    private Share share = new Share();

    @Option(
            names = "--shadow",
            description =
                    "With --user-percent: those users keep the stable version's scores, and the canary's are only compared with them.")
    private boolean shadow;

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
        if (shadow && share.userPercent == null) {
            throw invalidArgument("--shadow needs --user-percent in place of --percent");
        }
        try (RegistryClient client = cluster.connectRegistry()) {
            var change = preflight.applyChange(
                    cluster.readClusterFile(), client, new ModelVersion(model, version), this::startCanary);
            wait.reportChange(client, change.addWarnings(checkLeafShare(change.deployment())), output);
        }
    }

    private Deployment startCanary(RolloutAdmin admin) {
        if (share.leafPercent != null) {
            return admin.startCanary(model, version, share.leafPercent, reason.createRequest());
        }
        Canary canary = Canary.selectUsers(
                version, requireNonNull(share.userPercent), shadow ? Canary.Mode.SHADOW : Canary.Mode.USERS);
        return admin.startUserCanary(model, canary, reason.createRequest());
    }

    private List<String> checkLeafShare(Deployment deployment) {
        double actualPercent = deployment.history().getLast().canaryPercent();
        return share.leafPercent == null || actualPercent < 2 * share.leafPercent
                ? List.of()
                : List.of(
                        "one leaf is %.1f%% of the model's leaves, and --percent is %s; --user-percent gives an exact share"
                                .formatted(actualPercent, share.leafPercent));
    }
}
