package io.trimfan.cli.rollout;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.registry.RegistryClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "analyze",
        description =
                "Compare the canary with the stable version. Exits with 0 on pass, 1 on fail and 3 on inconclusive.")
final class AnalyzeCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() {
        try (RegistryClient client = cluster.connectRegistry()) {
            CanaryAnalysis result = CanaryAnalysis.fetchAnalysis(
                    client, cluster.readClusterFile().loadCredentials(), model);
            output.printResult(result, () -> result.printText(output));
            return switch (result.analysis().verdict()) {
                case PASS -> 0;
                case FAIL -> 1;
                case INCONCLUSIVE -> 3;
            };
        }
    }
}
