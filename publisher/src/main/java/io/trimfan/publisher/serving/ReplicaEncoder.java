package io.trimfan.publisher.serving;

import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import io.trimfan.resident.RowShape;
import io.trimfan.stream.subscriber.BatchIndex;
import io.trimfan.stream.wire.EntryWriter;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.FrameSink;
import io.trimfan.stream.wire.ShapeCodec;
import io.trimfan.stream.wire.WireWriter;

/**
 * Everything about the changed ordinals, with their batches, so that a standby can continue any subscription. An entry has the
 * state, its batch, optionally the content, and the expiry time. {@code ReplicaConsumer} reads it.
 */
final class ReplicaEncoder implements BlockEncoder {
    private final PublishedRowTable table;
    private final FrameSink sink;
    private final ShapeCodec.Encoder shapes;
    private final EntryWriter entries = new EntryWriter();
    private final WireWriter frame = new WireWriter();
    private int knownBatch;
    private int passBatch;
    private long nowNanos;

    ReplicaEncoder(PublishedRowTable table, FrameSink sink) {
        this.table = table;
        this.sink = sink;
        shapes = new ShapeCodec.Encoder(sink);
    }

    @Override
    public BatchIndex getBatches() {
        return table.getStateBatches();
    }

    @Override
    public void startBlock(int newKnownBatch, int newPassBatch, long startNanos) {
        passBatch = newPassBatch;
        knownBatch = newKnownBatch;
        nowNanos = startNanos;
    }

    @Override
    public void addOrdinal(int ordinal, boolean isForked) {
        int stateBatch = getBatches().getBatch(ordinal);
        int contentBatch = table.getContentBatches().getBatch(ordinal);
        // An ordinal of a later batch travels empty but with that batch, so a takeover voids it and the next pass fills
        // it.
        boolean exists = ordinal < table.getOrdinalCount() && stateBatch <= passBatch;
        boolean hasContent = isForked || !exists || contentBatch > knownBatch;
        entries.startEntry(ordinal, stateBatch);
        WireWriter fields = entries.getFields()
                .writeVarint((exists ? table.getState(ordinal) : RowState.EMPTY).getCode())
                .writeVarint(stateBatch)
                .writeBoolean(hasContent);
        if (hasContent) {
            RowShape shape = exists ? table.findShape(ordinal) : null;
            entries.writeKey(exists ? table.getId(ordinal) : 0, exists ? table.getRevision(ordinal) : 0);
            fields.writeVarint(contentBatch)
                    .writeVarint(shape == null ? ShapeCodec.NO_SHAPE : shapes.defineShape(shape));
            if (shape != null) {
                fields.writeVarint(table.getSourceOrdinal(ordinal) - PublishedRowTable.NO_ORDINAL)
                        .writeBytes(table.getBytes(ordinal), table.getOffset(ordinal), table.getSize(ordinal));
            }
        }
        fields.writeExpiry(exists ? table.getExpiryNanos(ordinal) : Long.MAX_VALUE, nowNanos);
    }

    @Override
    public int getSize() {
        return entries.getFields().getSize();
    }

    @Override
    public void sendBlock() {
        if (!entries.isEmpty()) {
            entries.moveEntries(frame.writeSigned(nowNanos), table.getOrdinalCount());
            sink.sendFrame(FrameKind.REPLICA_ENTRIES, frame);
        }
    }
}
