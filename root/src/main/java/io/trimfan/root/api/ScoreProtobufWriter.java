package io.trimfan.root.api;

import static io.trimfan.api.v1.PartitionResult.SCORES_FIELD_NUMBER;
import static io.trimfan.api.v1.ScoreResponse.RESULTS_FIELD_NUMBER;

import com.google.common.base.Strings;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.UnscoredCandidate;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Serializes a {@link ScoreResponse} as one gRPC message in a pooled buffer.
 *
 * <p>Scores are 95% of the bytes, and generated code would copy them one by one, twice. So generated code serializes
 * everything else, and each partition's scores are appended with one bulk copy. Protobuf allows fields in any order.
 */
final class ScoreProtobufWriter {
    private ScoreProtobufWriter() {}

    /** The caller owns the returned buffer. */
    static ByteBuf writeResponse(ScoreResult result, List<String> debugInputs, ByteBufAllocator allocator) {
        byte[] envelope = toEnvelope(result, debugInputs).toByteArray();
        List<PartitionResult> partitions = result.results();
        byte[][] headers = new byte[partitions.size()][];
        int messageSize = envelope.length;
        for (int index = 0; index < headers.length; index++) {
            headers[index] = encodeHeader(partitions.get(index));
            messageSize = Math.addExact(messageSize, headers[index].length + getScoresSize(partitions.get(index)));
        }

        int frameSize = GrpcCodec.PREFIX_BYTES + messageSize;
        ByteBuf frame = allocator.directBuffer(frameSize);
        ByteBuffer output = GrpcCodec.writePrefix(frame.nioBuffer(0, frameSize), messageSize);
        output.order(ByteOrder.LITTLE_ENDIAN).put(envelope);
        for (int index = 0; index < headers.length; index++) {
            output.put(headers[index]).asFloatBuffer().put(partitions.get(index).scores());
            output.position(output.position() + getScoresSize(partitions.get(index)));
        }
        return frame.writerIndex(frameSize);
    }

    /** Returns the response without its results. */
    private static ScoreResponse toEnvelope(ScoreResult result, List<String> debugInputs) {
        FeatureSnapshot snapshot = result.snapshot();
        ScoreResponse.Builder response = ScoreResponse.newBuilder()
                .setRequestId(result.requestId())
                .setComplete(result.isComplete())
                .setUserRevision(snapshot.user().getRevision(0))
                .setUserColdStart(result.isColdStartUser())
                .addAllDebugInputs(debugInputs);
        for (MissingPartition missing : result.missingPartitions()) {
            response.addMissingPartitionsBuilder()
                    .setPartition(missing.partition())
                    .setReason(missing.reason().name());
        }
        for (int index = 0; index < snapshot.getCandidateCount(); index++) {
            response.addCandidateRevisions(snapshot.candidates().getRevision(index));
        }
        result.findColdStartCandidates().stream().forEach(response::addColdStartIndexes);
        return response.build();
    }

    /** Returns one element of the field {@code results}, from its tag up to its first score. */
    private static byte[] encodeHeader(PartitionResult partition) {
        Message fields = toMessageWithoutScores(partition);
        int scoresSize = getScoresSize(partition);
        int resultSize = fields.getSerializedSize() + getFieldSize(SCORES_FIELD_NUMBER, scoresSize);
        byte[] header = new byte[getFieldSize(RESULTS_FIELD_NUMBER, resultSize) - scoresSize];
        CodedOutputStream output = CodedOutputStream.newInstance(header);
        try {
            output.writeTag(RESULTS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(resultSize);
            fields.writeTo(output);
            output.writeTag(SCORES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(scoresSize);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return header;
    }

    private static Message toMessageWithoutScores(PartitionResult partition) {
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

    private static int getScoresSize(PartitionResult partition) {
        return partition.scores().length * Float.BYTES;
    }

    private static int getFieldSize(int fieldNumber, int contentSize) {
        return CodedOutputStream.computeUInt32Size(fieldNumber, contentSize) + contentSize;
    }
}
