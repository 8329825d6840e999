package io.trimfan.cli.catalog;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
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

    @Option(
            names = "--reloaded",
            description = "With --undo: confirm that every stored row has real values of the features.")
    private boolean reloaded;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            CatalogAdmin admin = new CatalogAdmin(client);
            if (undo && !reloaded) {
                checkNoPlaceholders(admin.getCatalog());
            }
            admin.setRetired(features, !undo);
        }
        output.printResult(
                Map.of(undo ? "restored" : "retired", features),
                () -> output.printLine("%s %s.", undo ? "Restored" : "Retired", String.join(", ", features)));
    }

    private void checkNoPlaceholders(Catalog catalog) {
        for (String name : features) {
            Feature feature = catalog.findFeature(name);
            if (feature != null
                    && feature.scope().isStored()
                    && !feature.nullable()
                    && catalog.getRetiredNames().contains(name)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "feature '%s' is not nullable, so a row that was written without it while it was retired lacks it, or"
                                + " holds zeros if release 0.2.0 wrote it; write such rows again, then pass --reloaded",
                        name);
            }
        }
    }
}
