package io.trimfan.systemtest.model;

import static io.trimfan.systemtest.model.JsonScores.readScores;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.model.testing.ModelFixture;
import io.trimfan.systemtest.Cli;
import io.trimfan.systemtest.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Serves every model fixture from one real cluster, and checks the offline commands against it.
 *
 * <p>Several data sets use the same IDs, and define features {@code f1}, {@code f2}, ... differently. So each gets its
 * own ID prefix, and its own group, whose one-letter name replaces that {@code f}.
 */
class LiveFixtureTest {
    private static final Pattern ID_FIELD = Pattern.compile("\"id\": ?\"(\\d+)\"");
    private static final Pattern FEATURE_NAMES_SECTION = Pattern.compile("(?s)feature_names.*?feature_(types|infos)");
    private static final ModelFixture UNNAMED_FIXTURE = ModelFixture.of("public-data/xgb-unnamed-deep");
    private static final ModelFixture SAMPLE_FIXTURE = ModelFixture.of("synthetic/lgb-category-values");

    private record DataSet(String group, List<String> candidateIds) {
        String renameFeatures(String text) {
            return text.replaceAll("\\bf(?=\\d)", group);
        }
    }

    private static final Map<Path, DataSet> dataSetByDirectory = new HashMap<>();

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(1, spec -> spec.replicaCount(1));
        Map<Signature, String> groupByCatalog =
                new HashMap<>(Map.of(UNNAMED_FIXTURE.readCatalog().getUnionSignature(), "f"));
        for (ModelFixture fixture : ModelFixture.listSupportedFixtures()) {
            if (!dataSetByDirectory.containsKey(fixture.getDataDirectory())) {
                String group = groupByCatalog.computeIfAbsent(
                        fixture.readCatalog().getUnionSignature(),
                        _ -> Character.toString('A' + groupByCatalog.size()));
                dataSetByDirectory.put(
                        fixture.getDataDirectory(), loadDataSet(fixture, group, 10 + dataSetByDirectory.size()));
            }
        }
    }

    private static DataSet loadDataSet(ModelFixture fixture, String group, int idPrefix) throws IOException {
        Matcher ids = ID_FIELD.matcher(Files.readString(fixture.getRowsFile()));
        DataSet dataSet = new DataSet(
                group, ids.results().map(id -> idPrefix + id.group(1)).toList());
        String rows = dataSet.renameFeatures(ids.replaceAll("\"id\":" + idPrefix + "$1"));
        String catalog = dataSet.renameFeatures(Files.readString(fixture.getCatalogFile()))
                .replace("\"scope\"", "\"group\":\"%s\",\"scope\"".formatted(group));
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", catalog));
        cluster.runCommand(
                "features", "load", cluster.writeFile("rows.jsonl", rows), "--scope=candidate", "--group", group);
        return dataSet;
    }

    @ParameterizedTest
    @MethodSource("io.trimfan.model.testing.ModelFixture#listSupportedFixtures")
    void clusterAndCommandsEqualLibrary(ModelFixture fixture, @TempDir Path directory) throws IOException {
        DataSet dataSet = dataSetByDirectory.get(fixture.getDataDirectory());
        String artifact = FEATURE_NAMES_SECTION
                .matcher(new String(fixture.readArtifact(), ISO_8859_1))
                .replaceFirst(section -> Matcher.quoteReplacement(dataSet.renameFeatures(section.group())));
        Path modelFile = Files.writeString(directory.resolve("model"), artifact, ISO_8859_1);
        String version = fixture.toString().replace('/', '-');

        Path rowsFile = Files.writeString(
                directory.resolve("rows"), dataSet.renameFeatures(Files.readString(fixture.getRowsFile())));

        List<Object> arguments = new ArrayList<>(List.of(
                "model",
                "publish",
                "fixture",
                modelFile,
                "--version",
                version,
                "--verify",
                rowsFile,
                fixture.getExpectedFile()));
        arguments.addAll(toFlags(fixture.readUnverifiableOptions()));
        cluster.runCommand(arguments.toArray());

        JsonNode scores = deployAndScore(version, dataSet.candidateIds(), /* debug= */ false)
                .at("/results/0");

        fixture.assertPredictions(readScores(scores));
        assertThat(readScores(scoreOffline(fixture, fixture.getRowsFile(), /* raw= */ false)))
                .isEqualTo(readScores(scores));
        fixture.assertRawScores(readScores(scoreOffline(fixture, fixture.getRowsFile(), /* raw= */ true)));
        JsonNode summary = inspectModel(fixture);
        assertThat(summary.get("signature_id").asText())
                .isEqualTo(fixture.importModel().getSignature().getId().toString());
        assertThat(summary.get("features"))
                .map(JsonNode::asText)
                .containsExactlyInAnyOrderElementsOf(fixture.readExpectedFeatureNames());
    }

    @Test
    void debugInputsReproduceScoredAndUnscoredCandidates() throws IOException {
        List<String> knownIds =
                dataSetByDirectory.get(SAMPLE_FIXTURE.getDataDirectory()).candidateIds();
        List<String> candidateIds = List.of(knownIds.getFirst(), "-1", knownIds.getLast());
        cluster.runCommand(
                "model", "publish", "fixture", SAMPLE_FIXTURE.getModelFile(), "--version=debug", "--no-verify");
        JsonNode response = deployAndScore("debug", candidateIds, /* debug= */ true);
        String rows = response.get("debug_inputs")
                .valueStream()
                .map(JsonNode::toString)
                .collect(joining("\n"));

        JsonNode scores = scoreOffline(SAMPLE_FIXTURE, cluster.writeFile("debug.jsonl", rows), /* raw= */ false)
                .get("scores");

        assertThat(scores).map(JsonNode::isNull).containsExactly(false, true, false);
        assertThat(scores).isEqualTo(response.at("/results/0/scores"));
    }

    @Test
    void failedVerificationPublishesNothing() {
        publishVerified(ModelFixture.of("synthetic/lgb-regression")).assertFailure("verification failed", "row 1");
        // Other content under a published version would be refused.
        JsonNode result = publishVerified(SAMPLE_FIXTURE).assertSuccess().parseJson();
        assertThat(result.get("verified_row_count").asInt()).isEqualTo(70);
    }

    @Test
    void publishRefusesUnsupportedModels() {
        Path multiTargetFile =
                ModelFixture.of("synthetic/xgb3-refused-multi-quantile").getModelFile();
        cluster.tryCommand("model", "publish", "refused", multiTargetFile, "--version=1")
                .assertFailure("outputs per row");
        Path linearFile = cluster.writeFile("linear.json", """
                {"format":"linear","terms":[{"feature":"height","weight":1}]}""");
        cluster.tryCommand("model", "publish", "refused", linearFile, "--version=1")
                .assertFailure("missing from the catalog: 'height'");
    }

    private static JsonNode deployAndScore(String version, List<String> candidateIds, boolean debug) {
        cluster.runCommand(
                "model",
                "deploy",
                "fixture",
                "--version",
                version,
                "--partitions=p0",
                "--force",
                "--allow-category-mismatch=media_code");
        String request = "{\"user_id\":1,\"candidate_ids\":%s,\"deadline_ms\":10000,\"debug\":%s}"
                .formatted(candidateIds, debug);
        return await().atMost(TestCluster.TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(
                        () -> cluster.scoreJson(request),
                        response -> response.at("/results/0/version").asText().equals(version));
    }

    private static Cli.Result publishVerified(ModelFixture fixture) {
        return cluster.tryCommand(
                "model",
                "publish",
                "verified",
                fixture.getModelFile(),
                "--version=1",
                "--json",
                "--verify",
                SAMPLE_FIXTURE.getRowsFile(),
                SAMPLE_FIXTURE.getExpectedFile());
    }

    private static JsonNode inspectModel(ModelFixture fixture) throws IOException {
        return runOffline("inspect", fixture);
    }

    private static JsonNode scoreOffline(ModelFixture fixture, Path rowsFile, boolean raw) throws IOException {
        return runOffline("score", fixture, "--input=" + rowsFile, "--raw=" + raw);
    }

    private static JsonNode runOffline(String command, ModelFixture fixture, String... flags) throws IOException {
        List<Object> arguments = new ArrayList<>(
                List.of("model", command, fixture.getModelFile(), "--catalog", fixture.getCatalogFile(), "--json"));
        arguments.addAll(List.of(flags));
        arguments.addAll(toFlags(fixture.readOptions()));
        return Cli.runCommand(arguments.toArray()).assertSuccess().parseJson();
    }

    private static List<String> toFlags(ImportOptions options) {
        return Splitter.on(' ').omitEmptyStrings().splitToList(options.toString());
    }
}
