package io.trimfan.stream.wire;

import java.util.Arrays;

/**
 * Follows each block of a pass.
 *
 * @param endsBatch whether the subscriber now has one whole batch, and nothing of a fork
 * @param caughtUp whether that batch is one of the publisher's latest
 * @param provenNanos the batch's proof for each shard, by the publisher's clock. It is empty for a leaf.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Progress(Position position, boolean endsBatch, boolean caughtUp, long[] provenNanos) {
    public void writeTo(WireWriter writer) {
        position.writeTo(writer);
        writer.writeBoolean(endsBatch).writeBoolean(caughtUp).writeVarint(provenNanos.length);
        long previousNanos = 0;
        for (long nanos : provenNanos) {
            writer.writeSigned(nanos - previousNanos);
            previousNanos = nanos;
        }
    }

    /** Adds {@code clockOffsetNanos} to each proof. */
    public static Progress readFrom(WireReader reader, long clockOffsetNanos) {
        Position position = Position.readFrom(reader);
        boolean endsBatch = reader.readBoolean();
        boolean caughtUp = reader.readBoolean();
        long[] provenNanos = new long[reader.readCount()];
        Arrays.setAll(
                provenNanos, shard -> (shard == 0 ? clockOffsetNanos : provenNanos[shard - 1]) + reader.readSigned());
        return new Progress(position, endsBatch, caughtUp, provenNanos);
    }
}
