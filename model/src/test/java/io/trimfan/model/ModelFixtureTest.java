package io.trimfan.model;

import static io.trimfan.model.testing.ScoreAssertions.computeEqualScores;
import static io.trimfan.model.testing.ScoreAssertions.computeVectorScores;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.offline.FileScorer;
import io.trimfan.model.testing.ModelFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares imported models with the scores of XGBoost and LightGBM themselves. */
@ParameterizedClass
@MethodSource("io.trimfan.model.testing.ModelFixture#listSupportedFixtures")
class ModelFixtureTest {
    private final ModelFixture fixture;
    private final Model model;

    ModelFixtureTest(ModelFixture fixture) throws IOException {
        this.fixture = fixture;
        model = fixture.importModel();
    }

    @Test
    void signatureListsExactlyTheFeaturesRead() throws IOException {
        assertThat(model.getSignature().getFeatures())
                .as("%s", fixture)
                .map(Feature::name)
                .containsExactlyInAnyOrderElementsOf(fixture.readExpectedFeatureNames());
        Catalog signatureCatalog = Catalog.of(model.getSignature().getFeatures());
        assertThat(ModelImporter.importModel(fixture.readArtifact(), signatureCatalog, fixture.readOptions()))
                .isEqualTo(model);
    }

    @Test
    void referenceScorerEqualsLibrary() throws IOException {
        Catalog catalog = fixture.readCatalog();
        fixture.assertRawScores(FileScorer.scoreFile(model.withoutLink(), catalog, fixture.getRowsFile()));
        fixture.assertPredictions(FileScorer.scoreFile(model, catalog, fixture.getRowsFile()));
    }

    @Test
    void vectorScorerEqualsLibrary() throws IOException {
        fixture.assertRawScores(computeVectorScores(model.withoutLink(), fixture.readRows()));
        fixture.assertPredictions(computeEqualScores(model, fixture.readRows()));
    }
}
