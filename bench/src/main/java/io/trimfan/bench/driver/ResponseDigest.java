package io.trimfan.bench.driver;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.trimfan.api.v1.Output;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.client.ScoringClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A response with each result's scores replaced by their count and CRC32C, which is 15 times smaller on the main benchmark.
 * A CRC detects every error that is confined to one score, and misses any other with probability 2^-32.
 *
 * @param strippedResponse a serialized {@link ScoreResponse} without scores
 * @param checksums one per result, in order
 * @param complete what the response claims, so that the driver rarely has to parse {@code strippedResponse}
 */
public record ResponseDigest(ByteString strippedResponse, List<ScoreChecksum> checksums, boolean complete) {
    public static final ResponseDigest EMPTY = new ResponseDigest(ByteString.EMPTY, List.of(), false);

    /** The count and CRC32C of little-endian float32 scores. Several outputs are concatenated. */
    public record ScoreChecksum(int scoreCount, int crc) {
        public static ScoreChecksum of(byte[] bytes, int offset, int length) {
            CRC32C crc = new CRC32C();
            crc.update(bytes, offset, length);
            return new ScoreChecksum(length / Float.BYTES, (int) crc.getValue());
        }
    }

    /** Digests the serialized response in {@code bytes[0, length)} without decoding a score or a string. */
    public static ResponseDigest parse(byte[] bytes, int length) throws IOException {
        ByteString.Output stripped = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(stripped);
        List<ScoreChecksum> checksums = new ArrayList<>();
        CodedInputStream input = CodedInputStream.newInstance(bytes, 0, length);
        boolean complete = false;
        while (!input.isAtEnd()) {
            int fieldStart = input.getTotalBytesRead();
            int tag = input.readTag();
            if (WireFormat.getTagFieldNumber(tag) == ScoreResponse.RESULTS_FIELD_NUMBER) {
                checksums.add(stripResult(bytes, input, output));
            } else {
                if (WireFormat.getTagFieldNumber(tag) == ScoreResponse.COMPLETE_FIELD_NUMBER) {
                    complete = input.readBool();
                } else {
                    input.skipField(tag);
                }
                output.writeRawBytes(bytes, fieldStart, input.getTotalBytesRead() - fieldStart);
            }
        }
        output.flush();
        return new ResponseDigest(stripped.toByteString(), checksums, complete);
    }

    /** Returns whether the response lacks scores because of a failure. The checker reports an invalid one. */
    boolean isDegraded() {
        try {
            return !complete && ScoringClient.isDegraded(ScoreResponse.parseFrom(strippedResponse));
        } catch (InvalidProtocolBufferException _) {
            return false;
        }
    }

    private static ScoreChecksum stripResult(byte[] bytes, CodedInputStream input, CodedOutputStream output)
            throws IOException {
        int resultLength = input.readRawVarint32();
        int start = input.getTotalBytesRead();
        int end = start + resultLength;
        int scoresFieldStart = end;
        int scoresEnd = end;
        int scoresLength = 0;
        while (input.getTotalBytesRead() < end) {
            int fieldStart = input.getTotalBytesRead();
            int tag = input.readTag();
            if (WireFormat.getTagFieldNumber(tag) == PartitionResult.SCORES_FIELD_NUMBER) {
                scoresFieldStart = fieldStart;
                scoresLength = input.readRawVarint32();
                input.skipRawBytes(scoresLength);
                scoresEnd = input.getTotalBytesRead();
            } else if (WireFormat.getTagFieldNumber(tag) == PartitionResult.OUTPUTS_FIELD_NUMBER) {
                input.skipRawBytes(end - input.getTotalBytesRead());
                return stripOutputs(PartitionResult.newBuilder().mergeFrom(bytes, start, resultLength), output);
            } else {
                input.skipField(tag);
            }
        }
        output.writeTag(ScoreResponse.RESULTS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(resultLength - (scoresEnd - scoresFieldStart));
        output.writeRawBytes(bytes, start, scoresFieldStart - start);
        output.writeRawBytes(bytes, scoresEnd, end - scoresEnd);
        return ScoreChecksum.of(bytes, scoresEnd - scoresLength, scoresLength);
    }

    /** An output with another length than the first is left out, which the checker reports as missing scores. */
    private static ScoreChecksum stripOutputs(PartitionResult.Builder result, CodedOutputStream output)
            throws IOException {
        int rowCount = result.getOutputs(0).getScoresCount();
        ByteBuffer scores = ByteBuffer.allocate(result.getOutputsCount() * rowCount * Float.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        for (Output.Builder column : result.getOutputsBuilderList()) {
            for (int row = 0; column.getScoresCount() == rowCount && row < rowCount; row++) {
                scores.putFloat(column.getScores(row));
            }
            column.clearScores();
        }
        output.writeMessage(ScoreResponse.RESULTS_FIELD_NUMBER, result.build());
        return ScoreChecksum.of(scores.array(), 0, scores.position());
    }
}
