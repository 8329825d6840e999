package io.trimfan.cli.store;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.StoreSelection;
import io.trimfan.store.FeatureStore;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "resume-store-writes", description = "Let the source of a 'features copy' take writes again.")
public final class ResumeWritesCommand implements Runnable {
    @Mixin
    private StoreSelection store;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        store.compareWithRegistry();
        boolean resumed = FeatureStore.setFenced(store.getUri(), store.loadCredentials(), false);
        output.printResult(
                Map.of("resumed", resumed),
                () -> output.printLine(
                        "%s",
                        resumed
                                ? "The store takes writes again. Its copy will lack them."
                                : "The store already takes writes."));
    }
}
