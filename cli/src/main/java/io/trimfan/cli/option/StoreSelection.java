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

    /** Returns the credentials of {@code --credentials}, or else those of the selected cluster, if any. */
    public Credentials loadCredentials() {
        return credentialsFile != null ? Credentials.load(credentialsFile) : cluster.loadCredentials();
    }

    /** Like {@link #loadCredentials}, but never sends the cluster's credentials to another store. */
    public Credentials loadAdminCredentials() {
        return storeUri != null ? Credentials.load(credentialsFile) : loadCredentials();
    }

    public String getUri() {
        return storeUri != null ? storeUri : cluster.readClusterFile().featureStore();
    }
}
