package io.trimfan.root.api.call;

import com.fasterxml.jackson.core.JsonGenerator;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import io.trimfan.root.scoring.ScoreResult;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Formats the exact inputs of a request as the JSON lines that {@code model score} reads. */
final class DebugInputs {
    private DebugInputs() {}

    /** Returns one JSON object per candidate. */
    static List<String> formatRows(ScoreResult result, Catalog catalog) {
        // A leaf may read features that this root's catalog does not have yet.
        Set<Feature> features = new LinkedHashSet<>(catalog.getFeatures());
        result.results()
                .forEach(partition -> features.addAll(partition.signature().getFeatures()));
        List<String> rows = new ArrayList<>();
        long size = 0;
        for (int index = 0; index < result.snapshot().getCandidateCount(); index++) {
            rows.add(formatRow(result.snapshot(), index, features));
            size += rows.getLast().length();
            if (size > ApiLimits.MAX_DEBUG_BYTES) {
                throw new TrimfanException(
                        Code.TOO_LARGE,
                        "debug_inputs exceeds the limit of %d bytes; ask for at most %d candidates",
                        ApiLimits.MAX_DEBUG_BYTES,
                        index);
            }
        }
        return rows;
    }

    private static String formatRow(FeatureSnapshot snapshot, int candidateIndex, Set<Feature> features) {
        Map<String, FeatureValue> values = snapshot.toValues(candidateIndex);
        // An omitted nullable feature would be read back as null, so the absent ones are listed.
        List<String> absentNames = features.stream()
                .map(Feature::name)
                .filter(name -> !values.containsKey(name))
                .toList();
        StringWriter text = new StringWriter();
        try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
            json.writeStartObject();
            json.writeFieldName("id");
            ValueJson.writeEntityId(json, snapshot.candidates().ids()[candidateIndex]);
            ValueJson.writeFields(json, features, values);
            if (!absentNames.isEmpty()) {
                json.writeObjectField("_absent", absentNames);
            }
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }
}
