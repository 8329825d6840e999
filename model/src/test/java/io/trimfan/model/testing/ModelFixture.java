package io.trimfan.model.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Floats;
import io.trimfan.core.Json;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.offline.InputRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A trained model with the scores that its library computed; see fixtures/models/README.md. */
public record ModelFixture(Path directory) {
    private static final Path ROOT_DIRECTORY =
            Path.of("../fixtures/models").toAbsolutePath().normalize();
    private static final double PREDICTION_TOLERANCE = 1e-6;

    public static ModelFixture of(String name) {
        return new ModelFixture(ROOT_DIRECTORY.resolve(name));
    }

    /** Returns every fixture with one output per row, and the multi-class ones. */
    public static List<ModelFixture> listSupportedFixtures() throws IOException {
        List<ModelFixture> fixtures = new ArrayList<>();
        try (Stream<Path> files = Files.walk(ROOT_DIRECTORY)) {
            for (Path file : files.filter(path -> path.endsWith("expected.json"))
                    .sorted()
                    .toList()) {
                ModelFixture fixture = new ModelFixture(file.getParent());
                if (fixture.readExpected("raw").getFirst().isNumber()
                        || fixture.toString().contains("multiclass")) {
                    fixtures.add(fixture);
                }
            }
        }
        return fixtures;
    }

    public Path getModelFile() {
        return Stream.of("model.json", "model.ubj", "model.txt")
                .map(directory::resolve)
                .filter(Files::exists)
                .findFirst()
                .orElseThrow();
    }

    public Path getCatalogFile() {
        return getDataDirectory().resolve("catalog.json");
    }

    public Path getRowsFile() {
        return getDataDirectory().resolve("candidates.jsonl");
    }

    public Path getExpectedFile() {
        return directory.resolve("expected.json");
    }

    /** Returns the directory of the catalog and rows, which the synthetic fixtures share. */
    public Path getDataDirectory() {
        return Files.exists(directory.resolve("catalog.json")) ? directory : directory.getParent();
    }

    public Catalog readCatalog() throws IOException {
        return Catalog.parse(Files.readAllBytes(getCatalogFile()));
    }

    public byte[] readArtifact() throws IOException {
        return ModelImporter.readArtifact(getModelFile());
    }

    public Model importModel() throws IOException {
        return ModelImporter.importModel(readArtifact(), readCatalog(), readOptions());
    }

    /** Returns the options under which the model scores as its library did. */
    public ImportOptions readOptions() throws IOException {
        JsonNode options = Json.MAPPER.readTree(getExpectedFile().toFile()).get("options");
        return options == null ? ImportOptions.DEFAULT : Json.MAPPER.treeToValue(options, ImportOptions.class);
    }

    /** Returns the options that verification cannot select: a hinge's predictions are too coarse to tell them apart. */
    public ImportOptions readUnverifiableOptions() throws IOException {
        return toString().endsWith("binary-hinge") ? readOptions() : ImportOptions.DEFAULT;
    }

    public List<Map<String, FeatureValue>> readRows() throws IOException {
        Catalog catalog = readCatalog();
        List<Map<String, FeatureValue>> rows = new ArrayList<>();
        InputRows.forEachRow(getRowsFile(), catalog, catalog.getUnionSignature(), rows::add);
        return rows;
    }

    public List<String> readExpectedFeatureNames() throws IOException {
        return readExpected("features_read").stream().map(JsonNode::asText).toList();
    }

    /** Asserts bit-for-bit equality with the library's raw scores, rounded to float32. */
    public void assertRawScores(float[] actual) throws IOException {
        assertThat(actual)
                .as("raw scores of %s", this)
                .isEqualTo(Floats.toArray(
                        readScores("raw").stream().map(JsonNode::doubleValue).toList()));
    }

    public void assertPredictions(float[] actual) throws IOException {
        List<JsonNode> predictions = readScores("prediction");
        assertThat(actual).hasSize(predictions.size());
        for (int row = 0; row < actual.length; row++) {
            double expected = predictions.get(row).doubleValue();
            assertThat((double) actual[row])
                    .as("prediction %d of %s", row, this)
                    .isCloseTo(expected, within(PREDICTION_TOLERANCE * Math.abs(expected)));
        }
    }

    /** Returns each row's outputs, row by row. */
    private List<JsonNode> readScores(String key) throws IOException {
        return readExpected(key).stream()
                .flatMap(row -> row.isArray() ? row.valueStream() : Stream.of(row))
                .toList();
    }

    private List<JsonNode> readExpected(String key) throws IOException {
        return Json.MAPPER
                .readTree(getExpectedFile().toFile())
                .get(key)
                .valueStream()
                .toList();
    }

    @Override
    public String toString() {
        return ROOT_DIRECTORY.relativize(directory).toString();
    }
}
