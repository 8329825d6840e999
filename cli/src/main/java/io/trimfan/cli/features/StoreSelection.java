package io.trimfan.cli.features;

import io.trimfan.cli.option.ClusterOption;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that selects a feature store. */
final class StoreSelection {
    @Mixin
    private ClusterOption cluster;

    @Option(names = "--feature-store", paramLabel = "URI", description = "Use this store instead of the cluster's.")
    private @Nullable String storeUri;

    ClusterOption getCluster() {
        return cluster;
    }

    String getUri() {
        return storeUri != null ? storeUri : cluster.readClusterFile().featureStore();
    }
}
