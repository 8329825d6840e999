package io.trimfan.stream.wire;

import io.trimfan.core.catalog.Signature;
import java.util.BitSet;
import java.util.List;

/**
 * Starts or continues a subscription.
 *
 * @param features is empty unless {@code content} is {@code ROWS}
 * @param byteLimit the publisher sends no further block once the connection's blocks have had this many bytes
 * @param epochId the epoch that {@code position} refers to. The publisher closes the connection when it has another.
 * @param lastBatch the subscriber has no content of a later batch, except at {@code forkedOrdinals}
 * @param forkedOrdinals the ordinals whose content came from batches that this epoch does not include
 */
public record SubscriptionRequest(
        Content content,
        Signature features,
        long byteLimit,
        long epochId,
        Position position,
        int lastBatch,
        BitSet forkedOrdinals) {
    public static final Signature NO_FEATURES = Signature.of(List.of());

    /** The names are part of the wire format. */
    public enum Content {
        /** For a root. */
        INDEX,
        /** For a leaf's table. */
        ROWS,
        /** For another publisher. */
        REPLICA,
        /** For a publisher that has never had a whole table. Its source need not have one either. */
        REPLICA_LOAD
    }

    public void writeTo(WireWriter writer) {
        writer.writeJson(content).writeJson(features).writeVarint(byteLimit).writeSigned(epochId);
        position.writeTo(writer);
        writer.writeVarint(lastBatch).writeBitSet(forkedOrdinals);
    }

    public static SubscriptionRequest readFrom(WireReader reader) {
        return new SubscriptionRequest(
                reader.readJson(Content.class),
                reader.readJson(Signature.class),
                reader.readVarint(),
                reader.readSigned(),
                Position.readFrom(reader),
                reader.readInt(),
                reader.readBitSet());
    }
}
