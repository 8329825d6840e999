package io.trimfan.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.offline.FileScorer;
import io.trimfan.model.testing.ModelFixture;
import io.trimfan.model.vector.CompiledModel;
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
        fixture.assertRawScores(FileScorer.scoreFile(model.withLink(Link.IDENTITY), catalog, fixture.getRowsFile()));
        fixture.assertPredictions(FileScorer.scoreFile(model, catalog, fixture.getRowsFile()));
    }

    @Test
    void vectorScorerEqualsLibrary() throws IOException {
        ColumnBatch batch = PayloadBuilder.buildBatch(model.getSignature(), fixture.readRows());
        float[] scores = new float[batch.getRowCount()];
        CompiledModel.compile(model.withLink(Link.IDENTITY)).createScorer().scoreBatch(batch, scores);
        fixture.assertRawScores(scores);
        CompiledModel.compile(model).createScorer().scoreBatch(batch, scores);
        fixture.assertPredictions(scores);
    }
}
