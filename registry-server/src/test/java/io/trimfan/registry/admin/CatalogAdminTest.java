package io.trimfan.registry.admin;

import static io.trimfan.registry.TestRegistry.AGE;
import static io.trimfan.registry.TestRegistry.createArtifact;
import static io.trimfan.registry.TestRegistry.createRequest;
import static io.trimfan.registry.TestRegistry.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.TestRegistry;
import io.trimfan.registry.storage.BlobStore;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CatalogAdminTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    private final RegistryClient client = REGISTRY.createCluster();
    private final CatalogAdmin admin = new CatalogAdmin(client);

    @Test
    void concurrentAdditionsAreAllKeptAndLeaveNoGarbage() {
        runConcurrently(
                8,
                index -> admin.applyCatalog(Catalog.of(List.of(
                        Feature.of("f" + index, Scope.USER, ValueType.INT8).withGroup("g" + index)))));
        assertThat(admin.getCatalog().getFeatures()).hasSize(10);
        assertThat(new GarbageCollector(client).collectGarbage(10).freedBytes()).isZero();
    }

    @Test
    void catalogMayExceedOneZnode() {
        Random random = new Random(1);
        List<Feature> features = Stream.generate(
                        () -> Feature.of(new BigInteger(1200, random).toString(36), Scope.PAIR, ValueType.BOOL))
                .limit(8000)
                .toList();
        admin.applyCatalog(Catalog.of(features));
        assertThat(new BlobStore(client.getSession()).listCompletedBlobs())
                .anyMatch(id -> BlobStore.getStoredSize(id) > 1 << 20);
        assertThat(admin.getCatalog().getUnionSignature().containsAll(Signature.of(features)))
                .isTrue();
    }

    @Test
    void retirementIsRefusedWhileRollbackVersionReadsFeature() {
        RolloutAdmin rollouts = new RolloutAdmin(client);
        rollouts.deployModel("click", "2", List.of(), createRequest());
        assertThatThrownBy(() -> admin.setRetired(List.of("age"), true)).hasMessageContaining("[click@1]");

        rollouts.undeployModel("click", null, createRequest());
        rollouts.deployModel("click", "2", List.of("p0"), createRequest());
        admin.setRetired(List.of("age"), true);
        assertThatThrownBy(() -> rollouts.rollBack("click", "1", createRequest()))
                .hasMessageContaining("'age', which is retired");
        assertThatThrownBy(() -> new ModelAdmin(client).publishVersion(createArtifact("3", AGE), "ada"))
                .hasMessageContaining("'age', which is retired");

        admin.setRetired(List.of("age"), false);
        assertThat(rollouts.rollBack("click", "1", createRequest()).stableVersion())
                .isEqualTo("1");
    }
}
