package io.trimfan.cli.features;

import io.trimfan.cli.ClusterOption;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Scope;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.store.FeatureStore;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that selects a feature store and one of its scopes. */
final class StoreOptions {
    @Mixin
    private ClusterOption cluster;

    @Option(names = "--scope", required = true, paramLabel = "user|candidate", description = "The kind of entity.")
    private Scope scope;

    @Option(names = "--feature-store", paramLabel = "URI", description = "Use this store instead of the cluster's.")
    private @Nullable String storeUri;

    Scope getScope() {
        return scope;
    }

    FeatureStore openStore() {
        return FeatureStore.open(
                storeUri != null ? storeUri : cluster.readClusterFile().featureStore(), cluster.loadCredentials());
    }

    Catalog fetchCatalog() {
        try (RegistryClient client = cluster.connectRegistry()) {
            return new CatalogAdmin(client).getCatalog();
        }
    }
}
