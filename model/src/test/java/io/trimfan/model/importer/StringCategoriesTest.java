package io.trimfan.model.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.Model;
import io.trimfan.model.offline.ModelResolver;
import io.trimfan.model.testing.ModelFixture;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Models that cannot read a string feature. {@code ModelFixtureTest} checks the scores of those that can. */
class StringCategoriesTest {
    private static final ModelFixture LIGHTGBM = ModelFixture.of("strings/lgb-stable");

    @ParameterizedTest
    @CsvSource({
        "strings/lgb-stable, quality",
        "strings/xgb-stable, quality",
        "synthetic/lgb-category-codes, slot",
        "synthetic/lgb-category-values, shop",
        "synthetic/xgb3-category-values, shop",
        "synthetic/xgb2-category-codes, country"
    })
    void refusesStringFeatureWithoutListOfStrings(String fixtureName, String featureName) throws IOException {
        ModelFixture fixture = ModelFixture.of(fixtureName);

        assertRefused(
                fixture.readArtifact(),
                changeType(fixture, featureName, ValueType.STRING),
                featureName,
                "list of string");
    }

    @ParameterizedTest
    @CsvSource({"\"photo\"", "7", "\"\\ud83d\""})
    void refusesListThatIsNotOfDistinctStrings(String category) throws IOException {
        String text = new String(LIGHTGBM.readArtifact(), UTF_8).replace("\"reel\"", category);

        assertRefused(text.getBytes(UTF_8), LIGHTGBM.readCatalog(), "'media_type'", "distinct");
    }

    @ParameterizedTest
    @CsvSource({
        "2, 大阪 Malmö Quito Kraków, is corrupt",
        "2, Berlin Bonn Hamburg München, --intact-categories",
        "2, München Berlin Bonn Hamburg, --intact-categories",
        "2, crêpe paella salad soup, --intact-categories",
        "4, München Berlin Bonn Hamburg, --intact-categories",
        "4, crêpe paella salad soup, --intact-categories",
        "4, Berlin Bonn Hamburg München, --intact-categories",
        "4, soup crêpe salad paella, --intact-categories",
        "2, crêpeA saladC paellaB, --intact-categories",
        "2, crêpeA paellaB saladC soupD, --intact-categories"
    })
    void refusesListWhoseOffsetsCountCharacters(int minorVersion, String words, String expectedMessage)
            throws IOException {
        ModelFixture fixture = ModelFixture.of("category-lists/xgb-polars-town");
        ObjectNode document = (ObjectNode) Json.MAPPER.readTree(fixture.readArtifact());
        document.putArray("version").add(3).add(minorVersion).add(0);
        ObjectNode list = (ObjectNode) document.at("/learner/gradient_booster/model/cats/enc/0");
        ArrayNode offsets = list.putArray("offsets").add(0);
        StringBuilder text = new StringBuilder();
        for (String word : words.split(" ", -1)) {
            offsets.add(text.append(word).length());
        }
        ArrayNode values = list.putArray("values");
        for (byte value : Arrays.copyOf(text.toString().getBytes(UTF_8), text.length())) {
            values.add(value);
        }
        byte[] artifact = Json.toBytes(document);

        assertRefused(artifact, fixture.readCatalog(), "'town'", "3.4", expectedMessage);
        assertThat(resolveModel(artifact, changeType(fixture, "town", ValueType.INT32))
                        .getSignature()
                        .getFeatures())
                .hasSize(1);
    }

    @Test
    void refusesLinearTermOnString() throws IOException {
        byte[] artifact = """
                {"format":"linear","terms":[{"feature":"media_type","weight":1}]}""".getBytes(UTF_8);

        assertRefused(artifact, LIGHTGBM.readCatalog(), "'media_type'", "only a tree model");
    }

    private static Catalog changeType(ModelFixture fixture, String featureName, ValueType type) throws IOException {
        List<Feature> features = fixture.readCatalog().getFeatures().stream()
                .map(feature -> feature.name().equals(featureName)
                        ? Feature.of(featureName, Scope.CANDIDATE, type).asNullable()
                        : feature)
                .toList();
        return Catalog.of(features);
    }

    private static Model resolveModel(byte[] artifact, Catalog catalog) {
        return new ModelResolver(artifact, catalog, ImportOptions.DEFAULT)
                .resolveModel()
                .model();
    }

    private static void assertRefused(byte[] artifact, Catalog catalog, String... expectedTexts) {
        assertThatExceptionOfType(TrimfanException.class)
                .isThrownBy(() -> resolveModel(artifact, catalog))
                .withMessageContainingAll(expectedTexts);
    }
}
