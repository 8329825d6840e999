package io.trimfan.root.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.ranking.RankingSpec;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the {@code ranking} object of one scoring request. */
final class RankingJsonReader {
    private final Map<String, Double> weights = new HashMap<>();
    private @Nullable Long topK;
    private List<String> optionalModels = List.of();
    private boolean omitsScores;

    RankingSpec readSpec(JsonParser parser) throws IOException {
        JsonFields.readObject(parser, "ranking", this::readField);
        return RankingSpec.of(weights, topK, optionalModels, omitsScores);
    }

    private void readField(String key, JsonParser parser) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NULL)) {
            return;
        }
        switch (key) {
            case "weights" -> JsonFields.readObject(parser, key, this::readWeight);
            case "top_k" -> topK = JsonFields.readLong(parser, key);
            case "optional_models" -> optionalModels = JsonFields.readNames(parser, key);
            case "omit_scores" -> omitsScores = JsonFields.readBoolean(parser, key);
            default ->
                throw JsonFields.createUnknownKeyError(key, "weights", "top_k", "optional_models", "omit_scores");
        }
    }

    private void readWeight(String model, JsonParser parser) throws IOException {
        weights.put(model, JsonFields.readDouble(parser, "a value of weights"));
        ApiLimits.checkCount("weights", weights.size(), ApiLimits.MAX_NAME_COUNT);
    }
}
