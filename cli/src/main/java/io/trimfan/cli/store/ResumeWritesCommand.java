package io.trimfan.cli.store;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.StoreSelection;
import io.trimfan.core.TrimfanException;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.registry.storage.StoreRecord;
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
        if (store.getCluster().isSelected()) {
            forgetCopy();
        }
        boolean resumed = FeatureStore.setFenced(store.getUri(), store.loadCredentials(), false);
        output.printResult(
                Map.of("resumed", resumed),
                () -> output.printLine(
                        "%s",
                        resumed
                                ? "The store takes writes again. Its copy will lack them."
                                : "The store already takes writes."));
    }

    /** Precedes the first write that the copy would lack. */
    private void forgetCopy() {
        try (RegistryClient registry = store.getCluster().connectRegistry()) {
            StoreRecordAdmin admin = new StoreRecordAdmin(registry);
            if (admin.findRecord().map(StoreRecord::copyId).isPresent()) {
                admin.forgetCopy(FeatureStore.assignStoreId(store.getUri(), store.loadCredentials()));
            }
        } catch (TrimfanException e) {
            store.getCluster()
                    .printWarning("roots may still read the copy, so repeat this command later: " + e.getMessage());
        }
    }
}
