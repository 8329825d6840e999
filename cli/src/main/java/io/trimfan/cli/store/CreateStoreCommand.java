package io.trimfan.cli.store;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.StoreSelection;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.storeserver.StoreCreation;
import java.time.Duration;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "create-store",
        description = {
            "Create a replicated store on nodes with empty data directories.",
            "Run it once. It changes nothing if the store exists, and is refused if the cluster's registry records another."
        })
public final class CreateStoreCommand implements Runnable {
    @Mixin
    private StoreSelection store;

    @Option(
            names = "--additional",
            description = "Create a store to copy or restore into, without reading or changing the registry.")
    private boolean isAdditional;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description = "How long to wait for all voters. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    @Option(
            names = "--allow-shared-zone",
            description = "Create the store even if the loss of one zone may stop a shard.")
    private boolean allowSharedZone;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        StoreCreation.Result result = StoreCreation.createStore(
                ReplicatedUri.parse(store.getUri()),
                store.loadCredentials(),
                timeout,
                allowSharedZone,
                this::recordStore);
        output.printResult(
                result,
                () -> output.printLine(
                        "%s %s.",
                        result.created() ? "Created the store" : "The nodes already have the store", result.storeId()));
    }

    /** Precedes the creation, because waiting roots register right after it. */
    private void recordStore(UUID storeId) {
        if (isAdditional || !store.getCluster().isSelected()) {
            return;
        }
        try (RegistryClient registry = store.getCluster().connectRegistry()) {
            StoreRecordAdmin admin = new StoreRecordAdmin(registry);
            // With a record, this can only refuse or confirm the store.
            if (store.getCluster().isClusterStore(store.getUri())
                    || admin.findRecord().isPresent()) {
                admin.recordNewStore(storeId.toString());
            }
        }
    }
}
