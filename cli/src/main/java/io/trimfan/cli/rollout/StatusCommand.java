package io.trimfan.cli.rollout;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.RootResponses;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.Convergence;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Quantiles;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "status", description = "Print a model's deployment, and compare its stable and canary versions.")
final class StatusCommand implements Runnable {
    private record Result(
            @JsonUnwrapped DeploymentSummary deployment,
            List<String> partitions,
            boolean converged,
            List<String> pendingLeaves,
            List<String> offlineLeaves,
            List<VersionTraffic> traffic,
            List<String> warnings) {}

    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            Convergence convergence = new RolloutAdmin(client).getConvergence(model);
            DeploymentSummary summary = DeploymentSummary.of(convergence.deployment(), convergence.leaves());
            RootResponses<RootStatus> roots = RootResponses.fetchDocuments(
                    new TopologyAdmin(client).listRoots(),
                    cluster.readClusterFile().loadCredentials(),
                    "/v1/status",
                    RootStatus.class);
            List<VersionTraffic> traffic = Stream.concat(
                            Stream.of(summary.stableVersion()), Stream.ofNullable(summary.canaryVersion()))
                    .map(version -> VersionTraffic.of(new ModelVersion(model, version), roots.documents()))
                    .toList();
            List<String> warnings = new ArrayList<>(roots.errors());
            if (convergence.isCanaryUnserved()) {
                warnings.add(Convergence.UNSERVED_CANARY_MESSAGE);
            }
            Result result = new Result(
                    summary,
                    convergence.partitions(),
                    convergence.isComplete() && !convergence.isCanaryUnserved(),
                    convergence.getPendingLeaves(),
                    convergence.getOfflineLeaves(),
                    traffic,
                    warnings);
            output.printResult(result, () -> printText(result, convergence));
        }
    }

    private void printText(Result result, Convergence convergence) {
        result.deployment().printText(output);
        output.printLine("Earlier versions: %s", result.deployment().previousVersions());
        output.printLine("Partitions: %s", result.partitions());
        output.printLine(
                "Converged: %s%n",
                result.converged()
                        ? "yes"
                        : convergence.isComplete() ? "no" : "no: " + convergence.describeUnconverged());
        output.printTable(
                List.of("VERSION", "REQUESTS", "P99 MS", "UNSCORED", "SCORE P1 / P10 / P50 / P90 / P99"),
                result.traffic().stream().map(StatusCommand::toRow).toList());
        result.warnings().forEach(warning -> output.printLine("Warning: %s", warning));
    }

    private static List<Object> toRow(VersionTraffic traffic) {
        if (traffic.requestCount() == 0) {
            return List.of(traffic.version(), 0, "-", "-", "-");
        }
        Quantiles scores = traffic.scores();
        return List.of(
                traffic.version(),
                traffic.requestCount(),
                "%.2f".formatted(traffic.p99Ms()),
                "%.3f%%".formatted(100 * traffic.unscoredFraction()),
                "%.4g / %.4g / %.4g / %.4g / %.4g"
                        .formatted(scores.p01(), scores.p10(), scores.p50(), scores.p90(), scores.p99()));
    }
}
