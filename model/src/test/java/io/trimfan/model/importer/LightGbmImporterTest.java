package io.trimfan.model.importer;

import static io.trimfan.model.importer.ImportAssertions.CATALOG;
import static io.trimfan.model.importer.ImportAssertions.CTR;
import static io.trimfan.model.importer.ImportAssertions.assertNewFileRefused;
import static io.trimfan.model.importer.ImportAssertions.assertRefused;
import static io.trimfan.model.importer.ImportAssertions.importText;
import static io.trimfan.model.importer.ImportAssertions.resolveText;
import static io.trimfan.model.tree.InputEncoding.ZERO_THRESHOLD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.offline.ModelResolver;
import io.trimfan.model.testing.ModelFixture;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.TreeNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LightGbmImporterTest {
    private static final String MODEL = """
            tree
            version=v4
            num_class=1
            num_tree_per_iteration=1
            max_feature_idx=1
            objective=lambdarank
            feature_names=ctr age
            feature_infos=[0:1] [0:1]

            Tree=0
            num_leaves=2
            num_cat=0
            split_feature=0
            threshold=0.5
            decision_type=2
            left_child=-1
            right_child=-2
            leaf_value=10 20

            end of trees
            pandas_categorical:null
            """;

    private static final double[] VALUES_AROUND_ZERO = DoubleStream.of(0, ZERO_THRESHOLD, 1)
            .flatMap(value -> DoubleStream.of(Math.nextDown(value), value, Math.nextUp(value)))
            .flatMap(value -> DoubleStream.of(value, -value))
            .toArray();

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 10})
    void normalizedSplitEqualsLightGbmRule(int decisionType) {
        for (double threshold : VALUES_AROUND_ZERO) {
            Model model = importText(MODEL.replace("threshold=0.5", "threshold=" + threshold)
                    .replace("decision_type=2", "decision_type=" + decisionType));
            DoubleStream.concat(DoubleStream.of(VALUES_AROUND_ZERO), DoubleStream.of(Double.NaN))
                    .forEach(value -> {
                        float score =
                                ReferenceScorer.scoreRow(model, Map.of("ctr", FeatureValue.ofDoubles(CTR, value)));
                        assertThat(score)
                                .as("value=%s threshold=%s", value, threshold)
                                .isEqualTo(goesLeft(value, threshold, decisionType) ? 10 : 20);
                    });
        }
    }

    private static boolean goesLeft(double value, double threshold, int decisionType) {
        int missingType = decisionType >> 2;
        double comparedValue = Math.abs(value) > ZERO_THRESHOLD ? value : 0;
        boolean isMissing = (missingType == 1 && comparedValue == 0) || (missingType == 2 && Double.isNaN(value));
        return isMissing ? (decisionType & 2) != 0 : comparedValue <= threshold;
    }

    @Test
    void refusesFileTruncatedBeforePandasCategories() {
        assertRefused(MODEL.replace("pandas_categorical:null", "parameters:\n[boosting: gbdt]"), "truncated");
    }

    @Test
    void everyPrefixIsRefusedOrEqualsCompleteModel() throws IOException {
        ModelFixture fixture = ModelFixture.of("ambiguous/lgb-list-of-categorical-column");
        byte[] content = new String(fixture.readArtifact(), UTF_8)
                .replace("[0:2]", "[0:2.5]")
                .getBytes(UTF_8);
        Catalog catalog = fixture.readCatalog();
        int acceptedCount = 0;
        for (int length = 0; length <= content.length; length++) {
            Model model;
            try {
                model = new ModelResolver(Arrays.copyOf(content, length), catalog, ImportOptions.DEFAULT)
                        .resolveModel()
                        .model();
            } catch (TrimfanException _) {
                continue;
            }
            assertThat(model).as("length=%d", length).isEqualTo(fixture.importModel());
            acceptedCount++;
        }
        assertThat(acceptedCount).as("with and without the last line feed").isEqualTo(2);
    }

    @Test
    void fileFromAnotherInterfaceNeedsNoCategoryLists() {
        String model = MODEL.replace("pandas_categorical:null", "parameters:\n[data: ]\n\nend of parameters");
        assertThat(resolveText(model)).isEqualTo(importText(MODEL));
        String categoricalModel = model.replace("[0:1] [0:1]", "-1:0:1 [0:1]");
        assertNewFileRefused(categoricalModel, "Pass --category-columns=-");
        assertThat(resolveText(categoricalModel.replace("[data: ]", "[data: train.csv]")))
                .isEqualTo(importText(MODEL));
    }

    @Test
    void publishedVersionLoadsDespiteTruncation() {
        String truncated = MODEL.replace("pandas_categorical:null", "feature_imp");
        assertNewFileRefused(truncated, "truncated after its trees");
        assertThat(importText(truncated)).isEqualTo(importText(MODEL));
    }

    @Test
    void readsWindowsLineEndings() {
        assertThat(importText(MODEL.replace("\n", "\r\n"))).isEqualTo(importText(MODEL));
    }

    @Test
    void assignsPandasCategoriesByTrainingRange() {
        String model = MODEL.replace("null", "[[7, 8, 9]]");
        assertThat(importEncoding(model.replace("[0:1] [0:1]", "-1:0:1:2 -1:0:1")))
                .isInstanceOf(InputEncoding.CategoryCodes.class);
        assertThat(importEncoding(model.replace("[0:1] [0:1]", "-1:0:1 -1:0:1:2")))
                .isEqualTo(InputEncoding.Numeric.IDENTITY);
        assertThat(importEncoding(model.replace("[0:1] [0:1]", "[0:1] none")))
                .isEqualTo(InputEncoding.Numeric.IDENTITY);
        assertNewFileRefused(MODEL.replace("null", "[[7, 9]]"), "--category-columns=ctr or");
        assertNewFileRefused(
                model.replace("[0:1] [0:1]", "-1:0:1 [0:2]"), "--category-columns=ctr or --category-columns=-");
        assertNewFileRefused(
                model.replace("[0:1] [0:1]", "-1:0:1:2 [0:2]"), "--category-columns=ctr or --category-columns=-");
    }

    @Test
    void refusesCategoryColumnsThatDoNotFit() {
        byte[] model = MODEL.replace("null", "[[7, 8]]")
                .replace("[0:1] [0:1]", "[0:1] [0:5]")
                .getBytes(UTF_8);
        for (List<String> names : List.of(List.of("age"), List.of("height"), List.of("ctr", "age"))) {
            assertThatThrownBy(() -> ModelImporter.importModel(model, CATALOG, ImportOptions.ofCategoryColumns(names)))
                    .hasMessageContaining("--category-columns has");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"[0:2] none", "[0:1] -1:0:1:2", "-1:0:1:2 -1:0:1", "-1:0:1:2 none"})
    void listThatFitsTwoColumnsOfAnyKindRequiresDecision(String featureInfos) {
        assertNewFileRefused(
                MODEL.replace("null", "[[7, 8, 9]]").replace("[0:1] [0:1]", featureInfos),
                "--category-columns=ctr or --category-columns=-");
    }

    @Test
    void columnWithFractionalThresholdHasNoList() {
        String model = MODEL.replace("threshold=0.5", "threshold=0.37");
        assertThat(resolveText(model.replace("null", "[[7, 8]]"))).isEqualTo(importText(model));
    }

    @Test
    @ExpectedToFail("K29: an ordered category in a saved Dataset looks like a column of counts")
    void namedColumnOfSmallIntegersWithoutListsRequiresDecision() {
        assertNewFileRefused(MODEL.replace("[0:1] [0:1]", "[0:4] [0:1]"), "--stored-categories=codes");
    }

    @Test
    void namedCategoricalColumnWithoutListsRequiresDecision() {
        assertNewFileRefused(MODEL.replace("[0:1] [0:1]", "-1:0:1 [0:1]"), "Pass --stored-categories=codes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"True\", \"False\"", "\".5\", \".25\"", "\"1e3\", \"other\""})
    void stringsThatAreStoredAsNumbersAreNotReadAsCodes(String categories) {
        String text = MODEL.replace("[0:1] [0:1]", "[0:1] [0:9]").replace(":null", ":[[" + categories + "]]");
        assertNewFileRefused(text, "Store them in a string feature");
        assertThatThrownBy(() -> new ModelResolver(
                        text.getBytes(UTF_8), CATALOG, ImportOptions.of(ImportOptions.StoredCategories.VALUES)))
                .hasMessageContaining("values does not apply");
        assertThat(resolveText(text.replace(categories, "\"False\", \"True\""))).isEqualTo(importText(MODEL));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"0\", \"None\"", "\"False\", \"True\", \"nan\"", "\"0.0\", \"1.0\", \"NA\""})
    void stringsThatAreStoredAsNullAreNotReadAsMissing(String categories) {
        String text = MODEL.replace("[0:1] [0:1]", "[0:1] [0:9]").replace(":null", ":[[" + categories + "]]");
        assertNewFileRefused(text, "Store them in a string feature");

        String notNullable = text.replace("ctr age", "age ctr");
        assertThat(resolveText(notNullable)).isEqualTo(importText(notNullable));
        assertThat(resolveText(text.replace(categories, "\"EU\", \"NA\""))).isEqualTo(importText(MODEL));
    }

    /** Returns the encoding in a version that was published without options. */
    private static InputEncoding importEncoding(String model) {
        return ((TreeEnsemble) importText(model)).inputs().getFirst().encoding();
    }

    @Test
    void enforcesDepthLimit() {
        TreeEnsemble ensemble = (TreeEnsemble) importText(createChainModel(TreeNode.MAX_DEPTH));
        assertThat(ensemble.trees().getFirst().computeDepth()).isEqualTo(TreeNode.MAX_DEPTH);
        assertRefused(createChainModel(TreeNode.MAX_DEPTH + 1), "tree 0: depth exceeds the limit");
        assertRefused(createChainModel(100_000), "tree 0: depth exceeds the limit");
    }

    // Inserts splits above the only one of MODEL. Each has the next split on its left and a leaf on its right.
    private static String createChainModel(int depth) {
        String model = MODEL.replace("num_leaves=2", "num_leaves=" + (depth + 1));
        model = model.replaceAll("(split_feature|threshold|decision_type|leaf_value)=", "$0 " + "0 ".repeat(depth - 1));
        String leftChildren = IntStream.range(1, depth).mapToObj(i -> i + " ").collect(joining());
        String rightChildren =
                IntStream.range(1, depth).mapToObj(i -> (-2 - i) + " ").collect(joining());
        return model.replace("left_child=", "left_child=" + leftChildren)
                .replace("right_child=", "right_child=" + rightChildren);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            v4               | v5                | version 'v5'
            num_class=1      | num_class=3       | num_tree_per_iteration is 1, expected num_class=3
            lambdarank       | future_rank       | objective 'future_rank' is not supported
            ctr age          | Column_0 Column_1 | 1 feature(s) missing from the catalog: 'Column_0'
            ctr age          | ctr               | feature_names has 1 values, expected 2
            end of trees     | ``                | truncated
            num_cat=0        | ``                | lacks the key 'num_cat'
            num_cat=0        | threshold=1       | repeats the key 'threshold'
            threshold=0.5    | threshold=nan     | threshold is 'nan'
            split_feature=0  | split_feature=2   | feature index is 2
            decision_type=2  | decision_type=12  | missing type is 3
            decision_type=2  | decision_type=1   | categorical threshold is 0
            left_child=-1    | left_child=0      | reachable by more than one path
            left_child=-1    | left_child=-3     | leaf index is 2
            10 20            | 10 inf            | leaf_value is Infinity
            null             | [[7]]             | do not fit feature_infos
            null             | [[0.5, 9], [0,1]] | feature 'ctr' has category 0.5
            """)
    void refusesInvalidModel(String original, String replacement, String expectedMessage) {
        assertRefused(MODEL.replace(original, replacement), expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"VALUES, 10", "CODES, 20"})
    void numberStoredForListOfNumberTextsRequiresDecision(ImportOptions.StoredCategories stored, float expectedScore) {
        String text = MODEL.replace("[0:1] [0:1]", "[0:1] [0:9]").replace(":null", ":[[\"10\", \"other\"]]");
        assertNewFileRefused(text, "--stored-categories=values or --stored-categories=codes");

        Model model = new ModelResolver(text.getBytes(UTF_8), CATALOG, ImportOptions.of(stored))
                .resolveModel()
                .model();
        assertThat(ReferenceScorer.scoreRow(model, Map.of("ctr", FeatureValue.ofDoubles(CTR, 10))))
                .isEqualTo(expectedScore);
    }
}
