package io.trimfan.model.importer;

import static com.fasterxml.jackson.annotation.Nulls.AS_EMPTY;
import static com.fasterxml.jackson.annotation.Nulls.SET;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.trimfan.core.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parts of XGBoost's model schema that affect predictions, under XGBoost's own names. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and boxing would multiply a large model's memory.
record XgboostDocument(int[] version, Learner learner) {
    // XGBoost 2 writes a bare NaN as the threshold of a categorical split.
    private static final ObjectMapper MAPPER = ModelJson.createMapperBuilder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    static XgboostDocument parse(byte[] artifact) {
        boolean isUbjson = ModelFormat.detectFormat(artifact) == ModelFormat.XGBOOST_UBJSON;
        byte[] json = isUbjson ? UbjsonTranscoder.toJson(artifact) : artifact;
        return Json.parse(MAPPER, json, XgboostDocument.class, "XGBoost model");
    }

    record Learner(
            @JsonSetter(nulls = AS_EMPTY) Map<String, String> attributes,
            @JsonSetter(nulls = AS_EMPTY) List<String> featureNames,
            @JsonSetter(nulls = AS_EMPTY) List<String> featureTypes,
            Booster gradientBooster,
            Parameters learnerModelParam,
            Objective objective) {}

    record Parameters(
            String baseScore,
            String numClass,
            String numFeature,
            @JsonSetter(nulls = SET) @Nullable String numTarget) {}

    record Objective(String name) {}

    /** A booster named {@code dart} wraps a {@code gbtree}. Later versions put {@code weight_drop} in the model. */
    record Booster(
            String name,
            @JsonSetter(nulls = SET) @Nullable BoosterModel model,
            @JsonSetter(nulls = SET) @Nullable Booster gbtree,
            @JsonSetter(nulls = AS_EMPTY) float[] weightDrop) {}

    record BoosterModel(
            @JsonSetter(nulls = SET) @Nullable List<Tree> trees,
            @JsonSetter(nulls = AS_EMPTY) int[] treeInfo,
            @JsonSetter(nulls = AS_EMPTY) int[] iterationIndptr,
            @JsonSetter(nulls = AS_EMPTY) float[] weightDrop,
            @JsonSetter(nulls = AS_EMPTY) float[] weights,
            @JsonSetter(nulls = SET) @Nullable Categories cats) {}

    /** Since XGBoost 3.1: the categories of each column of the training data frame. */
    record Categories(List<ColumnCategories> enc) {}

    /** With {@code offsets}, the categories are strings and {@code values} holds their bytes. */
    record ColumnCategories(
            @JsonSetter(nulls = AS_EMPTY) int type,
            @JsonSetter(nulls = AS_EMPTY) int[] offsets,
            List<JsonNode> values) {
        private static final int UINT16_TYPE = 12;
        private static final int UINT32_TYPE = 14;

        /** Returns the categories, or none if they are strings. UBJSON holds unsigned integers as signed ones. */
        List<JsonNode> getIntegerCategories() {
            if (type == UINT16_TYPE || type == UINT32_TYPE) {
                long mask = type == UINT16_TYPE ? 0xffffL : 0xffff_ffffL;
                return Lists.transform(values, value -> LongNode.valueOf(value.asLong() & mask));
            }
            return offsets.length == 0 ? values : List.of();
        }

        /** Returns the categories, or none if they are integers. */
        List<JsonNode> getStringCategories() {
            byte[] bytes = Bytes.toArray(Lists.transform(values, JsonNode::asInt));
            List<JsonNode> categories = new ArrayList<>();
            for (int i = 1; i < offsets.length; i++) {
                int end = Numbers.checkIndex(offsets[i], bytes.length + 1, "cats.enc offset");
                int start = Numbers.checkIndex(offsets[i - 1], end + 1, "cats.enc offset");
                categories.add(TextNode.valueOf(new String(bytes, start, end - start, UTF_8)));
            }
            return categories;
        }
    }

    record Tree(
            @JsonSetter(nulls = AS_EMPTY) Map<String, String> treeParam,
            int[] leftChildren,
            int[] rightChildren,
            long[] splitIndices,
            float[] splitConditions,
            int[] defaultLeft,
            @JsonSetter(nulls = AS_EMPTY) int[] splitType,
            @JsonSetter(nulls = AS_EMPTY) int[] categories,
            @JsonSetter(nulls = AS_EMPTY) int[] categoriesNodes,
            @JsonSetter(nulls = AS_EMPTY) int[] categoriesSegments,
            @JsonSetter(nulls = AS_EMPTY) int[] categoriesSizes) {}
}
