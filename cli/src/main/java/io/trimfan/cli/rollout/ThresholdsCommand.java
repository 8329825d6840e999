package io.trimfan.cli.rollout;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.canary.Threshold;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "thresholds", description = "Print or change the limits that a model's canaries must keep.")
final class ThresholdsCommand implements Runnable {
    private record Result(String model, Map<String, Double> thresholds) {}

    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Option(names = "--set", paramLabel = "THRESHOLD=VALUE", description = "Change one threshold. Repeatable.")
    private Map<String, Double> changes = new LinkedHashMap<>();

    @Option(names = "--reset", description = "Return to the defaults, before any --set.")
    private boolean reset;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            RolloutAdmin admin = new RolloutAdmin(client);
            Deployment deployment = reset || !changes.isEmpty()
                    ? admin.changeThresholds(model, changes, reset)
                    : admin.getDeployment(model);
            Map<String, Double> values = new LinkedHashMap<>();
            for (Threshold threshold : Threshold.values()) {
                values.put(threshold.toString(), threshold.getValue(deployment.thresholds()));
            }
            output.printResult(
                    new Result(model, values),
                    () -> output.printTable(
                            List.of("THRESHOLD", "VALUE", "MEANING"),
                            Arrays.stream(Threshold.values())
                                    .map(threshold -> toRow(threshold, values))
                                    .toList()));
        }
    }

    private static List<Object> toRow(Threshold threshold, Map<String, Double> values) {
        return List.of(
                threshold,
                BigDecimal.valueOf(threshold.getValue(values))
                        .stripTrailingZeros()
                        .toPlainString(),
                threshold.getDescription());
    }
}
