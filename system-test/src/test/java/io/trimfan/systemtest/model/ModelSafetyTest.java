package io.trimfan.systemtest.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.testing.ModelFixture;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.systemtest.Cli;
import io.trimfan.systemtest.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The refusals of {@code model publish}, {@code model deploy} and the rollout commands. */
class ModelSafetyTest {
    private static final ModelFixture CONTINUED = ModelFixture.of("ambiguous/xgb-continued-training");

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static RegistryClient registry;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(2, spec -> spec.replicaCount(1));
        registry = cluster.connectRegistry();
        cluster.runCommand("catalog", "apply", CONTINUED.getCatalogFile());
        cluster.runCommand("features", "load", CONTINUED.getRowsFile(), "--scope=candidate");
    }

    @AfterEach
    void undeployModels() {
        new RolloutAdmin(registry)
                .listDeployments()
                .forEach(deployment -> cluster.runCommand("model", "undeploy", deployment.model()));
    }

    @Test
    void treeModelIsVerifiedUnlessDeclined() {
        ModelFixture fixture = ModelFixture.of("ambiguous/lgb-codes-original");
        publishModel("state", "1", fixture).assertFailure("--verify ROWS EXPECTED", "--no-verify");
        publishModel("state", "1", fixture, "--no-verify").assertSuccess();
        assertThat(describeVersion("state").get("verification").asText()).isEqualTo("unverified");

        publishModel("state", "1", fixture, "--verify", fixture.getRowsFile(), fixture.getExpectedFile())
                .assertSuccess();
        publishModel("state", "1", fixture).assertSuccess();
        assertThat(describeVersion("state").get("verification").asText()).isEqualTo("verified");
        assertThat(describeVersion("state").get("verified_row_count").asInt()).isEqualTo(40);
    }

    @Test
    void decisionIsRequiredStoredAndImmutable(@TempDir Path directory) {
        Cli.runCommand(
                        "model",
                        "score",
                        CONTINUED.getModelFile(),
                        "--catalog=" + CONTINUED.getCatalogFile(),
                        "--input=" + CONTINUED.getRowsFile())
                .assertFailure("--trees=best or --trees=all");
        publishModel("decided", "1", CONTINUED, "--no-verify").assertFailure("--trees=best or --trees=all");
        publishModel("decided", "1", CONTINUED, "--no-verify", "--trees=all").assertSuccess();
        assertThat(describeVersion("decided").at("/options/trees").asText()).isEqualTo("all");
        publishModel("decided", "1", CONTINUED, "--no-verify", "--trees=best").assertFailure("immutable");

        publishModel("decided", "2", CONTINUED, "--no-verify", "--trees=best").assertSuccess();
        assertThat(cluster.runCommand(
                                "model", "download", "decided", "--version=2", "--output", directory.resolve("model"))
                        .stdout())
                .contains("Score it with --trees=best");
    }

    @Test
    void publishedVersionLoadsAlthoughItsFileIsNowRefused() throws IOException {
        ModelFixture fixture = ModelFixture.of("ambiguous/xgb-sparse-flags");
        byte[] content = fixture.readArtifact();
        var signature =
                ModelImporter.importModel(content, fixture.readCatalog()).getSignature();
        new ModelAdmin(registry).publishVersion(new ModelArtifact("old", "1", content, signature), "ada");

        deployModel("old", "1", "p0").assertSuccess();
        publishModel("old", "1", fixture).assertSuccess();
        publishModel("old", "2", fixture, "--no-verify").assertFailure("--zeros=missing");
    }

    @ParameterizedTest
    @CsvSource({"lgb,lgb", "xgb,xgb", "lgb,xgb"})
    void refusesVersionThatReadsCodesDifferently(String firstLibrary, String nextLibrary) {
        String model = firstLibrary + "-" + nextLibrary;
        String otherModel = model + "-other";
        publishCodesModel(model, "original", firstLibrary);
        publishCodesModel(model, "appended", nextLibrary);
        publishCodesModel(model, "shifted", nextLibrary);
        publishCodesModel(otherModel, "shifted", nextLibrary);
        deployModel(model, "original", "p0").assertSuccess();

        String[] expectedMessage = {"'media_code'", "code 0 is 'carousel'", "'photo' in version 'original'"};
        deployModel(model, "shifted", "p0", "--force").assertFailure(expectedMessage);
        deployModel(otherModel, "shifted", "p1").assertFailure(expectedMessage);
        cluster.tryCommand("rollout", "start", model, "--version=shifted", "--percent=50")
                .assertFailure(expectedMessage);
        cluster.tryCommand("rollout", "rollback", model, "--to=shifted").assertFailure(expectedMessage);

        deployModel(model, "appended", "p0").assertSuccess();
        deployModel(model, "shifted", "p0", "--allow-category-mismatch=media_code")
                .assertSuccess();
        // Only the rollback targets disagree now.
        deployModel(otherModel, "shifted", "p1").assertFailure("'photo' in version 'appended'");
        cluster.runCommand("rollout", "rollback", model, "--to=appended");
    }

    @Test
    void takingLastPartitionOfAnotherModelRequiresForce() {
        publishCodesModel("first", "original", "lgb");
        publishCodesModel("second", "original", "lgb");
        deployModel("first", "original", "p0,p1").assertSuccess();
        assertThat(deployModel("second", "original", "p1").assertSuccess().stdout())
                .contains("partition p1 stops serving model 'first'");

        deployModel("second", "original", "p0").assertFailure("model 'first' serves only on [p0]", "--force");
        assertThat(new RolloutAdmin(registry).getDeployment("first").listVersionsInUse())
                .containsExactly("original");

        assertThat(deployModel("second", "original", "p0", "--force")
                        .assertSuccess()
                        .stdout())
                .contains("model 'first', which is undeployed");
    }

    private static void publishCodesModel(String model, String version, String library) {
        ModelFixture fixture = ModelFixture.of("ambiguous/%s-codes-%s".formatted(library, version));
        publishModel(model, version, fixture, "--no-verify").assertSuccess();
    }

    private static Cli.Result publishModel(String model, String version, ModelFixture fixture, Object... flags) {
        return runCommand(Stream.of("model", "publish", model, fixture.getModelFile(), "--version", version), flags);
    }

    private static Cli.Result deployModel(String model, String version, String partitions, Object... flags) {
        return runCommand(Stream.of("model", "deploy", model, "--version", version, "--partitions", partitions), flags);
    }

    private static Cli.Result runCommand(Stream<Object> arguments, Object[] flags) {
        return cluster.tryCommand(Stream.concat(arguments, Stream.of(flags)).toArray());
    }

    private static JsonNode describeVersion(String model) {
        return cluster.runCommand("model", "list", model, "--json").parseJson().at("/versions/0");
    }
}
