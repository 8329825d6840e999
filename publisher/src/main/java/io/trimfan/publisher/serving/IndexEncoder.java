package io.trimfan.publisher.serving;

import static java.util.Objects.requireNonNull;

import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import io.trimfan.stream.subscriber.BatchIndex;
import io.trimfan.stream.wire.FrameSink;
import io.trimfan.stream.wire.IndexCodec;

/** A root's entries. */
final class IndexEncoder implements BlockEncoder {
    private final PublishedRowTable table;
    private final IndexCodec.Encoder encoder;
    private int passBatch;

    IndexEncoder(PublishedRowTable table, FrameSink sink) {
        this.table = table;
        encoder = new IndexCodec.Encoder(sink);
    }

    @Override
    public BatchIndex getBatches() {
        return table.getStateBatches();
    }

    @Override
    public void startBlock(int knownBatch, int newPassBatch, long nowNanos) {
        passBatch = newPassBatch;
        encoder.startBlock(nowNanos);
    }

    @Override
    public void addOrdinal(int ordinal, boolean isForked) {
        int batch = getBatches().getBatch(ordinal);
        // The leaves get a row of a later batch only in their next pass.
        if (table.getState(ordinal) != RowState.CURRENT || batch > passBatch) {
            encoder.addRemoval(ordinal, batch);
        } else {
            encoder.addRow(
                    ordinal,
                    batch,
                    table.getId(ordinal),
                    table.getRevision(ordinal),
                    requireNonNull(table.findShape(ordinal)),
                    table.getSize(ordinal),
                    table.getExpiryNanos(ordinal));
        }
    }

    @Override
    public int getSize() {
        return encoder.getSize();
    }

    @Override
    public void sendBlock() {
        encoder.sendBlock(table.getOrdinalCount());
    }
}
