package io.trimfan.stream.relay;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.stream.serving.SubscriptionSender;
import io.trimfan.stream.subscriber.BatchIndex;
import io.trimfan.stream.subscriber.Subscriber;
import io.trimfan.stream.subscriber.SubscriberState;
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
import java.util.function.IntUnaryOperator;

/**
 * Continues another leaf's subscription with the rows of this leaf's table. It reads the table behind that one's own position, so a slow
 * subscriber delays nobody and needs no buffer. After a first pass, a publisher sends the subscriber what has changed since the oldest
 * batch among its sources. A subscriber that arrives with a whole table gets every later batch.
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
    /** The table's forked ordinals that the subscriber has been told of. */
    private final BitSet reportedOrdinals = new BitSet();

    private Position position;
    private long byteLimit;
    private long blockBytes;
    private long unacknowledgedBytes;
    private boolean closed;

    RelaySender(RelayServer server, Link link, SubscriptionRequest request, IntConsumer byteListener) {
        this.server = server;
        this.link = link;
        this.request = request;
        this.byteListener = byteListener;
        position = request.position();
        byteLimit = request.byteLimit();
    }

    @Override
    public void handleBatch() {
        if (closed) {
            return;
        }
        RelayedTable table = server.findTable(request.features());
        if (table == null
                || (!isLoad() && !table.followsPublisher())
                || server.getStatus().history().selectLatest().id() != request.epochId()) {
            closed = true;
            link.close();
        } else if (table.getState().getHistory().selectLatest().id() == request.epochId()) {
            while (unacknowledgedBytes < WINDOW_BYTES && (isLoad() ? trySendLoadBlock(table) : trySendChanges(table))) {
                link.flush();
            }
        }
    }

    @Override
    public void acknowledgeBytes(long byteCount) {
        unacknowledgedBytes -= byteCount;
        handleBatch();
    }

    @Override
    public void setByteLimit(long newByteLimit) {
        byteLimit = newByteLimit;
        handleBatch();
    }

    @Override
    public void close() {
        closed = true;
        server.removeSender(this);
    }

    private boolean isLoad() {
        return request.position().baseBatch() == 0;
    }

    /** Returns false if the subscriber has all that the table has so far. A load does not count against the byte bound. */
    private boolean trySendLoadBlock(RelayedTable table) {
        Position own = table.getState().getPosition();
        boolean isWhole = own.baseBatch() > 0;
        int fromOrdinal = position.isBetweenPasses() ? 0 : position.nextOrdinal();
        int endOrdinal = isWhole ? table.getOrdinalCount() : own.isBetweenPasses() ? 0 : own.nextOrdinal();
        if (position.baseBatch() > 0 || (!isWhole && fromOrdinal >= endOrdinal)) {
            return false;
        }
        int ownBatch = isWhole ? own.baseBatch() : own.passBatch();
        int passBatch = fromOrdinal == 0 ? ownBatch : Math.min(position.passBatch(), ownBatch);
        int nextOrdinal = fromOrdinal;
        if (fromOrdinal < endOrdinal) {
            nextOrdinal = sendOrdinals(table, fromOrdinal, endOrdinal, IntUnaryOperator.identity());
        }
        position = isWhole && nextOrdinal >= endOrdinal
                ? Position.ofBatch(passBatch)
                : new Position(0, passBatch, nextOrdinal);
        new Progress(position, false, false, NO_PROOFS).writeTo(frame);
        sendFrame(FrameKind.PROGRESS);
        return true;
    }

    private boolean trySendChanges(RelayedTable table) {
        Position own = table.getState().getPosition();
        int baseBatch = position.baseBatch();
        int passBatch = (position.isBetweenPasses() ? position.continuePass(own) : position).passBatch();
        int fromOrdinal = position.isBetweenPasses() ? 0 : position.nextOrdinal();
        int endOrdinal = own.findEndOrdinal(passBatch);
        if (!table.hasEndedBatch()
                || passBatch <= baseBatch
                || fromOrdinal >= endOrdinal
                || byteLimit - blockBytes < BatchSource.MIN_ALLOWANCE_BYTES) {
            return false;
        }
        int nextOrdinal = sendOrdinals(table, fromOrdinal, endOrdinal, ordinal -> findNextChange(table, ordinal));
        boolean endsBatch = nextOrdinal == BatchIndex.NONE;
        position = endsBatch ? Position.ofBatch(passBatch) : new Position(baseBatch, passBatch, nextOrdinal);
        boolean caughtUp =
                endsBatch && table.isCaughtUp() && own.baseBatch() - passBatch <= Position.MAX_LIVE_BATCH_COUNT;
        new Progress(position, endsBatch, caughtUp, NO_PROOFS).writeTo(frame);
        sendFrame(FrameKind.PROGRESS);
        return true;
    }

    private int findNextChange(RelayedTable table, int fromOrdinal) {
        SubscriberState state = table.getState();
        int ordinal = state.getBatches().findNextChange(fromOrdinal, position.baseBatch());
        while (ordinal != BatchIndex.NONE && state.getForkedOrdinals().get(ordinal)) {
            ordinal = state.getBatches().findNextChange(ordinal + 1, position.baseBatch());
        }
        return ordinal;
    }

    /** Sends one block, and returns the ordinal that follows it. The subscriber learns which ordinals the table itself lacks. */
    private int sendOrdinals(RelayedTable table, int fromOrdinal, int endOrdinal, IntUnaryOperator selector) {
        int nextOrdinal = table.exportRows(fromOrdinal, endOrdinal, selector, rows -> sendRows(table, rows));
        BitSet forkedOrdinals = table.getState().getForkedOrdinals();
        for (int ordinal = forkedOrdinals.nextSetBit(fromOrdinal);
                ordinal >= 0 && ordinal < nextOrdinal;
                ordinal = forkedOrdinals.nextSetBit(ordinal + 1)) {
            if (!reportedOrdinals.get(ordinal)) {
                reportedOrdinals.set(ordinal);
                entries.startEntry(ordinal, 0);
            }
        }
        if (!entries.isEmpty()) {
            entries.moveEntries(frame, table.getOrdinalCount());
            sendFrame(FrameKind.FORKED_ORDINALS);
        }
        return nextOrdinal;
    }

    private void sendRows(RelayedTable table, ConvertedRows rows) {
        BitSet forkedOrdinals = table.getState().getForkedOrdinals();
        for (int index = 0; index < rows.rowCount(); index++) {
            int ordinal = rows.ordinals()[index];
            reportedOrdinals.clear(ordinal);
            // The batch of a forked ordinal belongs to another epoch.
            entries.startEntry(
                    ordinal,
                    forkedOrdinals.get(ordinal)
                            ? 0
                            : table.getState().getBatches().getBatch(ordinal));
        }
        // A whole table grows only as far as its rows need, since it may have been truncated before this one.
        entries.moveEntries(frame, isLoad() ? table.getOrdinalCount() : 0);
        frame.writeBitSet(missingByRowFeatures.computeIfAbsent(
                        rows.features(), features -> RowCodec.findMissingFeatures(request.features(), features)))
                .writeBytes(rows.bytes(), rows.offset(), rows.size());
        sendFrame(FrameKind.CONVERTED_ROWS);
    }

    private void sendFrame(FrameKind kind) {
        int length = frame.sendFrame(link, kind);
        unacknowledgedBytes += length;
        blockBytes += kind == FrameKind.PROGRESS ? 0 : length;
        byteListener.accept(length);
    }
}
