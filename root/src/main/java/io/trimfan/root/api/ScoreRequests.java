package io.trimfan.root.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.core.Json;
import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import io.trimfan.root.scoring.ScoreQuery;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/** Encodes a query as a client would. It is the inverse of the decoders, for warm-up, tests and benchmarks. */
public final class ScoreRequests {
    private static final int TOP_K = 20;

    private ScoreRequests() {}

    public static ScoreRequest toProtobuf(ScoreQuery query) {
        ScoreRequest.Builder request = ScoreRequest.newBuilder()
                .setUserId(query.userId())
                .addAllCandidateIds(Longs.asList(query.candidateIds()))
                .setDeadlineMs(Math.toIntExact(query.timeout().toMillis()))
                .addAllPartitions(query.partitions())
                .addAllModels(query.models());
        query.features()
                .getColumns()
                .forEach(column -> request.putFeatures(column.getFeature().name(), toProtobuf(column)));
        if (!query.requiredModels().isEmpty()) {
            request.getRankingBuilder().putAllWeights(createWeights(query)).setTopK(TOP_K);
        }
        return request.build();
    }

    /** A query keeps only the models of a ranking, so they get equal weights. */
    private static Map<String, Double> createWeights(ScoreQuery query) {
        return Maps.toMap(query.requiredModels(), _ -> 1.0);
    }

    static FeatureColumn toProtobuf(Column column) {
        FeatureColumn.Builder message = FeatureColumn.newBuilder();
        for (int row = 0; row < column.getRowCount(); row++) {
            FeatureValue value = column.getValue(row);
            if (value.isNull()) {
                message.addNullIndexes(row);
                continue;
            }
            if (column.getFeature().list()) {
                message.addListLengths(value.getLength());
            }
            IntStream indexes = IntStream.range(0, value.getLength());
            switch (value.getType()) {
                case BOOL -> indexes.forEach(index -> message.addBools(value.getLong(index) != 0));
                case INT8, INT32, INT64 -> indexes.forEach(index -> message.addInts(value.getLong(index)));
                case FLOAT16, FLOAT32 -> indexes.forEach(index -> message.addFloats(value.getFloat(index)));
                case FLOAT64 -> indexes.forEach(index -> message.addDoubles(value.getDouble(index)));
                case STRING -> message.addStrings(value.getString());
            }
        }
        return message.build();
    }

    public static byte[] toJson(ScoreQuery query) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
            json.writeStartObject();
            json.writeStringField("user_id", Long.toString(query.userId()));
            json.writeObjectField(
                    "candidate_ids",
                    Arrays.stream(query.candidateIds()).mapToObj(Long::toString).toList());
            json.writeNumberField("deadline_ms", query.timeout().toMillis());
            json.writeObjectField("partitions", query.partitions());
            json.writeObjectField("models", query.models());
            if (!query.requiredModels().isEmpty()) {
                json.writeObjectField("ranking", Map.of("weights", createWeights(query), "top_k", TOP_K));
            }
            json.writeObjectFieldStart("features");
            for (Column column : query.features().getColumns()) {
                writeColumn(json, column);
            }
            json.writeEndObject();
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    private static void writeColumn(JsonGenerator json, Column column) throws IOException {
        Feature feature = column.getFeature();
        json.writeFieldName(feature.name());
        if (!feature.scope().isPerCandidate()) {
            ValueJson.writeValue(json, feature, column.getValue(0));
            return;
        }
        json.writeStartArray();
        for (int row = 0; row < column.getRowCount(); row++) {
            ValueJson.writeValue(json, feature, column.getValue(row));
        }
        json.writeEndArray();
    }
}
