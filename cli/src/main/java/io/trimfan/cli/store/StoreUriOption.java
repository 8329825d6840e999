package io.trimfan.cli.store;

import io.trimfan.cli.ClusterOption;
import io.trimfan.store.valkey.StoreAdmin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that selects the store of an administrative command. */
final class StoreUriOption {
    @Mixin
    private ClusterOption cluster;

    @Option(names = "--feature-store", paramLabel = "URI", description = "Use this store instead of the cluster's.")
    private @Nullable String storeUri;

    StoreAdmin openAdmin() {
        return StoreAdmin.open(
                storeUri != null ? storeUri : cluster.readClusterFile().featureStore());
    }
}
