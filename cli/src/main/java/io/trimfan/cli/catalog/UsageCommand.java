package io.trimfan.cli.catalog;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Feature;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "usage", description = "Print which live and rollback versions read each feature.")
final class UsageCommand implements Runnable {
    private record Usage(String name, boolean retired, List<ModelVersion> readBy) {}

    @Option(names = "--unused", description = "Print only the features that no such version reads.")
    private boolean unusedOnly;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            CatalogAdmin admin = new CatalogAdmin(client);
            Map<String, List<ModelVersion>> readers = admin.getUsage();
            Set<String> retired = Set.copyOf(admin.listRetiredFeatures());
            List<Usage> features = admin.getCatalog().getFeatures().stream()
                    .map(Feature::name)
                    .map(name -> new Usage(name, retired.contains(name), readers.getOrDefault(name, List.of())))
                    .filter(usage -> !unusedOnly || usage.readBy().isEmpty())
                    .toList();
            output.printResult(
                    Map.of("features", features),
                    () -> output.printTable(
                            List.of("FEATURE", "RETIRED", "READ BY"),
                            features.stream()
                                    .map(usage -> List.of(usage.name(), usage.retired(), usage.readBy()))
                                    .toList()));
        }
    }
}
