package io.trimfan.model.onnx;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.core.feature.Scope.CONTEXT;
import static io.trimfan.core.feature.Scope.USER;
import static io.trimfan.model.testing.ScoreAssertions.computeEqualScores;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Floats;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelImporter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputMappingTest {
    private static final Feature HOUR = Feature.of("hour", CONTEXT, ValueType.INT8);
    private static final Feature CTR =
            Feature.of("ctr", CANDIDATE, ValueType.FLOAT64).asNullable();
    private static final Feature EMBEDDING =
            Feature.of("embedding", USER, ValueType.FLOAT16).withDimension(2).asNullable();
    private static final Feature TAGS =
            Feature.of("tags", CANDIDATE, ValueType.INT64).asList().asNullable();
    private static final Catalog CATALOG =
            Catalog.of(List.of(HOUR, CTR, EMBEDDING, TAGS, Feature.of("city", USER, ValueType.STRING)));

    @Test
    void scalarsAndVectorElementsFormADenseInput() {
        Model model = importModel("input dense FLOAT rows,4; y = Slice dense [0] [3] [1]", """
                "dense":{"features":["ctr","hour","embedding.1","unread"],"null_value":-1,"null_values":{"ctr":0.25}}""");
        assertThat(model.getSignature().getFeatures()).containsExactly(EMBEDDING, HOUR, CTR);
        FeatureValue hour = FeatureValue.ofLongs(HOUR, 13);
        assertThat(computeEqualScores(
                        model,
                        List.of(Map.of(
                                "ctr",
                                FeatureValue.NULL,
                                "hour",
                                hour,
                                "embedding",
                                FeatureValue.ofDoubles(EMBEDDING, 5, 6)))))
                .containsExactly(0.25f, 13, 6);
        assertThat(computeEqualScores(
                        model,
                        List.of(Map.of(
                                "ctr",
                                FeatureValue.ofDoubles(CTR, 0.1),
                                "hour",
                                hour,
                                "embedding",
                                FeatureValue.NULL))))
                .containsExactly(0.1f, 13, -1);
    }

    @Test
    void graphCanDetectANullThatIsMappedToNaN() {
        Model model = importModel("input ctr FLOAT rows; y = IsNaN ctr", "\"ctr\":{\"null_value\":\"NaN\"}");
        assertThat(computeEqualScores(
                        model,
                        List.of(Map.of("ctr", FeatureValue.NULL), Map.of("ctr", FeatureValue.ofDoubles(CTR, 0)))))
                .containsExactly(1, 0);
    }

    @ParameterizedTest
    @CsvSource({
        "end,   end,   7 7 7 9 9 9 1 9 9 1 2 3 1 2 3",
        "start, end,   7 7 7 9 9 9 9 9 1 1 2 3 1 2 3",
        "end,   start, 7 7 7 9 9 9 1 9 9 1 2 3 3 4 5",
        "start, start, 7 7 7 9 9 9 9 9 1 1 2 3 3 4 5"
    })
    void listIsPaddedOrTruncated(String padSide, String truncateSide, String expectedIds) {
        Model model =
                importModel("input ids INT64 rows,length; y = Cast ids to=1", """
                "ids":{"feature":"tags","length":3,"null_value":7,"pad_value":9,"pad_side":"%s","truncate_side":"%s"}""".formatted(padSide, truncateSide));
        List<Map<String, FeatureValue>> rows = Stream.of(
                        FeatureValue.NULL,
                        FeatureValue.ofLongs(TAGS),
                        FeatureValue.ofLongs(TAGS, 1),
                        FeatureValue.ofLongs(TAGS, 1, 2, 3),
                        FeatureValue.ofLongs(TAGS, 1, 2, 3, 4, 5))
                .map(value -> Map.of("tags", value))
                .toList();
        assertThat(computeEqualScores(model, rows))
                .isEqualTo(Floats.toArray(Arrays.stream(expectedIds.split(" "))
                        .map(Float::valueOf)
                        .toList()));
    }

    @Test
    void idsOfAMappingKeepAllBits() {
        Model model = importModel("input tags INT64 rows,1; y = Mod tags 10", """
                "tags":{"null_value":9007199254740993,"pad_value":"9007199254740995","pad_side":"end","truncate_side":"end"}""");
        assertThat(computeEqualScores(
                        model, List.of(Map.of("tags", FeatureValue.NULL), Map.of("tags", FeatureValue.ofLongs(TAGS)))))
                .containsExactly(3, 5);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ctr FLOAT rows       | ``                                                    | input 'ctr': feature 'ctr' is nullable, so the input mapping must state 'null_value'
            tags INT64 rows,3    | "tags":{"null_value":0,"pad_value":0}                 | must state 'pad_value', 'pad_side' and 'truncate_side'
            tags INT64 rows,n    | ``                                                    | input 'tags': it has 1 dynamic axes after the first
            tags INT64 rows,3    | "tags":{"length":3}                                   | input 'tags': it has 0 dynamic axes after the first
            tags INT32 rows,3    | ``                                                    | it has type int32, which cannot hold feature 'tags' of type ID list
            height FLOAT rows    | ``                                                    | input 'height': feature 'height' is missing from the catalog
            hour FLOAT rows,2    | ``                                                    | it has 2 elements per row, but feature 'hour' has 1
            hour FLOAT 900       | ``                                                    | its first axis is fixed at 900
            hour DOUBLE rows     | ``                                                    | input 'hour': element type DOUBLE is not supported
            hour INT64 rows      | "hour":{"null_value":0.5}                             | 'null_value' is '0.5', expected a value of type int64
            hour INT64 rows      | "hour":{"pad_value":0}                                | pads or truncates feature 'hour', which is not a list
            hour INT64 rows      | "huor":{}                                             | names 'huor', expected one of the inputs [hour]
            hour INT64 rows      | "hour":{"fill":0}                                     | unknown key 'fill'
            hour INT64 rows      | "hour":null                                           | one object per input
            ctr INT64 rows       | "ctr":{"null_value":0}                                | cannot hold feature 'ctr' of type float64
            city FLOAT rows      | ``                                                    | cannot hold feature 'city' of type string
            dense FLOAT rows,2   | "dense":{"features":["hour"]}                         | 'features' has 1 names, expected 2
            dense FLOAT rows,1   | "dense":{"features":["embedding"]}                    | reads feature 'embedding' as a scalar
            dense FLOAT rows,1   | "dense":{"features":["ctr"],"null_values":{"ctx":0}}  | 'null_values' names 'ctx'
            dense FLOAT rows,1   | "dense":{"features":["ctr"],"feature":"ctr"}          | exclude each other
            `ctr FLOAT 1; input hour FLOAT rows` | "ctr":{"null_value":0}                | its first axis is fixed at 1
            """)
    void incompleteOrWrongBindingIsRefused(String input, String entries, String expectedMessage) {
        String graph = "input %s; y = Identity %s".formatted(input, input.substring(0, input.indexOf(' ')));
        assertThatThrownBy(() -> importModel(graph, entries))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void attachedMappingCannotBeReplaced() {
        byte[] artifact = createArtifact("input ctr FLOAT rows; y = Relu ctr", "\"ctr\":{\"null_value\":0}");
        assertThat(ModelImporter.attachInputMapping(artifact, createMapping("\"ctr\": {\"null_value\": 0}")))
                .isEqualTo(artifact);
        assertThatThrownBy(
                        () -> ModelImporter.attachInputMapping(artifact, createMapping("\"ctr\":{\"null_value\":1}")))
                .hasMessageContaining("already has another input mapping");
    }

    private static Model importModel(String graph, String entries) {
        return ModelImporter.importModel(createArtifact(graph, entries), CATALOG);
    }

    private static byte[] createArtifact(String graph, String entries) {
        return ModelImporter.attachInputMapping(
                TestGraphs.parseModel(graph).build().toByteArray(), createMapping(entries));
    }

    private static byte[] createMapping(String entries) {
        return "{\"inputs\":{%s}}".formatted(entries).getBytes(UTF_8);
    }
}
