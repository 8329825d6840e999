package io.trimfan.cli.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "list", description = "Print the catalog. With --json, the output is a catalog file.")
final class ListCommand implements Runnable {
    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            CatalogAdmin admin = new CatalogAdmin(client);
            Catalog catalog = admin.getCatalog();
            if (output.isJson()) {
                output.getWriter().println(new String(catalog.toJson(), UTF_8));
                return;
            }
            Set<String> retired = Set.copyOf(admin.listRetiredFeatures());
            output.printTable(
                    List.of("FEATURE", "SCOPE", "GROUP", "TYPE", "NULLABLE", "RETIRED"),
                    catalog.getFeatures().stream()
                            .map(feature -> List.of(
                                    feature.name(),
                                    feature.scope(),
                                    feature.group(),
                                    formatType(feature),
                                    feature.nullable(),
                                    retired.contains(feature.name())))
                            .toList());
        }
    }

    private static String formatType(Feature feature) {
        if (feature.list()) {
            return feature.type() + " list";
        }
        return feature.type() + (feature.dimension() > 0 ? "[" + feature.dimension() + "]" : "");
    }
}
