package io.trimfan.bench.driver;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * One request and its outcome. All times are in seconds.
 *
 * @param scheduledAt relative to the end of the warm-up
 * @param sendDelay from the scheduled time until the driver began to build the request
 * @param latency from the scheduled time until the call ended
 */
public record Exchange(
        long requestNumber,
        double scheduledAt,
        double sendDelay,
        double latency,
        Status.Code status,
        ResponseDigest digest,
        StageTimes stages) {
    void writeTo(CodedOutputStream output) throws IOException {
        output.writeFixed64NoTag(requestNumber);
        output.writeDoubleNoTag(scheduledAt);
        output.writeDoubleNoTag(sendDelay);
        output.writeDoubleNoTag(latency);
        output.writeUInt32NoTag(status.value());
        output.writeUInt32NoTag(digest.checksums().size());
        for (ResponseDigest.ScoreChecksum checksum : digest.checksums()) {
            output.writeUInt32NoTag(checksum.scoreCount());
            output.writeFixed32NoTag(checksum.crc());
        }
        output.writeBytesNoTag(digest.strippedResponse());
        output.writeBoolNoTag(digest.complete());
        stages.writeTo(output);
    }

    static Exchange readFrom(CodedInputStream input) throws IOException {
        long requestNumber = input.readFixed64();
        double scheduledAt = input.readDouble();
        double sendDelay = input.readDouble();
        double latency = input.readDouble();
        Status.Code status = Status.fromCodeValue(input.readUInt32()).getCode();
        List<ResponseDigest.ScoreChecksum> checksums = new ArrayList<>();
        for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            checksums.add(new ResponseDigest.ScoreChecksum(input.readUInt32(), input.readFixed32()));
        }
        ResponseDigest digest = new ResponseDigest(input.readBytes(), checksums, input.readBool());
        return new Exchange(requestNumber, scheduledAt, sendDelay, latency, status, digest, StageTimes.readFrom(input));
    }
}
