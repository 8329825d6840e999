package io.trimfan.root.featurelog;

import com.fasterxml.jackson.core.JsonGenerator;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.root.ranking.Ranking;
import io.trimfan.root.scoring.InputWriter;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request that awaits logging, and its lines in a file. docs/feature-log.md specifies them. */
record ServedRequest(
        Instant time,
        @Nullable String clientRequestId,
        ScoreResult result,
        @Nullable Ranking ranking,
        Catalog catalog) {
    /** Part of each file's name. Raise it for any change other than an added key. */
    static final int FORMAT_VERSION = 1;

    private static final Set<String> METADATA_KEYS = Set.of(
            "_time",
            "_request_id",
            "_client_request_id",
            "_user_id",
            "_index",
            "_rank",
            "_scores",
            InputWriter.ABSENT_KEY,
            InputWriter.DELETED_KEY);

    /** The objects around a candidate's or a column's values, and a margin for the request's own. */
    private static final int OBJECT_BYTES = 128;

    long estimateHeapBytes() {
        FeatureSnapshot snapshot = result.snapshot();
        long size = snapshot.inline().getColumns().stream()
                .mapToLong(column -> column.getValueSize() + OBJECT_BYTES)
                .sum();
        for (PartitionResult partition : result.results()) {
            size += (long) Math.max(1, partition.outputs().size()) * partition.scores().length * Float.BYTES
                    + (partition.unscored().size() + 1L) * OBJECT_BYTES;
        }
        return size + estimateHeapBytes(snapshot.user()) + estimateHeapBytes(snapshot.candidates());
    }

    /** Returns a copy that owns its rows. A view of one cached row keeps a whole slab of the cache in memory. */
    ServedRequest copyRows() {
        FeatureSnapshot snapshot = result.snapshot();
        FeatureSnapshot copy = new FeatureSnapshot(
                snapshot.user().copyRows(), snapshot.candidates().copyRows(), snapshot.inline(), snapshot.coldStart());
        return new ServedRequest(
                time,
                clientRequestId,
                new ScoreResult(
                        result.requestId(), result.results(), result.missingPartitions(), copy, result.timeline()),
                ranking,
                catalog);
    }

    /** Writes one line per selected candidate, in request order. It neither flushes nor closes {@code output}. */
    void writeLines(OutputStream output, FeatureLogOptions.Candidates selection) throws IOException {
        InputWriter inputs = new InputWriter(result, catalog);
        for (String name : inputs.listFeatureNames()) {
            if (METADATA_KEYS.contains(name)) {
                throw TrimfanException.invalidArgument("feature '%s' has the name of a key of the feature log", name);
            }
        }
        Map<Integer, Integer> rankByIndex = new HashMap<>();
        if (ranking != null) {
            ranking.ranked().forEach(candidate -> rankByIndex.put(candidate.index(), rankByIndex.size() + 1));
        }
        boolean logsAll = ranking == null || selection == FeatureLogOptions.Candidates.ALL;
        List<PartitionResult> versions = selectOneResultPerVersion();
        try (JsonGenerator json = Json.MAPPER
                .createGenerator(output)
                .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM)
                .setRootValueSeparator(null)) {
            for (int index = 0; index < result.snapshot().getCandidateCount(); index++) {
                if (logsAll || rankByIndex.containsKey(index)) {
                    json.writeStartObject();
                    writeMetadata(json, index, rankByIndex.get(index));
                    writeScores(json, index, versions);
                    inputs.writeFields(json, index);
                    json.writeEndObject();
                    json.writeRaw('\n');
                }
            }
        }
    }

    private void writeMetadata(JsonGenerator json, int index, @Nullable Integer rank) throws IOException {
        json.writeStringField("_time", time.truncatedTo(ChronoUnit.MILLIS).toString());
        json.writeStringField("_request_id", result.requestId());
        json.writeStringField("_client_request_id", clientRequestId);
        json.writeStringField("_user_id", Long.toString(result.snapshot().user().ids()[0]));
        json.writeNumberField("_index", index);
        json.writeObjectField("_rank", rank);
    }

    private void writeScores(JsonGenerator json, int index, List<PartitionResult> versions) throws IOException {
        json.writeArrayFieldStart("_scores");
        for (PartitionResult partition : versions) {
            if (partition.outputs().isEmpty()) {
                writeScore(json, partition, null, partition.scores()[index]);
            }
            for (Map.Entry<String, float[]> output : partition.outputs().entrySet()) {
                writeScore(json, partition, output.getKey(), output.getValue()[index]);
            }
        }
        json.writeEndArray();
    }

    private void writeScore(JsonGenerator json, PartitionResult partition, @Nullable String output, float score)
            throws IOException {
        json.writeStartObject();
        json.writeStringField("model", partition.model());
        json.writeStringField("version", partition.version());
        if (output != null) {
            json.writeStringField("output", output);
        }
        json.writeObjectField("score", Float.isNaN(score) ? null : score);
        json.writeBooleanField("blended", isBlended(partition));
        json.writeEndObject();
    }

    /** Results of one version have equal scores. The one that the ranking used stands for the others. */
    private List<PartitionResult> selectOneResultPerVersion() {
        List<PartitionResult> results = new ArrayList<>(result.results());
        results.sort(Comparator.comparing(PartitionResult::model)
                .thenComparing(PartitionResult::version)
                .thenComparing(partition -> !isBlended(partition)));
        Set<List<String>> versions = new HashSet<>();
        results.removeIf(partition -> !versions.add(List.of(partition.model(), partition.version())));
        return results;
    }

    private boolean isBlended(PartitionResult partition) {
        return ranking != null && ranking.blendedPartitions().contains(partition.partition());
    }

    private static long estimateHeapBytes(FetchedRows rows) {
        return Arrays.stream(rows.rows())
                .mapToLong(row -> OBJECT_BYTES + (row == null ? 0 : row.getByteSize()))
                .sum();
    }
}
