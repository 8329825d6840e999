package io.trimfan.root.api.grpc;

import static io.trimfan.api.v1.PartitionResult.OUTPUTS_FIELD_NUMBER;
import static io.trimfan.api.v1.PartitionResult.SCORES_FIELD_NUMBER;
import static io.trimfan.api.v1.ScoreResponse.CANDIDATE_REVISIONS_FIELD_NUMBER;
import static io.trimfan.api.v1.ScoreResponse.RESULTS_FIELD_NUMBER;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.trimfan.api.v1.Output;
import io.trimfan.api.v1.RankedCandidate;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.UnscoredCandidate;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.root.api.call.ScoreReply;
import io.trimfan.root.ranking.Ranking;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Serializes a {@link ScoreResponse} as one gRPC message in a pooled buffer.
 *
 * <p>Scores are 95% of the bytes, and generated code would copy them one by one, twice. So generated code serializes
 * only the small fields, and each partition's scores are appended with one bulk copy. Fields may come in any order.
 */
public final class ScoreProtobufWriter {
    private ScoreProtobufWriter() {}

    /** The caller owns the returned buffer. */
    public static ByteBuf writeResponse(ScoreReply reply, ByteBufAllocator allocator) {
        ScoreResult result = reply.result();
        ScoreResponse.Builder response = toEnvelope(reply);
        if (!reply.includesScores()) {
            result.results().forEach(partition -> response.addResults(toMessageWithoutScores(partition)));
            return GrpcCodec.frameMessage(response.build()).byteBuf();
        }
        byte[] envelope = response.build().toByteArray();
        List<PartitionResult> partitions = result.results();
        byte[][] headers = new byte[partitions.size()][];
        FetchedRows candidates = result.snapshot().candidates();
        int revisionsSize = candidates.getCount() * Long.BYTES;
        int messageSize = envelope.length + getFieldSize(CANDIDATE_REVISIONS_FIELD_NUMBER, revisionsSize);
        for (int index = 0; index < headers.length; index++) {
            headers[index] = toMessageWithoutScores(partitions.get(index)).toByteArray();
            messageSize = Math.addExact(
                    messageSize,
                    getFieldSize(RESULTS_FIELD_NUMBER, getResultSize(headers[index], partitions.get(index))));
        }

        int frameSize = GrpcCodec.PREFIX_BYTES + messageSize;
        ByteBuf frame = allocator.directBuffer(frameSize);
        ByteBuffer output = GrpcCodec.writePrefix(frame.nioBuffer(0, frameSize), messageSize);
        output.order(ByteOrder.LITTLE_ENDIAN).put(envelope);
        writeFieldStart(output, CANDIDATE_REVISIONS_FIELD_NUMBER, revisionsSize);
        output.asLongBuffer().put(candidates.revisions());
        output.position(output.position() + revisionsSize);
        for (int index = 0; index < headers.length; index++) {
            writeResult(output, headers[index], partitions.get(index));
        }
        return frame.writerIndex(frameSize);
    }

    /** Returns the response without its results and candidate revisions. */
    private static ScoreResponse.Builder toEnvelope(ScoreReply reply) {
        ScoreResult result = reply.result();
        ScoreResponse.Builder response = ScoreResponse.newBuilder()
                .setRequestId(result.requestId())
                .setComplete(result.isComplete())
                .setUserRevision(result.snapshot().user().getRevision(0))
                .setUserColdStart(result.isColdStartUser())
                .addAllDebugInputs(reply.debugInputs());
        for (MissingPartition missing : result.missingPartitions()) {
            response.addMissingPartitionsBuilder()
                    .setPartition(missing.partition())
                    .setReason(missing.reason().name());
        }
        result.findColdStartCandidates().stream().forEach(response::addColdStartIndexes);
        if (reply.ranking() != null) {
            addRanking(response, reply.ranking());
        }
        return response;
    }

    private static void addRanking(ScoreResponse.Builder response, Ranking ranking) {
        for (Ranking.Candidate candidate : ranking.ranked()) {
            response.addRanked(RankedCandidate.newBuilder()
                    .setIndex(candidate.index())
                    .setCandidateId(candidate.id())
                    .setScore(candidate.score()));
        }
        response.addAllUnrankedIndexes(ranking.unrankedIndexes())
                .addAllBlendedPartitions(ranking.blendedPartitions())
                .addAllMissingModels(ranking.missingModels());
    }

    private static void writeResult(ByteBuffer output, byte[] header, PartitionResult partition) {
        writeFieldStart(output, RESULTS_FIELD_NUMBER, getResultSize(header, partition));
        output.put(header);
        if (partition.outputs().isEmpty()) {
            writeScores(output, SCORES_FIELD_NUMBER, partition.scores());
            return;
        }
        partition.outputs().forEach((name, scores) -> {
            byte[] nameBytes = name.getBytes(UTF_8);
            writeFieldStart(output, OUTPUTS_FIELD_NUMBER, getOutputSize(name, partition));
            writeFieldStart(output, Output.NAME_FIELD_NUMBER, nameBytes.length);
            output.put(nameBytes);
            writeScores(output, Output.SCORES_FIELD_NUMBER, scores);
        });
    }

    private static void writeScores(ByteBuffer output, int fieldNumber, float[] scores) {
        writeFieldStart(output, fieldNumber, scores.length * Float.BYTES);
        output.asFloatBuffer().put(scores);
        output.position(output.position() + scores.length * Float.BYTES);
    }

    private static void writeFieldStart(ByteBuffer output, int fieldNumber, int contentSize) {
        writeVarint(output, (fieldNumber << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        writeVarint(output, contentSize);
    }

    private static void writeVarint(ByteBuffer output, int value) {
        for (; value >= 0x80; value >>>= 7) {
            output.put((byte) (value | 0x80));
        }
        output.put((byte) value);
    }

    private static io.trimfan.api.v1.PartitionResult toMessageWithoutScores(PartitionResult partition) {
        var message = io.trimfan.api.v1.PartitionResult.newBuilder()
                .setPartition(partition.partition())
                .setModel(partition.model())
                .setVersion(partition.version())
                .setSignatureId(partition.signatureId().toString())
                .setLeafId(partition.leafId());
        for (Unscored unscored : partition.unscored()) {
            message.addUnscored(UnscoredCandidate.newBuilder()
                    .setIndex(unscored.index())
                    .setReason(unscored.reason().name())
                    .setFeature(Strings.nullToEmpty(unscored.feature())));
        }
        return message.build();
    }

    private static int getResultSize(byte[] header, PartitionResult partition) {
        if (partition.outputs().isEmpty()) {
            return header.length + getFieldSize(SCORES_FIELD_NUMBER, getScoresSize(partition));
        }
        return header.length
                + partition.outputs().keySet().stream()
                        .mapToInt(name -> getFieldSize(OUTPUTS_FIELD_NUMBER, getOutputSize(name, partition)))
                        .sum();
    }

    private static int getOutputSize(String name, PartitionResult partition) {
        return CodedOutputStream.computeStringSize(Output.NAME_FIELD_NUMBER, name)
                + getFieldSize(Output.SCORES_FIELD_NUMBER, getScoresSize(partition));
    }

    private static int getScoresSize(PartitionResult partition) {
        return partition.scores().length * Float.BYTES;
    }

    private static int getFieldSize(int fieldNumber, int contentSize) {
        return CodedOutputStream.computeUInt32Size(fieldNumber, contentSize) + contentSize;
    }
}
