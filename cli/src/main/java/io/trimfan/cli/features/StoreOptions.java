package io.trimfan.cli.features;

import io.trimfan.cli.option.StoreSelection;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Scope;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.store.FeatureStore;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that selects a feature store and one of its scopes. */
final class StoreOptions {
    @Mixin
    private StoreSelection store;

    @Option(names = "--scope", required = true, paramLabel = "user|candidate", description = "The kind of entity.")
    private Scope scope;

    Scope getScope() {
        return scope;
    }

    FeatureStore openStore() {
        return FeatureStore.open(store.getUri(), store.loadCredentials());
    }

    Catalog fetchCatalog() {
        try (RegistryClient client = store.getCluster().connectRegistry()) {
            return new CatalogAdmin(client).getCatalog();
        }
    }
}
