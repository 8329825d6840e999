package io.trimfan.model.testing;

import com.google.common.primitives.Floats;
import io.trimfan.core.Json;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.offline.InputRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A network from one of PyTorch's exporters, with PyTorch's outputs; see fixtures/onnx/README.md. */
public record OnnxFixture(String name) {
    private static final Path DIRECTORY =
            Path.of("../fixtures/onnx").toAbsolutePath().normalize();
    public static final Path CATALOG_FILE = DIRECTORY.resolve("catalog.json");
    public static final Path ROWS_FILE = DIRECTORY.resolve("rows.jsonl");

    public static List<OnnxFixture> listFixtures() throws IOException {
        try (Stream<Path> files = Files.list(DIRECTORY)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(fileName -> fileName.endsWith(".onnx"))
                    .sorted()
                    .map(fileName -> new OnnxFixture(fileName.replace(".onnx", "")))
                    .toList();
        }
    }

    public static Catalog readCatalog() throws IOException {
        return Catalog.parse(Files.readAllBytes(CATALOG_FILE));
    }

    public static List<Map<String, FeatureValue>> readRows() throws IOException {
        Catalog catalog = readCatalog();
        List<Map<String, FeatureValue>> rows = new ArrayList<>();
        InputRows.forEachRow(ROWS_FILE, catalog, catalog.getUnionSignature(), rows::add);
        return rows;
    }

    public Path getModelFile() {
        return DIRECTORY.resolve(name + ".onnx");
    }

    public Path getExpectedFile() {
        return DIRECTORY.resolve(name.replaceFirst("\\.\\w+$", ".expected.json"));
    }

    public byte[] readArtifact() throws IOException {
        return Files.readAllBytes(getModelFile());
    }

    /** Returns each row's outputs, row by row. */
    public float[] readExpectedScores() throws IOException {
        return Floats.concat(Json.MAPPER.readValue(getExpectedFile().toFile(), float[][].class));
    }
}
