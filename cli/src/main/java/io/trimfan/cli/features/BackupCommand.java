package io.trimfan.cli.features;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.StoreSelection;
import io.trimfan.cli.option.UncheckedOption;
import io.trimfan.ingest.transfer.EntityCounts;
import io.trimfan.ingest.transfer.StoreTransfer;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code trimfan features backup}. */
@Command(name = "backup", description = "Save every row of a running feature store.")
final class BackupCommand implements Runnable {
    @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
    private Path directory;

    @Mixin
    private StoreSelection store;

    @Mixin
    private UncheckedOption unchecked;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        store.getCluster().compareStoreWithRegistry(store.getUri(), unchecked.isAllowed());
        EntityCounts counts = StoreTransfer.createBackup(store.getUri(), directory, store.loadCredentials());
        output.printResult(counts, () -> output.printLine("Saved and verified %s.", counts));
    }
}
