package io.trimfan.cli.rollout;

import static java.util.Objects.requireNonNullElse;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.HistoryEntry;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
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
                : "%s (%s%% %s)"
                        .formatted(
                                entry.canaryVersion(),
                                new DecimalFormat("0.###", DecimalFormatSymbols.getInstance(Locale.ROOT))
                                        .format(entry.canaryPercent()),
                                requireNonNullElse(entry.canaryMode(), Canary.Mode.LEAVES));
        return List.of(
                entry.time().truncatedTo(ChronoUnit.SECONDS),
                entry.user(),
                entry.action(),
                entry.stableVersion(),
                canary,
                entry.reason());
    }
}
