package io.trimfan.systemtest.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Floats;
import java.util.ArrayList;
import java.util.List;

/** Reads the scores of a partition's result, or of {@code model score --json}. */
final class JsonScores {
    private JsonScores() {}

    /** Returns each row's outputs, row by row. Every candidate must be scored. */
    static float[] readScores(JsonNode result) {
        assertThat(result.has("scores")).isNotEqualTo(result.has("outputs"));
        List<JsonNode> columns = result.has("scores")
                ? List.of(result.get("scores"))
                : result.get("outputs").valueStream().toList();
        List<JsonNode> scores = new ArrayList<>();
        for (int row = 0; row < columns.getFirst().size(); row++) {
            for (JsonNode column : columns) {
                scores.add(column.get(row));
            }
        }
        assertThat(scores).allMatch(JsonNode::isNumber);
        return Floats.toArray(scores.stream().map(JsonNode::floatValue).toList());
    }
}
