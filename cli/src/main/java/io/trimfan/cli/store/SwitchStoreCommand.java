package io.trimfan.cli.store;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreUri;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "switch-store",
        description = {
            "Record a feature store in the registry as the cluster's.",
            "Roots on every other store stop serving at once, so first move them to this one."
        })
public final class SwitchStoreCommand implements Runnable {
    // cluster.yaml is no default, since in the middle of a move it may name either store.
    @Option(names = "--to", required = true, paramLabel = "URI", description = "The store.")
    private String targetUri;

    @Option(
            names = "--to-credentials",
            paramLabel = "FILE",
            description = "For a store that is not the one in cluster.yaml.")
    private @Nullable Path credentialsFile;

    @Option(
            names = "--prepare",
            description =
                    "Only let roots read it too, as 'features copy' does. It must have the recorded store's rows.")
    private boolean isPreparation;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient registry = cluster.connectRegistry()) {
            String storeId = assignReadableStoreId();
            StoreRecordAdmin admin = new StoreRecordAdmin(registry);
            if (isPreparation) {
                // Without a record, roots already read any store.
                admin.findRecord().ifPresent(record -> admin.recordCopy(record.storeId(), storeId));
            } else {
                admin.switchStore(storeId);
            }
            output.printResult(
                    Map.of("store_id", storeId),
                    () -> output.printLine(
                            "%s %s.",
                            isPreparation ? "Roots may read the store" : "Roots now serve only the store", storeId));
        }
    }

    /** The read fails for a store that no root could use, such as one with an unfinished import. */
    private String assignReadableStoreId() {
        String uri = StoreUri.checkExists(cluster.withholdStorePassword(targetUri));
        Credentials credentials = cluster.loadStoreCredentials(targetUri, credentialsFile);
        try (FeatureStore store = FeatureStore.open(uri, credentials)) {
            var _ = StoreFutures.awaitResult(store.fetchRows(Scope.CANDIDATE, new long[] {0}));
        }
        return FeatureStore.assignStoreId(uri, credentials);
    }
}
