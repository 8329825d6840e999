package io.trimfan.cli.catalog;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description =
                "Add feature groups, cold-start rows and default TTLs. Existing features and groups cannot change.")
final class ApplyCommand implements Callable<Integer> {
    private record Result(List<String> addedFeatures, int featureCount) {}

    @Parameters(paramLabel = "FILE", description = "A catalog file with the additions, or with everything.")
    private Path file;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        byte[] json = Files.readAllBytes(file);
        try (RegistryClient client = cluster.connectRegistry()) {
            CatalogAdmin admin = new CatalogAdmin(client);
            Catalog previous = admin.getCatalog();
            Catalog additions = previous.parseAdditions(json);
            int featureCount = admin.applyCatalog(additions).getFeatures().size();
            List<String> addedFeatures = additions.getFeatures().stream()
                    .map(Feature::name)
                    .filter(name -> previous.findFeature(name) == null)
                    .toList();
            output.printResult(
                    new Result(addedFeatures, featureCount),
                    () -> output.printLine(
                            "Added %d features; the catalog has %d.", addedFeatures.size(), featureCount));
        }
        return ExitCode.OK;
    }
}
