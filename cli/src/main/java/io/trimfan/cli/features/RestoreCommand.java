package io.trimfan.cli.features;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.StoreSelection;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.ingest.transfer.EntityCounts;
import io.trimfan.ingest.transfer.StoreTransfer;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trimfan features restore}. */
@Command(name = "restore", description = "Fill an empty feature store from a backup.")
final class RestoreCommand implements Runnable {
    @Parameters(paramLabel = "DIRECTORY", description = "The directory of the backup.")
    private Path directory;

    @Option(names = "--ignore-catalog", description = "Do not compare the backup's groups with the cluster's catalog.")
    private boolean ignoreCatalog;

    @Mixin
    private StoreSelection store;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        EntityCounts counts =
                StoreTransfer.restoreBackup(directory, fetchCatalog(), store.getUri(), store.loadCredentials());
        output.printResult(counts, () -> output.printLine("Restored and verified %s.", counts));
        store.getCluster().recordStoreInRegistry(store.getUri());
    }

    private Catalog fetchCatalog() {
        if (ignoreCatalog || !store.getCluster().isSelected()) {
            return Catalog.EMPTY;
        }
        try (RegistryClient registry = store.getCluster().connectRegistry()) {
            return new CatalogAdmin(registry).getCatalog();
        }
    }
}
