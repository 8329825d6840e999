package io.trimfan.model.importer;

import static io.trimfan.model.importer.ImportAssertions.AGE;
import static io.trimfan.model.importer.ImportAssertions.EMBEDDING;
import static io.trimfan.model.importer.ImportAssertions.assertNewFileRefused;
import static io.trimfan.model.importer.ImportAssertions.assertRefused;
import static io.trimfan.model.importer.ImportAssertions.importText;
import static io.trimfan.model.importer.ImportAssertions.resolveText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class XgboostImporterTest {
    private static final String MODEL = """
            {"learner":{"attributes":{},"feature_names":["unread","age"],
              "gradient_booster":{"name":"gbtree","model":{"iteration_indptr":[0,1],"trees":[
                {"left_children":[1,-1,-1],"right_children":[2,-1,-1],"split_indices":[1,0,0],
                 "split_conditions":[7.5,10,20],"default_left":[0,1,1],"split_type":[0,0,0]}]}},
              "learner_model_param":{"base_score":"[0E0]","num_class":"0","num_feature":"2","num_target":"1"},
              "objective":{"name":"rank:ndcg"}},
             "version":[3,0,0]}""";

    @Test
    void unreadColumnNeedNotBeInCatalog() {
        assertThat(importText(MODEL).getSignature().getFeatures()).containsExactly(AGE);
    }

    @Test
    void matrixModelRequiresDecisionIfZeroAndMissingDiffer() {
        assertNewFileRefused(MODEL, "Pass --zeros=missing or --zeros=value");
        String equalReadings = MODEL.replace("[0,1,1]", "[1,1,1]");
        assertThat(resolveText(equalReadings)).isEqualTo(importText(equalReadings));
        assertThat(resolveText(addFrameTypes(MODEL))).isEqualTo(importText(MODEL));
    }

    @Test
    void manySplitsWithOneDefaultDirectionExcludeSparseMatrix() {
        String model = repeatTree(1000, index -> index + ".25", _ -> 0);
        assertThat(resolveText(model)).isEqualTo(importText(model));
        assertNewFileRefused(repeatTree(999, index -> index + ".25", _ -> 0), "--zeros=missing");
        assertNewFileRefused(repeatTree(1000, _ -> "0.74001", _ -> 0), "--zeros=missing");
    }

    @Test
    void categoricalSplitOfMatrixRequiresDecision() {
        String categoricalSplit = """
                "split_type":[1,0,0],"categories":[0],"categories_nodes":[0],"categories_segments":[0],"categories_sizes":[1]""";
        String numericSplit = "\"split_type\":[0,0,0]";
        String allCategorical = addFrameTypes(MODEL)
                .replace("\"int\"", "\"c\"")
                .replace("[0,1,1]", "[1,1,1]")
                .replace(numericSplit, categoricalSplit);
        assertNewFileRefused(allCategorical, "--zeros=missing");

        String mixed = repeatTree(1001, index -> index + ".25", index -> index == 0 ? 1 : 0)
                .replaceFirst(Pattern.quote(numericSplit), categoricalSplit);
        assertNewFileRefused(mixed, "--zeros=missing");
    }

    @Test
    void learnedDirectionOfNonNullableFeatureRequiresDecision() {
        assertNewFileRefused(addFrameTypes(repeatTree(2, _ -> "7.5", index -> index)), "'age', which is not nullable");
    }

    private static String addFrameTypes(String model) {
        return model.replace("\"feature_names\"", "\"feature_types\":[\"int\",\"int\"],\"feature_names\"");
    }

    private static String repeatTree(int count, IntFunction<String> threshold, IntUnaryOperator defaultLeft) {
        String tree = MODEL.substring(MODEL.indexOf("{\"left_children"), MODEL.indexOf("]}},"));
        return MODEL.replace(
                tree,
                IntStream.range(0, count)
                        .mapToObj(index -> tree.replace("7.5", threshold.apply(index))
                                .replace("[0,1,1]", "[%d,1,1]".formatted(defaultLeft.applyAsInt(index))))
                        .collect(joining(",")));
    }

    @Test
    void exactNameTakesPrecedenceOverVectorElement() {
        Feature scalar = Feature.of("embedding.1", Scope.USER, ValueType.BOOL);
        byte[] artifact = MODEL.replace("\"age\"", "\"embedding.1\"").getBytes(UTF_8);
        Model model = ModelImporter.importModel(artifact, Catalog.of(List.of(scalar, EMBEDDING)));
        assertThat(model.getSignature().getFeatures()).containsExactly(scalar);
    }

    @Test
    void roundsInt64ToFloat32Once() {
        // Just above the midpoint of two float32 values. Rounding to float64 first gives the midpoint, and then 2^60.
        long age = (1L << 60) + (1L << 36) + 1;
        Model model = importText(MODEL.replace("7.5", Float.toString(Math.nextUp(0x1p60f))));
        assertThat(ReferenceScorer.scoreRow(model, Map.of("age", FeatureValue.ofLongs(AGE, age))))
                .isEqualTo(20);
    }

    @Test
    void refusesSplitThatOnlyNullSeparatesUnlessFeatureIsNullable() {
        String aboveMax = MODEL.replace("7.5", "10.00001");
        String belowMin = MODEL.replace("7.5", "-9.536743E-7").replace("[0,1,1]", "[1,1,1]");
        String infinite = MODEL.replace("7.5", "Infinity");
        String repeated = MODEL.replace("[1,-1,-1]", "[1,3,-1,-1,-1]")
                .replace("[2,-1,-1]", "[2,4,-1,-1,-1]")
                .replace("[1,0,0]", "[1,1,0,0,0]")
                .replace("7.5,10", "7.5,7.5,0,10")
                .replace("[0,1,1]", "[1,0,0,0,0]")
                .replace("[0,0,0]", "[]");
        for (String model : List.of(aboveMax, belowMin, infinite, repeated)) {
            assertNewFileRefused(model, "only missing values of feature 'age'");
            String nullableModel = addFrameTypes(model).replace("\"age\"", "\"ctr\"");
            assertThat(resolveText(nullableModel)).isEqualTo(importText(nullableModel));
        }
    }

    @Test
    void bestIterationThatDropsNoTreeNeedsNoDecision() {
        assertThat(resolveText(addFrameTypes(MODEL).replace("{}", "{\"best_iteration\":\"0\"}")))
                .isEqualTo(importText(MODEL));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "age"            | "height"                            | missing from the catalog: 'height'
            "age"            | "tags"                              | 'tags' as a scalar, but it is an ID list
            "age"            | "embedding"                         | 'embedding.0' to 'embedding.1'
            "age"            | "embedding.2"                       | vector element 'embedding.2'
            "age"            | "age.0"                             | feature 'age' is a scalar
            "unread","age"   | ``                                  | missing from the catalog: 'f1'; the model was trained without column names
            "unread",        | ``                                  | feature_names has 1 values, expected 2
            [3,0,0]          | [4,0,0]                             | version [4, 0, 0] is not supported
            rank:ndcg        | rank:future                         | objective 'rank:future' is not supported
            rank:ndcg        | binary:logistic                     | base_score is 0.0
            gbtree           | gbfuture                            | booster 'gbfuture' is not supported
            "num_class":"0"  | "num_class":"3"                     | 'rank:ndcg' is not supported with num_class=3
            "num_target":"1" | "num_target":"2"                    | 2 outputs per row
            [0E0]            | [0E0,1E0]                           | expected one number
            "attributes":{}  | "attributes":{"best_iteration":"1"} | best_iteration is 1
            "trees"          | "forest"                            | lacks the key 'trees'
            "default_left"   | "default"                           | key 'default_left' is missing
            [2,-1,-1]        | [0,-1,-1]                           | tree 0: node 0 is reachable by more than one path
            [2,-1,-1]        | [3,-1,-1]                           | tree 0: node index is 3
            [1,0,0]          | [2,0,0]                             | split_indices value is 2
            [0,0,0]          | [1,0,0]                             | node 0 is missing from categories_nodes
            7.5              | NaN                                 | threshold of node 0 is NaN
            7.5              | null                                | key 'split_conditions' is missing or holds null
            10,20            | 10,Infinity                         | leaf value is Infinity
            10,20            | 10                                  | split_conditions has 2 values, expected 3
            """)
    void refusesInvalidModel(String original, String replacement, String expectedMessage) {
        assertRefused(MODEL.replace(original, replacement), expectedMessage);
    }
}
