package io.trimfan.systemtest.promises;

import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.client.ScoringClient;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.JsonText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** Sends requests over gRPC with the Java client, and records each response in the form of the HTTP API. */
final class JavaClientCalls {
    private final ScoringClient client;

    JavaClientCalls(List<String> rootAddresses, String token) {
        client = ScoringClient.builder(rootAddresses).token(token).build();
    }

    Call sendScore(Request request, int deadlineMillis) {
        ScoreRequest message = toMessage(request, deadlineMillis);
        long startNanos = System.nanoTime();
        try {
            ScoreResponse response = client.score(message).join();
            return new Call(History.JAVA_CLIENT, startNanos, System.nanoTime(), 200, JsonText.toText(toJson(response)));
        } catch (CompletionException e) {
            return new Call(History.JAVA_CLIENT, startNanos, System.nanoTime(), 0, e.getMessage());
        }
    }

    private static ScoreRequest toMessage(Request request, int deadlineMillis) {
        ScoreRequest.Builder message = ScoreRequest.newBuilder()
                .setUserId(request.userId())
                .addAllCandidateIds(request.candidateIds())
                .setDeadlineMs(deadlineMillis)
                .addAllPartitions(request.selector().getOrDefault("partitions", List.of()))
                .addAllModels(request.selector().getOrDefault("models", List.of()));
        for (Feature feature : Feature.ALL) {
            Long seed = request.inlineSeeds().get(feature.name());
            if (seed != null) {
                int valueCount =
                        feature.isPerCandidate() ? request.candidateIds().size() : 1;
                message.putFeatures(feature.name(), createScalarColumn(feature, seed, valueCount));
            }
        }
        return message.build();
    }

    private static FeatureColumn createScalarColumn(Feature feature, long seed, int valueCount) {
        FeatureColumn.Builder column = FeatureColumn.newBuilder();
        for (int index = 0; index < valueCount; index++) {
            switch (feature.generateJsonValue(seed + index)) {
                case null -> column.addNullIndexes(index);
                case Long value -> column.addInts(value);
                case Double value -> column.addFloats(value.floatValue());
                default -> throw new IllegalArgumentException("feature '%s' is not a scalar".formatted(feature.name()));
            }
        }
        return column.build();
    }

    private static Map<String, Object> toJson(ScoreResponse response) {
        Map<String, Object> json = new HashMap<>();
        json.put("request_id", response.getRequestId());
        json.put("complete", response.getComplete());
        json.put(
                "results",
                response.getResultsList().stream().map(JavaClientCalls::toJson).toList());
        json.put(
                "missing_partitions",
                response.getMissingPartitionsList().stream()
                        .map(missing -> Map.of("partition", missing.getPartition(), "reason", missing.getReason()))
                        .toList());
        json.put("user_revision", formatRevision(response.getUserRevision()));
        json.put(
                "candidate_revisions",
                response.getCandidateRevisionsList().stream()
                        .map(JavaClientCalls::formatRevision)
                        .toList());
        json.put("cold_start_indexes", response.getColdStartIndexesList());
        return json;
    }

    private static Map<String, Object> toJson(PartitionResult result) {
        return Map.of(
                "partition", result.getPartition(),
                "model", result.getModel(),
                "version", result.getVersion(),
                "signature_id", result.getSignatureId(),
                "leaf_id", result.getLeafId(),
                "scores",
                        result.getScoresList().stream()
                                .map(score -> score.isNaN() ? null : score)
                                .toList(),
                "unscored",
                        result.getUnscoredList().stream()
                                .map(unscored -> Map.of(
                                        "index", unscored.getIndex(),
                                        "reason", unscored.getReason(),
                                        "feature", unscored.getFeature()))
                                .toList());
    }

    private static String formatRevision(long revision) {
        return revision == 0 ? null : Long.toString(revision);
    }
}
