package io.trimfan.leaf;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.Network;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.network.Input;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.Program;
import io.trimfan.model.network.ProgramBuilder;
import io.trimfan.model.network.ScalarType;
import java.util.List;

/** Versions of the model {@code click}, each of which multiplies one feature by a weight. The digest is that feature's name. */
final class TestModels {
    static final Catalog CATALOG = Catalog.of(List.of(
            Feature.of("likes", Scope.CANDIDATE, ValueType.INT32),
            Feature.of("views", Scope.CANDIDATE, ValueType.INT32)));

    private TestModels() {}

    static LoadedModel createVersionOfEveryFeature(String version) {
        String json = """
                {"format": "linear", "bias": 0, "terms": [{"feature": "likes", "weight": 1}, {"feature": "views", "weight": 1}]}""";
        return new LoadedModel(
                new ModelVersion("click", version), ModelImporter.importModel(json.getBytes(UTF_8), CATALOG));
    }

    /** The outputs are likes and twice the likes. */
    static LoadedModel createVersionWithTwoOutputs(String version) {
        ProgramBuilder builder = new ProgramBuilder();
        int likes =
                builder.addInput(0, 0, () -> new Input(CATALOG.getFeatures().getFirst(), 0, ScalarType.FLOAT, 0, null));
        Program program = builder.buildProgram(new int[] {likes, builder.applyOperation(Operation.ADD, likes, likes)});
        return new LoadedModel(new ModelVersion("click", version), new Network(program, List.of("once", "twice")));
    }

    static LoadedModel createVersion(String version, String featureName, int weight) {
        String json = """
                {"format": "linear", "bias": 0, "terms": [{"feature": "%s", "weight": %d}]}""".formatted(featureName, weight);
        return new LoadedModel(
                new ModelVersion("click", version),
                ModelImporter.importModel(json.getBytes(UTF_8), CATALOG),
                featureName);
    }
}
