package io.trimfan.cli.score;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.cli.option.OutputOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints a scoring response as a table, followed by everything that it lacks. */
final class ResponsePrinter {
    private final OutputOption output;
    private final long[] candidateIds;
    private final JsonNode response;

    ResponsePrinter(OutputOption output, long[] candidateIds, JsonNode response) {
        this.output = output;
        this.candidateIds = candidateIds;
        this.response = response;
    }

    void printResponse() {
        if (response.has("ranked")) {
            printRanking();
        } else {
            printScores();
        }
        for (JsonNode missing : response.path("missing_partitions")) {
            output.printLine(
                    "Partition %s is missing: %s.",
                    missing.path("partition").asText(), missing.path("reason").asText());
        }
        for (JsonNode result : response.path("results")) {
            for (JsonNode unscored : result.path("unscored")) {
                output.printLine(
                        "%s did not score candidate %d: %s%s.",
                        describeResult(result),
                        candidateIds[unscored.path("index").asInt()],
                        unscored.path("reason").asText(),
                        unscored.hasNonNull("feature")
                                ? " for " + unscored.path("feature").asText()
                                : "");
            }
        }
    }

    private void printRanking() {
        List<List<Object>> rows = new ArrayList<>();
        for (JsonNode candidate : response.path("ranked")) {
            rows.add(List.of(rows.size() + 1, candidate.path("candidate_id").asText(), candidate.path("score")));
        }
        output.printTable(List.of("RANK", "CANDIDATE", "SCORE"), rows);
        for (JsonNode model : response.path("missing_models")) {
            output.printLine("Model %s has no scores.", model.asText());
        }
        List<Long> unrankedIds = response.path("unranked_indexes")
                .valueStream()
                .map(index -> candidateIds[index.asInt()])
                .toList();
        if (!unrankedIds.isEmpty()) {
            output.printLine("Not ranked: %s.", unrankedIds);
        }
    }

    private void printScores() {
        Map<String, JsonNode> scoresByHeading = new LinkedHashMap<>();
        for (JsonNode result : response.path("results")) {
            if (result.has("scores")) {
                scoresByHeading.put(describeResult(result), result.get("scores"));
            }
            result.path("outputs")
                    .forEachEntry((name, scores) -> scoresByHeading.put(describeResult(result) + " " + name, scores));
        }
        List<String> headings = new ArrayList<>(List.of("CANDIDATE"));
        headings.addAll(scoresByHeading.keySet());
        output.printTable(
                headings,
                IntStream.range(0, candidateIds.length)
                        .mapToObj(index -> toRow(index, scoresByHeading.values()))
                        .toList());
    }

    private List<@Nullable Object> toRow(int index, Collection<JsonNode> columns) {
        List<@Nullable Object> row = new ArrayList<>();
        row.add(candidateIds[index]);
        for (JsonNode scores : columns) {
            JsonNode score = scores.path(index);
            row.add(score.isNull() ? null : score);
        }
        return row;
    }

    private static String describeResult(JsonNode result) {
        return "%s:%s@%s"
                .formatted(
                        result.path("partition").asText(),
                        result.path("model").asText(),
                        result.path("version").asText());
    }
}
