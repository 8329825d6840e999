package io.trimfan.model.onnx;

import static io.trimfan.model.testing.ScoreAssertions.assertClose;
import static io.trimfan.model.testing.ScoreAssertions.computeEqualScores;
import static io.trimfan.model.testing.ScoreAssertions.computeReferenceScores;
import static org.assertj.core.api.Assertions.assertThat;

import ai.onnxruntime.OrtException;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.testing.OnnxFixture;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what PyTorch's exporters write with PyTorch and ONNX Runtime. */
@ParameterizedClass
@MethodSource("io.trimfan.model.testing.OnnxFixture#listFixtures")
class OnnxFixtureTest {
    private static final double TOLERANCE = 2e-6;
    private static final int MUTATION_COUNT = 60;

    private final OnnxFixture fixture;
    private final Catalog catalog = OnnxFixture.readCatalog();
    private final List<Map<String, FeatureValue>> rows = OnnxFixture.readRows();
    private final Model model;

    OnnxFixtureTest(OnnxFixture fixture) throws IOException {
        this.fixture = fixture;
        model = ModelImporter.importModel(fixture.readArtifact(), catalog);
    }

    @Test
    void scorersEqualEachOtherAndAreCloseToBothOracles() throws IOException, OrtException {
        float[] scores = computeEqualScores(model, rows);
        assertClose(scores, fixture.readExpectedScores(), TOLERANCE);
        assertClose(scores, OnnxRuntimeOracle.scoreRows(fixture.readArtifact(), rows), TOLERANCE);
    }

    @Test
    void catalogOfOnlyTheSignatureGivesEqualScores() throws IOException {
        Model leafModel = ModelImporter.importModel(
                fixture.readArtifact(), Catalog.of(model.getSignature().getFeatures()));
        assertThat(leafModel.getSignature()).isEqualTo(model.getSignature());
        assertThat(computeReferenceScores(leafModel, rows)).isEqualTo(computeReferenceScores(model, rows));
    }

    @Test
    void damagedFileIsRefusedOrScoresEquallyInBothScorers() throws IOException {
        Random random = new Random(1);
        int refusalCount = 0;
        for (int mutation = 0; mutation < MUTATION_COUNT; mutation++) {
            byte[] artifact = fixture.readArtifact();
            artifact[random.nextInt(artifact.length)] += (byte) (random.nextBoolean() ? 1 : random.nextInt());
            try {
                computeEqualScores(ModelImporter.importModel(artifact, catalog), rows.subList(0, 2));
            } catch (TrimfanException _) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isPositive();
    }
}
