package io.trimfan.root.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.primitives.ImmutableDoubleArray;
import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.api.call.FeatureResolver;
import io.trimfan.root.api.call.ScoreArguments;
import io.trimfan.root.ranking.RankingSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the body of one {@code POST /v1/score}. Keys may come in any order, and a null value is as if omitted. */
final class ScoreJsonReader {
    private final FeatureResolver resolver;
    private final List<Column> columns = new ArrayList<>();
    private @Nullable Long userId;
    private long[] candidateIds = {};
    private long deadlineMillis = ScoreArguments.DEFAULT_DEADLINE_MILLIS;
    private List<String> partitions = List.of();
    private List<String> models = List.of();
    private List<String> outputs = List.of();
    private boolean debug;
    private @Nullable RankingSpec ranking;
    private @Nullable String clientRequestId;

    ScoreJsonReader(FeatureResolver resolver) {
        this.resolver = resolver;
    }

    ScoreArguments readRequest(byte[] body) {
        JsonFields.readDocument(body, this::readField);
        long requiredUserId = JsonFields.requireField(userId, "user_id");
        ScoreArguments.checkCandidateCount(candidateIds.length);
        InlineFeatures.Builder features = new InlineFeatures.Builder(candidateIds.length);
        columns.forEach(features::addColumn);
        return new ScoreArguments(
                requiredUserId,
                candidateIds,
                features.build(),
                deadlineMillis,
                partitions,
                models,
                outputs,
                debug,
                ranking,
                clientRequestId);
    }

    private void readField(String key, JsonParser parser) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NULL)) {
            return;
        }
        switch (key) {
            case "user_id" -> userId = ValueJson.readEntityId(parser, key);
            case "candidate_ids" -> candidateIds = JsonFields.readEntityIds(parser, key);
            case "deadline_ms" -> deadlineMillis = JsonFields.readLong(parser, key);
            case "partitions" -> partitions = JsonFields.readNames(parser, key);
            case "models" -> models = JsonFields.readNames(parser, key);
            case "outputs" -> outputs = JsonFields.readNames(parser, key);
            case "features" -> JsonFields.readObject(parser, key, this::readFeature);
            case "debug" -> debug = JsonFields.readBoolean(parser, key);
            case "ranking" -> ranking = new RankingJsonReader().readSpec(parser);
            case "client_request_id" -> clientRequestId = JsonFields.readString(parser, key);
            default ->
                throw JsonFields.createUnknownKeyError(
                        key,
                        "user_id",
                        "candidate_ids",
                        "deadline_ms",
                        "partitions",
                        "models",
                        "outputs",
                        "features",
                        "debug",
                        "ranking",
                        "client_request_id");
        }
    }

    private void readFeature(String name, JsonParser parser) throws IOException {
        Feature feature = resolver.resolveFeature(name);
        if (feature.scope().isPerCandidate()) {
            boolean isFloatScalar = feature.isScalar() && feature.type().isFloatingPoint();
            columns.add(isFloatScalar ? readFloatColumn(parser, feature) : readColumn(parser, feature));
        } else {
            columns.add(Column.of(feature, List.of(ValueJson.readValue(parser, feature))));
        }
    }

    private static Column readColumn(JsonParser parser, Feature feature) throws IOException {
        List<FeatureValue> values = new ArrayList<>();
        JsonFields.readArray(
                parser,
                feature.name(),
                ApiLimits.MAX_ENTITY_COUNT,
                () -> values.add(ValueJson.readValue(parser, feature)));
        return Column.of(feature, values);
    }

    /** Equal to {@link #readColumn}, without a string and an object per value. */
    private static Column readFloatColumn(JsonParser parser, Feature feature) throws IOException {
        ImmutableDoubleArray.Builder builder = ImmutableDoubleArray.builder();
        JsonFields.readArray(parser, feature.name(), ApiLimits.MAX_ENTITY_COUNT, () -> {
            if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
                builder.add(parser.getDoubleValue());
            } else {
                FeatureValue value = ValueJson.readValue(parser, feature);
                builder.add(value.isNull() ? Double.NaN : value.getDouble(0));
            }
        });
        ImmutableDoubleArray values = builder.build();
        return Column.ofDoubles(feature, Column.Shape.of(values.length(), values.length()), values::get);
    }
}
