package io.trimfan.cli.catalog;

import io.trimfan.cli.ClusterOption;
import io.trimfan.cli.OutputOption;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "retire",
        description = "Forbid models to read features. Refused while a live or rollback version reads one.")
final class RetireCommand implements Runnable {
    @Parameters(paramLabel = "FEATURE", arity = "1..*", description = "The names of the features.")
    private List<String> features;

    @Option(names = "--undo", description = "Allow models to read the features again.")
    private boolean undo;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            new CatalogAdmin(client).setRetired(features, !undo);
        }
        output.printResult(
                Map.of(undo ? "restored" : "retired", features),
                () -> output.printLine("%s %s.", undo ? "Restored" : "Retired", String.join(", ", features)));
    }
}
