package io.trimfan.cli.features;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.store.transfer.EntityCounts;
import io.trimfan.store.transfer.StoreTransfer;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code trimfan features restore}. */
@Command(name = "restore", description = "Fill an empty feature store from a backup.")
final class RestoreCommand implements Runnable {
    @Parameters(paramLabel = "DIRECTORY", description = "The directory of the backup.")
    private Path directory;

    @Mixin
    private StoreSelection store;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        EntityCounts counts = StoreTransfer.restoreBackup(
                directory, store.getUri(), store.getCluster().loadCredentials());
        output.printResult(counts, () -> output.printLine("Restored and verified %s.", counts));
    }
}
