package io.trimfan.cli.rollout;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.HistoryEntry;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import java.time.temporal.ChronoUnit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Print who changed a model's deployment, when and why, oldest first.")
final class HistoryCommand implements Runnable {
    private record Result(String model, List<HistoryEntry> history) {}

    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            List<HistoryEntry> history =
                    new RolloutAdmin(client).getDeployment(model).history();
            output.printResult(
                    new Result(model, history),
                    () -> output.printTable(
                            List.of("TIME", "USER", "ACTION", "STABLE", "CANARY", "REASON"),
                            history.stream().map(HistoryCommand::toRow).toList()));
        }
    }

    private static List<Object> toRow(HistoryEntry entry) {
        String canary = entry.canaryVersion() == null
                ? "-"
                : "%s (%s%%)".formatted(entry.canaryVersion(), entry.canaryPercent());
        return List.of(
                entry.time().truncatedTo(ChronoUnit.SECONDS),
                entry.user(),
                entry.action(),
                entry.stableVersion(),
                canary,
                entry.reason());
    }
}
