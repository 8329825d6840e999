package io.trimfan.registry.admin;

import static io.trimfan.registry.TestRegistry.CTR;
import static io.trimfan.registry.TestRegistry.createArtifact;
import static io.trimfan.registry.TestRegistry.createRequest;
import static io.trimfan.registry.TestRegistry.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.TestRegistry;
import io.trimfan.registry.storage.BlobStore;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.VerificationRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ArtifactLifecycleTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    private static final ImportOptions ALL_TREES = ImportOptions.of(ImportOptions.Trees.ALL);

    private final RegistryClient client = REGISTRY.createCluster();
    private final ModelAdmin admin = new ModelAdmin(client);
    private final GarbageCollector collector = new GarbageCollector(client);

    @Test
    void artifactOfManyChunksRoundTrips() {
        byte[] content = new byte[3 << 20];
        new Random(1).nextBytes(content);
        admin.publishVersion(new ModelArtifact("large", "1", content, Signature.of(List.of(CTR))), "ada");
        ModelArtifact fetched = REGISTRY.connectClient().fetchArtifact("large", "1");
        assertThat(fetched.content()).isEqualTo(content);
        assertThat(fetched.signature().getFeatures()).containsExactly(CTR);
    }

    @Test
    void exactlyOneOfConcurrentPublishersSucceeds() {
        List<byte[]> acceptedContents = new CopyOnWriteArrayList<>();
        runConcurrently(6, index -> {
            byte[] content = {(byte) index};
            try {
                admin.publishVersion(new ModelArtifact("click", "3", content, Signature.of(List.of(CTR))), "ada");
                acceptedContents.add(content);
            } catch (TrimfanException e) {
                assertThat(e).hasMessageContaining("already exists with other content");
            }
        });
        assertThat(acceptedContents)
                .containsExactly(client.fetchArtifact("click", "3").content());
        assertThat(collector.collectGarbage(10).freedBytes()).isZero();
    }

    @Test
    void collectionSparesRollbackTargetsAndKeepsVersionsImmutable() {
        new RolloutAdmin(client).deployModel("click", "2", List.of(), createRequest());
        admin.publishVersion(createArtifact("3", CTR), "ada");
        admin.publishVersion(createArtifact("4", CTR), "ada");
        assertThat(collector.collectGarbage(1).collectedVersions()).containsExactly(new ModelVersion("click", "3"));
        for (String version : List.of("1", "2", "4")) {
            assertThat(client.fetchArtifact("click", version).content())
                    .isEqualTo(createArtifact(version).content());
        }
        assertThatThrownBy(() -> client.fetchArtifact("click", "3")).hasMessageContaining("garbage-collected");
        ModelArtifact otherContent = new ModelArtifact("click", "3", new byte[1], Signature.of(List.of(CTR)));
        assertThatThrownBy(() -> admin.publishVersion(otherContent, "bob")).hasMessageContaining("immutable");
        assertThat(admin.publishVersion(createArtifact("3", CTR), "bob").publishedBy())
                .isEqualTo("ada");
        assertThat(client.fetchArtifact("click", "3").content())
                .isEqualTo(createArtifact("3").content());
    }

    @Test
    void uploadIsCollectedOnlyAfterItsSessionEnds() {
        RegistryClient publisher = REGISTRY.connectClient();
        try (var _ = new BlobStore(publisher.getSession()).uploadBlob(new byte[100])) {
            assertThat(collector.collectGarbage(10).freedBytes()).isZero();
            publisher.close();
            assertThat(collector.collectGarbage(10).freedBytes()).isPositive();
        }
    }

    @Test
    void restoreKeepsCollectedVersionsRetiredFeaturesAndHistory(@TempDir Path directory) throws IOException {
        new RolloutAdmin(client).undeployModel("click", null, createRequest());
        new CatalogAdmin(client).setRetired(List.of("age"), true);
        collector.collectGarbage(1);
        Path file = directory.resolve("backup.zip");
        new RecoveryAdmin(client).createBackup(file);

        REGISTRY.selectNewChroot();
        RegistryClient restored = REGISTRY.connectClient();
        new RecoveryAdmin(restored).restoreBackup(file);
        assertThatThrownBy(() -> restored.fetchArtifact("click", "1")).hasMessageContaining("garbage-collected");
        assertThat(new CatalogAdmin(restored).listRetiredFeatures()).containsExactly("age");
        assertThat(new RolloutAdmin(restored).getDeployment("click").history()).hasSize(2);
    }

    @Test
    void manifestHasKeyUnknownToRelease01OnlyIfScoresDependOnIt() {
        List<String> releasedKeys = List.of(
                "model",
                "version",
                "sha256",
                "size",
                "signature_id",
                "feature_count",
                "published_by",
                "published_at",
                "blobs");
        JsonNode plain = Json.MAPPER.valueToTree(admin.publishVersion(createArtifact("3", CTR), 40, ALL_TREES, "ada"));
        assertThat(plain.fieldNames()).toIterable().containsExactlyElementsOf(releasedKeys);
        JsonNode withOptions = Json.MAPPER.valueToTree(publishWithOptions("4"));
        assertThat(withOptions.at("/import_options/trees").asText()).isEqualTo("all");
    }

    @Test
    void optionsAndVerificationSurviveCollectionAndRestore(@TempDir Path directory) throws IOException {
        publishWithOptions("3");
        assertThat(collector.collectGarbage(0).collectedVersions()).contains(new ModelVersion("click", "3"));
        assertThatThrownBy(() -> admin.publishVersion(createArtifact("3", CTR), "bob"))
                .hasMessageContaining("options that give other scores (--trees=all)");
        ModelManifest manifest = publishWithOptions("3");
        Path file = directory.resolve("backup.zip");
        new RecoveryAdmin(client).createBackup(file);

        REGISTRY.selectNewChroot();
        RegistryClient restored = REGISTRY.connectClient();
        new RecoveryAdmin(restored).restoreBackup(file);
        assertThat(restored.fetchArtifact("click", "3").importOptions()).isEqualTo(ALL_TREES);
        assertThat(new ModelAdmin(restored).findVerifications(List.of(manifest)))
                .containsExactly(new VerificationRecord("click", "3", 40, ALL_TREES));
    }

    private ModelManifest publishWithOptions(String version) {
        ModelArtifact artifact = createArtifact(version, CTR);
        return admin.publishVersion(
                new ModelArtifact("click", version, artifact.content(), artifact.signature(), ALL_TREES),
                40,
                ALL_TREES,
                "ada");
    }

    @Test
    void backupAndRestoreNeverOverwrite(@TempDir Path directory) throws IOException {
        RecoveryAdmin recovery = new RecoveryAdmin(client);
        Path file = directory.resolve("backup.zip");
        assertThat(recovery.createBackup(file).versionCount()).isEqualTo(2);
        assertThatThrownBy(() -> recovery.createBackup(file)).hasMessageContaining("already exists");
        assertThatThrownBy(() -> recovery.restoreBackup(file)).hasMessageContaining("has deployments of [click]");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 500));
        assertThatThrownBy(() -> recovery.restoreBackup(file)).hasMessageContaining("truncated");
    }
}
