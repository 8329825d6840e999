package io.trimfan.cli.option;

import io.trimfan.node.Credentials;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that selects a feature store. */
public final class StoreSelection {
    @Mixin
    private ClusterOption cluster;

    @Option(names = "--feature-store", paramLabel = "URI", description = "Use this store instead of the cluster's.")
    private @Nullable String storeUri;

    @Option(names = "--credentials", paramLabel = "FILE", description = "The credentials for --feature-store.")
    private @Nullable Path credentialsFile;

    public ClusterOption getCluster() {
        return cluster;
    }

    public Credentials loadCredentials() {
        return cluster.loadStoreCredentials(getUri(), credentialsFile);
    }

    /** See {@link ClusterOption#compareStoreWithRegistry}. An operator must be able to inspect the store while the registry is down. */
    public void compareWithRegistry() {
        cluster.compareStoreWithRegistry(getUri(), /* allowsUnchecked= */ true);
    }

    public String getUri() {
        return storeUri != null ? cluster.withholdStorePassword(storeUri) : cluster.readStoreUri();
    }
}
