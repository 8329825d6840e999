package io.trimfan.model.offline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ImportOptions.Trees;
import io.trimfan.core.deployment.ImportOptions.Zeros;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.Model;
import io.trimfan.model.offline.ModelResolver.Resolution;
import io.trimfan.model.testing.ModelFixture;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ModelResolverTest {
    private static final ModelFixture CONTINUED = ModelFixture.of("ambiguous/xgb-continued-training");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ambiguous/xgb-continued-training         | Pass --trees=best or --trees=all
            public-data/xgb-early-stopping           | Pass --trees=best or --trees=all
            category-lists/xgb-sliced                | no category list for feature 'tier_code'
            synthetic/xgb2-category-codes            | Pass --stored-categories=codes
            category-lists/xgb-number-text-values    | Pass --stored-categories=values or --stored-categories=codes
            category-lists/xgb-polars-dish           | Pass --intact-categories
            ambiguous/xgb-sparse-flags               | feature 'is_friend', which is not nullable
            ambiguous/xgb-sparse-counts              | Pass --zeros=missing or --zeros=value
            ambiguous/xgb-sparse-reals               | Pass --zeros=missing or --zeros=value
            public-data/xgb-unnamed-deep             | Pass --zeros=missing or --zeros=value
            category-lists/xgb-polars-town           | Pass --intact-categories
            ambiguous/xgb-sparse-counts-exact        | Pass --zeros=missing or --zeros=value
            ambiguous/lgb-list-of-numeric-column     | Pass --category-columns=tier or --category-columns=position
            ambiguous/lgb-list-of-categorical-column | Pass --category-columns=position or --category-columns=tier
            """)
    void refusesAmbiguousFile(String fixtureName, String expectedMessage) throws IOException {
        ModelResolver resolver = createResolver(ModelFixture.of(fixtureName), ImportOptions.DEFAULT);
        assertThatThrownBy(resolver::resolveModel).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @MethodSource("io.trimfan.model.testing.ModelFixture#listSupportedFixtures")
    void optionsAndVerificationBothSelectTheLibrarysScores(ModelFixture fixture) throws IOException {
        Model expected = fixture.importModel();
        assertThat(createResolver(fixture, fixture.readOptions()).resolveModel().model())
                .isEqualTo(expected);

        Resolution verified = resolveByVerification(fixture, fixture);
        assertThat(verified.model()).isEqualTo(expected);
        assertThat(verified.decisions()).isEqualTo(fixture.readOptions());
    }

    @Test
    void leafNeedsOptionsOnlyIfTheyChangeTheModel() throws IOException {
        Resolution best =
                createResolver(CONTINUED, ImportOptions.of(Trees.BEST)).resolveModel();
        assertThat(best.decisions()).isEqualTo(ImportOptions.of(Trees.BEST));
        assertThat(best.importOptions()).isEqualTo(ImportOptions.DEFAULT);
        assertThat(createResolver(CONTINUED, ImportOptions.of(Trees.ALL))
                        .resolveModel()
                        .importOptions())
                .isEqualTo(ImportOptions.of(Trees.ALL));
    }

    @Test
    void refusesVerificationThatAcceptsSeveralAlternatives() throws IOException {
        ModelResolver resolver = createResolver(CONTINUED, ImportOptions.DEFAULT);
        assertThatThrownBy(() -> resolver.resolveModel(_ -> 1))
                .hasMessageContaining("score the same with '--trees=best' and with '--trees=all'");
    }

    @Test
    void invalidRowsEliminateNoAlternative() throws IOException {
        ModelResolver resolver = createResolver(CONTINUED, ImportOptions.DEFAULT);
        AtomicInteger callCount = new AtomicInteger();
        assertThatThrownBy(() -> resolver.resolveModel(_ -> {
                    if (callCount.getAndIncrement() > 0) {
                        throw TrimfanException.invalidArgument("there are 0 rows");
                    }
                    return 1;
                }))
                .hasMessage("there are 0 rows");
    }

    @Test
    void reportsEachAlternativeThatFailsVerification() {
        assertThatThrownBy(() -> resolveByVerification(CONTINUED, ModelFixture.of("ambiguous/xgb-sparse-flags")))
                .hasMessageContainingAll("--trees=best: verification failed", "--trees=all: verification failed");
    }

    @Test
    void verificationDoesNotOverrideExplicitOption() throws IOException {
        ModelFixture fixture = ModelFixture.of("ambiguous/xgb-sparse-reals");
        ModelResolver resolver = createResolver(fixture, ImportOptions.of(Zeros.VALUE));
        assertThatThrownBy(() -> resolver.resolveModel(createVerifier(fixture)))
                .hasMessageContaining("verification failed");
    }

    @Test
    @ExpectedToFail("K30: the file of a data frame with missing=0 equals that of one with nulls")
    void refusesNullableFeaturesThatWereTrainedWithZeroAsMissing() throws IOException {
        ModelFixture fixture = ModelFixture.of("ambiguous/xgb-missing-zero");
        Catalog catalog = Catalog.of(fixture.readCatalog().getFeatures().stream()
                .map(Feature::asNullable)
                .toList());

        assertThat(new ModelResolver(fixture.readArtifact(), catalog, ImportOptions.DEFAULT).getAmbiguities())
                .isNotEmpty();
    }

    @Test
    void refusesOptionOfAnotherFormat() {
        assertThatThrownBy(() -> createResolver(ModelFixture.of("synthetic/lgb-binary"), ImportOptions.of(Trees.ALL)))
                .hasMessageContaining("apply to XGBoost");
    }

    private static ModelResolver createResolver(ModelFixture fixture, ImportOptions options) throws IOException {
        return new ModelResolver(fixture.readArtifact(), fixture.readCatalog(), options);
    }

    private static Resolution resolveByVerification(ModelFixture fixture, ModelFixture expectedScores)
            throws IOException {
        return createResolver(fixture, fixture.readUnverifiableOptions()).resolveModel(createVerifier(expectedScores));
    }

    private static ModelResolver.Verifier createVerifier(ModelFixture fixture) throws IOException {
        ScoreVerifier verifier = new ScoreVerifier(fixture.getRowsFile(), fixture.getExpectedFile());
        return model -> verifier.verifyScores(model, fixture.readCatalog(), 1e-6);
    }
}
