package io.trimfan.microbench.scoring;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.generator.ModelSpec;
import io.trimfan.bench.generator.RowPacker;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelImporter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A model with a source of rows for it. */
record ScoringCase(Model model, ScoringCase.RowSource rowSource) {
    // The shape of the data that scripts/train_large_models.py writes.
    private static final int TRAINED_FEATURE_COUNT = 200;
    private static final int TRAINED_DENSE_FEATURE_COUNT = 140;

    interface RowSource {
        Map<String, FeatureValue> getRow(int requestIndex, int candidateIndex);
    }

    /** Loads {@code WORKLOAD_FILE:MODEL_INDEX}, or a model file that scripts/train_large_models.py wrote. */
    static ScoringCase load(String name) throws IOException {
        int separator = name.lastIndexOf(':');
        return separator < 0
                ? loadTrainedModel(Path.of(name))
                : loadWorkloadModel(
                        Path.of(name.substring(0, separator)), Integer.parseInt(name.substring(separator + 1)));
    }

    List<Map<String, FeatureValue>> getRows(int requestIndex, int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(row -> rowSource.getRow(requestIndex, requestIndex * rowCount + row))
                .toList();
    }

    private static ScoringCase loadWorkloadModel(Path file, int modelIndex) {
        Dataset dataset = new Dataset(Workload.read(file));
        ModelSpec spec = new ModelGenerator(dataset).getModel(modelIndex, ModelGenerator.INITIAL_VERSION);
        Map<Scope, RowPacker> packers = spec.getFeatures().stream()
                .collect(Collectors.groupingBy(
                        feature -> feature.getDefinition().scope(),
                        Collectors.collectingAndThen(Collectors.toList(), RowPacker::new)));
        Model model = ModelImporter.importModel(spec.toArtifact(), GeneratedFeature.toCatalog(spec.getFeatures()));
        return new ScoringCase(model, (requestIndex, candidateIndex) -> {
            Map<String, FeatureValue> values = new HashMap<>();
            packers.forEach((scope, packer) -> {
                long rowSeed = dataset.getRowSeed(scope, scope.isPerCandidate() ? candidateIndex : requestIndex, 0);
                values.putAll(Row.of(1, List.of(packer.packRow(rowSeed))).toValues());
            });
            return values;
        });
    }

    private static ScoringCase loadTrainedModel(Path file) throws IOException {
        List<Feature> features = new ArrayList<>();
        for (int index = 0; index < TRAINED_FEATURE_COUNT; index++) {
            Feature feature = Feature.of("f" + index, Scope.CANDIDATE, ValueType.FLOAT32);
            features.add(index < TRAINED_DENSE_FEATURE_COUNT ? feature : feature.asNullable());
        }
        FloatBuffer values = ByteBuffer.wrap(Files.readAllBytes(file.resolveSibling("rows.bin")))
                .order(LITTLE_ENDIAN)
                .asFloatBuffer();
        List<Map<String, FeatureValue>> rows = new ArrayList<>();
        while (values.hasRemaining()) {
            Map<String, FeatureValue> row = new HashMap<>();
            features.forEach(feature -> row.put(feature.name(), FeatureValue.ofDoubles(feature, values.get())));
            rows.add(row);
        }
        Model model = ModelImporter.importModel(Files.readAllBytes(file), Catalog.of(features));
        return new ScoringCase(model, (_, candidateIndex) -> rows.get(candidateIndex % rows.size()));
    }
}
