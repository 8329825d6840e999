package io.trimfan.root.api.call;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Utf8;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.root.scoring.InputWriter;
import io.trimfan.root.scoring.ScoreResult;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Formats the exact inputs of a request as the JSON lines that {@code model score} reads. */
final class DebugInputs {
    private DebugInputs() {}

    /** Returns one JSON object per candidate. */
    static List<String> formatRows(ScoreResult result, Catalog catalog) {
        InputWriter inputs = new InputWriter(result, catalog);
        List<String> rows = new ArrayList<>();
        long size = 0;
        for (int index = 0; index < result.snapshot().getCandidateCount(); index++) {
            rows.add(formatRow(inputs, index));
            size += Utf8.encodedLength(rows.getLast());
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

    private static String formatRow(InputWriter inputs, int candidateIndex) {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
            json.writeStartObject();
            inputs.writeFields(json, candidateIndex);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }
}
