package io.trimfan.stream.relay;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.stream.serving.SubscriptionSender;
import io.trimfan.stream.subscriber.Subscriber;
import io.trimfan.stream.wire.EntryWriter;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Position;
import io.trimfan.stream.wire.Progress;
import io.trimfan.stream.wire.RowCodec;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.Link;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Continues another leaf's first pass with the rows of this leaf's table. It reads the table, so a slow subscriber delays nobody
 * and needs no buffer. A publisher then sends the subscriber what has changed since the oldest batch among its sources.
 */
final class RelaySender implements SubscriptionSender {
    /** Also bounds the bytes that can be queued ahead of this leaf's replies to roots. */
    private static final int WINDOW_BYTES = 16 * Subscriber.ACKNOWLEDGEMENT_BYTES;

    private static final long[] NO_PROOFS = {};

    private final RelayServer server;
    private final Link link;
    private final SubscriptionRequest request;
    private final IntConsumer byteListener;
    private final Map<Signature, BitSet> missingByRowFeatures = new HashMap<>();
    private final EntryWriter entries = new EntryWriter();
    private final WireWriter frame = new WireWriter();
    private Position position;
    private long unacknowledgedBytes;
    private boolean closed;

    RelaySender(RelayServer server, Link link, SubscriptionRequest request, IntConsumer byteListener) {
        this.server = server;
        this.link = link;
        this.request = request;
        this.byteListener = byteListener;
        position = request.position();
    }

    @Override
    public void handleBatch() {
        if (closed) {
            return;
        }
        RelayedTable table = server.findTable(request.features());
        if (table == null || server.getStatus().history().selectLatest().id() != request.epochId()) {
            closed = true;
            link.close();
        } else if (table.getState().getHistory().selectLatest().id() == request.epochId()) {
            while (position.baseBatch() == 0 && unacknowledgedBytes < WINDOW_BYTES && trySendBlock(table)) {
                link.flush();
            }
        }
    }

    @Override
    public void acknowledgeBytes(long byteCount) {
        unacknowledgedBytes -= byteCount;
        handleBatch();
    }

    /** A load does not count against the byte bound. */
    @Override
    public void setByteLimit(long byteLimit) {}

    @Override
    public void close() {
        closed = true;
        server.removeSender(this);
    }

    /** Returns false if the subscriber has all that the table has so far. */
    private boolean trySendBlock(RelayedTable table) {
        Position own = table.getState().getPosition();
        boolean isWhole = own.baseBatch() > 0;
        int fromOrdinal = position.isBetweenPasses() ? 0 : position.nextOrdinal();
        int endOrdinal = isWhole ? table.getOrdinalCount() : own.isBetweenPasses() ? 0 : own.nextOrdinal();
        if (!isWhole && fromOrdinal >= endOrdinal) {
            return false;
        }
        int ownBatch = isWhole ? own.baseBatch() : own.passBatch();
        int passBatch = fromOrdinal == 0 ? ownBatch : Math.min(position.passBatch(), ownBatch);
        int nextOrdinal = fromOrdinal;
        if (fromOrdinal < endOrdinal) {
            nextOrdinal = table.exportRows(fromOrdinal, endOrdinal, rows -> sendRows(table, rows));
            BitSet forkedOrdinals = table.getState().getForkedOrdinals().get(fromOrdinal, nextOrdinal);
            if (!forkedOrdinals.isEmpty()) {
                forkedOrdinals.stream().forEach(index -> entries.startEntry(fromOrdinal + index, 0));
                entries.moveEntries(frame, table.getOrdinalCount());
                sendFrame(FrameKind.FORKED_ORDINALS);
            }
        }
        position = isWhole && nextOrdinal >= endOrdinal
                ? Position.ofBatch(passBatch)
                : new Position(0, passBatch, nextOrdinal);
        new Progress(position, false, false, NO_PROOFS).writeTo(frame);
        sendFrame(FrameKind.PROGRESS);
        return true;
    }

    private void sendRows(RelayedTable table, ConvertedRows rows) {
        BitSet forkedOrdinals = table.getState().getForkedOrdinals();
        for (int index = 0; index < rows.rowCount(); index++) {
            int ordinal = rows.ordinals()[index];
            // The batch of a forked ordinal belongs to another epoch.
            entries.startEntry(
                    ordinal,
                    forkedOrdinals.get(ordinal)
                            ? 0
                            : table.getState().getBatches().getBatch(ordinal));
        }
        entries.moveEntries(frame, table.getOrdinalCount());
        frame.writeBitSet(missingByRowFeatures.computeIfAbsent(
                        rows.features(), features -> RowCodec.findMissingFeatures(request.features(), features)))
                .writeBytes(rows.bytes(), rows.offset(), rows.size());
        sendFrame(FrameKind.CONVERTED_ROWS);
    }

    private void sendFrame(FrameKind kind) {
        int length = frame.sendFrame(link, kind);
        unacknowledgedBytes += length;
        byteListener.accept(length);
    }
}
