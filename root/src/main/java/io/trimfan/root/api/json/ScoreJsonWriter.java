package io.trimfan.root.api.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.trimfan.core.Json;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.root.api.call.ScoreReply;
import io.trimfan.root.ranking.Ranking;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/** Serializes the response of {@code POST /v1/score}. */
public final class ScoreJsonWriter {

    // Estimates for the buffer's first size; it grows if they are too low.
    private static final int BYTES_PER_SCORE = 12;
    private static final int BYTES_PER_REVISION = 22;
    private static final int BYTES_PER_OBJECT = 256;

    private final OutputStream output;
    private final JsonGenerator json;
    private final byte[] scoreText;

    private ScoreJsonWriter(OutputStream output, JsonGenerator json, int scoreCount) {
        this.output = output;
        this.json = json;
        scoreText = new byte[scoreCount * (FloatFormatter.MAX_LENGTH + 1) + FloatFormatter.PADDING_SIZE];
    }

    /** The caller owns the returned buffer. */
    public static ByteBuf writeResponse(ScoreReply reply, ByteBufAllocator allocator) {
        ScoreResult result = reply.result();
        int scoreCount = reply.includesScores() ? result.snapshot().getCandidateCount() : 0;
        ByteBuf buffer = allocator.directBuffer(BYTES_PER_OBJECT
                + scoreCount * BYTES_PER_REVISION
                + result.results().size() * (BYTES_PER_OBJECT + scoreCount * BYTES_PER_SCORE));
        OutputStream output = new ByteBufOutputStream(buffer);
        try {
            try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
                new ScoreJsonWriter(output, json, scoreCount).writeReply(reply);
            }
            return buffer.retain();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            buffer.release();
        }
    }

    private void writeReply(ScoreReply reply) throws IOException {
        ScoreResult result = reply.result();
        json.writeStartObject();
        json.writeStringField("request_id", result.requestId());
        json.writeBooleanField("complete", result.isComplete());
        json.writeArrayFieldStart("results");
        for (PartitionResult partition : result.results()) {
            writePartition(partition, reply.includesScores());
        }
        json.writeEndArray();
        json.writeArrayFieldStart("missing_partitions");
        for (MissingPartition missing : result.missingPartitions()) {
            json.writeStartObject();
            json.writeStringField("partition", missing.partition());
            json.writeStringField("reason", missing.reason().name());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeFieldName("user_revision");
        writeRevision(result.snapshot().user().getRevision(0));
        if (reply.includesScores()) {
            writeCandidateRevisions(result.snapshot());
        }
        writeColdStart(result);
        if (reply.ranking() != null) {
            writeRanking(reply.ranking());
        }
        if (!reply.debugInputs().isEmpty()) {
            json.writeArrayFieldStart("debug_inputs");
            for (String row : reply.debugInputs()) {
                json.writeRawValue(row);
            }
            json.writeEndArray();
        }
        json.writeEndObject();
    }

    private void writePartition(PartitionResult partition, boolean includesScores) throws IOException {
        json.writeStartObject();
        json.writeStringField("partition", partition.partition());
        json.writeStringField("model", partition.model());
        json.writeStringField("version", partition.version());
        json.writeStringField("signature_id", partition.signatureId().toString());
        json.writeStringField("leaf_id", partition.leafId());
        if (includesScores && partition.outputs().isEmpty()) {
            writeScores("scores", partition.scores());
        } else if (includesScores) {
            json.writeObjectFieldStart("outputs");
            for (Map.Entry<String, float[]> entry : partition.outputs().entrySet()) {
                writeScores(entry.getKey(), entry.getValue());
            }
            json.writeEndObject();
        }
        json.writeArrayFieldStart("unscored");
        for (Unscored unscored : partition.unscored()) {
            json.writeStartObject();
            json.writeNumberField("index", unscored.index());
            json.writeStringField("reason", unscored.reason().name());
            json.writeStringField("feature", unscored.feature());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    // The generator would allocate a string per score, so the elements bypass it.
    private void writeScores(String key, float[] scores) throws IOException {
        json.writeArrayFieldStart(key);
        int length = 0;
        for (float score : scores) {
            length = Float.isNaN(score)
                    ? FloatFormatter.writeText("null", scoreText, length)
                    : FloatFormatter.writeFloat(score, scoreText, length);
            scoreText[length++] = ',';
        }
        json.flush();
        output.write(scoreText, 0, length - 1);
        json.writeEndArray();
    }

    private void writeRanking(Ranking ranking) throws IOException {
        json.writeArrayFieldStart("ranked");
        for (Ranking.Candidate candidate : ranking.ranked()) {
            json.writeStartObject();
            json.writeNumberField("index", candidate.index());
            json.writeStringField("candidate_id", Long.toString(candidate.id()));
            json.writeNumberField("score", candidate.score());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeObjectField("unranked_indexes", ranking.unrankedIndexes());
        json.writeObjectField("blended_partitions", ranking.blendedPartitions());
        json.writeObjectField("missing_models", ranking.missingModels());
    }

    private void writeCandidateRevisions(FeatureSnapshot snapshot) throws IOException {
        json.writeArrayFieldStart("candidate_revisions");
        for (int index = 0; index < snapshot.getCandidateCount(); index++) {
            writeRevision(snapshot.candidates().getRevision(index));
        }
        json.writeEndArray();
    }

    private void writeRevision(long revision) throws IOException {
        if (revision == 0) {
            json.writeNull();
        } else {
            json.writeString(Long.toString(revision));
        }
    }

    private void writeColdStart(ScoreResult result) throws IOException {
        if (result.isColdStartUser()) {
            json.writeBooleanField("user_cold_start", true);
        }
        int[] indexes = result.findColdStartCandidates().stream().toArray();
        if (indexes.length > 0) {
            json.writeFieldName("cold_start_indexes");
            json.writeArray(indexes, 0, indexes.length);
        }
    }
}
