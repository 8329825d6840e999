package io.trimfan.cli.features;

import com.google.common.io.Closer;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.StoreSelection;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.feature.Scope;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreUri;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

    void compareWithRegistry() {
        store.compareWithRegistry();
    }

    FeatureStore openExistingStore() {
        return store.getCluster().openStore(StoreUri.checkExists(store.getUri()), store.loadCredentials());
    }

    FeatureStore openStore() {
        return store.getCluster().openStore(store.getUri(), store.loadCredentials());
    }

    /** Returns a deployed model whose stable or canary version reads any of {@code groupNames} from the selected store. */
    @Nullable
    String findReadingModel(List<String> groupNames) {
        if (!isClusterStore()) {
            return null;
        }
        try (RegistryClient client = store.getCluster().connectRegistry()) {
            ModelAdmin models = new ModelAdmin(client);
            for (Deployment deployment : new RolloutAdmin(client).listDeployments()) {
                if (Stream.concat(
                                Stream.of(deployment.stableVersion()),
                                Stream.ofNullable(deployment.canary()).map(Canary::version))
                        .flatMap(version -> models.getSignature(deployment.model(), version).getFeatures().stream())
                        .anyMatch(feature -> feature.scope() == scope && groupNames.contains(feature.group()))) {
                    return deployment.model();
                }
            }
            return null;
        }
    }

    private boolean isClusterStore() {
        return store.getUri().equals(store.getCluster().readClusterFile().featureStore());
    }

    /** See {@link ClusterOption#prepareWrites}. */
    void prepareWrites(FeatureStore openStore, boolean allowsUnchecked, Closer closer) {
        store.getCluster().prepareWrites(store.getUri(), openStore, allowsUnchecked, closer);
    }

    Catalog fetchCatalog() {
        try (RegistryClient client = store.getCluster().connectRegistry()) {
            return new CatalogAdmin(client).getCatalog();
        }
    }
}
