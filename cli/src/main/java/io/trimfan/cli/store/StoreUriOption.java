package io.trimfan.cli.store;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.node.Credentials;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.store.valkey.StoreAdmin;
import io.trimfan.storeserver.StoreAdministration;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that selects the store of an administrative command. */
final class StoreUriOption {
    @Mixin
    private ClusterOption cluster;

    @Option(names = "--feature-store", paramLabel = "URI", description = "Use this store instead of the cluster's.")
    private @Nullable String storeUri;

    @Option(names = "--credentials", paramLabel = "FILE", description = "The credentials for --feature-store.")
    private @Nullable Path credentialsFile;

    boolean isReplicated() {
        return getUri().startsWith(ReplicatedUri.PREFIX);
    }

    /** For a replicated store. */
    StoreAdministration createAdministration() {
        Credentials credentials = storeUri != null || credentialsFile != null
                ? Credentials.load(credentialsFile)
                : cluster.readClusterFile().loadCredentials();
        return new StoreAdministration(ReplicatedUri.parse(getUri()), credentials);
    }

    /** For a Valkey or Redis server. */
    StoreAdmin openAdmin() {
        return StoreAdmin.open(getUri());
    }

    private String getUri() {
        return storeUri != null ? storeUri : cluster.readClusterFile().featureStore();
    }
}
