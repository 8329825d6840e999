package io.trimfan.model.importer;

import static io.trimfan.model.importer.ImportAssertions.AGE;
import static io.trimfan.model.importer.ImportAssertions.CTR;
import static io.trimfan.model.importer.ImportAssertions.EMBEDDING;
import static io.trimfan.model.importer.ImportAssertions.TAGS;
import static io.trimfan.model.importer.ImportAssertions.assertRefused;
import static io.trimfan.model.importer.ImportAssertions.importText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinearImporterTest {
    static final String MODEL = """
            {"format":"linear","bias":0.5,"link":"identity","terms":[
              {"feature":"tags","bucket_weights":[100,200,400],"null_value":1000},
              {"feature":"ctr","weight":2,"null_value":0.125},
              {"feature":"embedding","weights":[4,-1],"null_value":3},
              {"feature":"age","weight":8}]}""";

    @Test
    void sumsScalarsVectorsAndLists() {
        Map<String, FeatureValue> row = Map.of(
                "age", FeatureValue.ofLongs(AGE, 2),
                "ctr", FeatureValue.ofDoubles(CTR, 0.5),
                "embedding", FeatureValue.ofDoubles(EMBEDDING, 1, 2),
                "tags", FeatureValue.ofLongs(TAGS, 3, -1, -1));
        assertThat(ReferenceScorer.scoreRow(importText(MODEL), row)).isEqualTo(0.5f + 16 + 1 + 4 - 2 + 100 + 400 + 400);
    }

    @Test
    void nullValueReplacesEachElementButIsAddedOnceForList() {
        Map<String, FeatureValue> row = Map.of(
                "age", FeatureValue.ofLongs(AGE, 0),
                "ctr", FeatureValue.NULL,
                "embedding", FeatureValue.NULL,
                "tags", FeatureValue.NULL);
        assertThat(ReferenceScorer.scoreRow(importText(MODEL), row)).isEqualTo(0.5f + 0.25f + 12 - 3 + 1000);
    }

    @Test
    void absentFeatureIsNotNull() {
        Model model = importText(MODEL);
        Map<String, FeatureValue> row = Map.of("age", FeatureValue.ofLongs(AGE, 0));
        assertThatThrownBy(() -> ReferenceScorer.scoreRow(model, row)).hasMessageContaining("'ctr' is absent");
    }

    @Test
    void zeroWeightTermsAreNotRead() {
        Model model = importText("""
                {"format":"linear","terms":[{"feature":"age","weight":-0.0},{"feature":"retired","weight":0},
                  {"feature":"tags","bucket_weights":[0,0],"null_value":1},
                  {"feature":"embedding","weights":[0,1],"null_value":0}]}""");
        assertThat(model.getSignature().getFeatures()).containsExactly(EMBEDDING);
    }

    @Test
    void sigmoidLinkAppliesToSum() {
        Model model = importText("{\"format\":\"linear\",\"bias\":1,\"link\":\"sigmoid\",\"terms\":[]}");
        assertThat(ReferenceScorer.scoreRow(model, Map.of())).isEqualTo(0.7310586f);
    }

    @Property(seed = "1")
    void sumsInFloat32InCanonicalOrder(@ForAll float bias, @ForAll long age, @ForAll float ctr) {
        Model model = importText("""
                {"terms":[{"feature":"ctr","weight":0.1,"null_value":0},{"feature":"age","weight":0.3}],
                 "bias":%s,"format":"linear"}""".formatted(bias));
        Map<String, FeatureValue> row =
                Map.of("age", FeatureValue.ofLongs(AGE, age), "ctr", FeatureValue.ofDoubles(CTR, ctr));
        assertThat(ReferenceScorer.scoreRow(model, row)).isEqualTo(bias + 0.3f * (float) age + 0.1f * ctr);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "linear"            | "onnx"                   | format 'onnx'
            "identity"          | "tanh"                   | link 'tanh'
            "bias"              | "intercept"              | unknown key 'intercept'
            0.5                 | 1e39                     | bias is Infinity
            "age"               | "height"                 | missing from the catalog: 'height'
            "feature":"age",    | ``                       | key 'feature' is missing
            "ctr"               | "age"                    | 'age' has more than one term
            ,"null_value":0.125 | ``                       | 'ctr' is nullable
            0.125               | -1e39                    | null_value of feature 'ctr' is -Infinity
            "weight":8          | "weight":1e39            | a weight of feature 'age' is Infinity
            "weight":8          | "weight":null            | exactly one
            "weight":8          | "weight":""              | linear model is invalid
            "weight":8          | "weight":8,"weights":[8] | exactly one
            "weight":8          | "weights":[8]            | 'age' is a scalar
            [4,-1]              | [4]                      | 'weights' of length 2, got 1
            [4,-1]              | []                       | exactly one non-empty
            [4,-1]              | [4,null]                 | key 'weights' is missing or holds null
            bucket_weights      | weights                  | 'tags' is an ID list
            """)
    void refusesInvalidModel(String original, String replacement, String expectedMessage) {
        assertRefused(MODEL.replace(original, replacement), expectedMessage);
    }
}
