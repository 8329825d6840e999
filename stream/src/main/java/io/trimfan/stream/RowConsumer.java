package io.trimfan.stream;

import com.google.common.math.LongMath;
import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.stream.subscriber.StreamConsumer;
import io.trimfan.stream.subscriber.Subscriber;
import io.trimfan.stream.subscriber.SubscriberState;
import io.trimfan.stream.wire.BlockHeader;
import io.trimfan.stream.wire.EntryReader;
import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Position;
import io.trimfan.stream.wire.Progress;
import io.trimfan.stream.wire.RelayOffer;
import io.trimfan.stream.wire.RowCodec;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.transport.ProtocolException;
import io.trimfan.transport.TablePosition;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The subscription of one of a leaf's tables. */
final class RowConsumer implements StreamConsumer {
    private static final int ALLOWANCE_TOLERANCE_DIVISOR = 8;

    /** A publisher that has sent this many batches since a repair has closed every batch that it had begun during the repair. */
    private static final int CONFIRMATION_BATCH_COUNT = 16;

    /** The part of a table that can get its batches from a relay. */
    interface RelayParticipant {
        @Nullable
        RelayOffer takeOffer();

        void onRedirection(String address);
    }

    private final RowListener listener;
    private final SubscriberState state = new SubscriberState();
    private RowCodec.Decoder decoder;
    private int ordinalCount;

    /** The bytes of the current connection's blocks. */
    private long receivedBytes;

    private long byteLimit = RowStream.UNLIMITED_BYTES;
    private int connectionBatchCount;
    private boolean isTruncationUnconfirmed;
    private boolean closed;
    private boolean hasEndedBatch;
    private boolean isCaughtUp;
    private Consumer<Progress> progressListener = _ -> {};
    private @Nullable RelayParticipant relayParticipant;

    RowConsumer(Signature features, RowListener listener) {
        decoder = new RowCodec.Decoder(features);
        this.listener = listener;
    }

    Signature getFeatures() {
        return decoder.getFeatures();
    }

    /** The caller then starts a new connection. */
    void setFeatures(Signature features) {
        decoder = new RowCodec.Decoder(features);
    }

    SubscriberState getState() {
        return state;
    }

    /** Whether it has dropped ordinals that a publisher may still have. */
    boolean hasUnconfirmedTruncation() {
        return isTruncationUnconfirmed;
    }

    int getOrdinalCount() {
        return ordinalCount;
    }

    /** {@code newListener} runs after each change of the position. */
    void setProgressListener(Consumer<Progress> newListener) {
        progressListener = newListener;
    }

    void setRelayParticipant(RelayParticipant participant) {
        relayParticipant = participant;
    }

    /** See {@link io.trimfan.stream.relay.RelayedTable#hasEndedBatch}. */
    boolean hasEndedBatch() {
        return hasEndedBatch;
    }

    boolean isCaughtUp() {
        return isCaughtUp;
    }

    TablePosition getPosition() {
        return state.getTablePosition();
    }

    long getByteLimit() {
        return byteLimit;
    }

    long getByteAllowance() {
        return byteLimit == RowStream.UNLIMITED_BYTES ? byteLimit : Math.max(0, byteLimit - receivedBytes);
    }

    /** Returns whether the limit has changed. A slight increase is not worth a message. */
    boolean setByteAllowance(long byteCount) {
        long previous = getByteAllowance();
        if (byteCount >= previous && byteCount - previous <= previous / ALLOWANCE_TOLERANCE_DIVISOR) {
            return false;
        }
        byteLimit = LongMath.saturatedAdd(receivedBytes, byteCount);
        return true;
    }

    /** The caller then starts a new connection, which repairs the dropped ordinals like those of a fork. */
    void truncateOrdinals(int count) {
        state.getForkedOrdinals().set(Math.min(count, ordinalCount), ordinalCount);
        ordinalCount = Math.min(count, ordinalCount);
        isTruncationUnconfirmed = true;
    }

    /** Ends the calls of the listener, also from within one. */
    void close() {
        closed = true;
        state.getBatches().freeMemory();
    }

    @Override
    public SubscriptionRequest startConnection(EpochHistory history) {
        hasEndedBatch &= history.equals(state.getHistory());
        state.adoptHistory(history);
        byteLimit = getByteAllowance();
        receivedBytes = 0;
        connectionBatchCount = 0;
        return state.createRequest(SubscriptionRequest.Content.ROWS, decoder.getFeatures(), byteLimit);
    }

    @Override
    public void onFrame(FrameKind kind, WireReader reader, int frameLength, long clockOffsetNanos) {
        switch (kind) {
            case ROWS -> {
                EntryReader entries = new EntryReader(reader);
                RowBlock block = decoder.readRows(entries, reader);
                deliverBlock(entries.getHeader(), frameLength, block.ordinals(), () -> listener.onRows(block));
            }
            case COPIES -> {
                EntryReader entries = new EntryReader(reader);
                RowCopies copies = decoder.readCopies(entries, reader);
                deliverBlock(entries.getHeader(), frameLength, copies.ordinals(), () -> listener.onCopies(copies));
            }
            case CONVERTED_ROWS -> {
                if (!(listener instanceof RelayListener table)) {
                    throw new ProtocolException("unexpected stream frame %s for a table without relays", kind);
                }
                EntryReader entries = new EntryReader(reader);
                ConvertedRows rows = decoder.readConvertedRows(entries, reader);
                deliverBlock(entries.getHeader(), frameLength, rows.ordinals(), () -> table.onConvertedRows(rows));
            }
            case FORKED_ORDINALS -> {
                receivedBytes += frameLength;
                listener.onBytes(frameLength);
                EntryReader entries = new EntryReader(reader);
                for (int count = entries.getHeader().entryCount(); count > 0; count--) {
                    state.getForkedOrdinals().set(entries.readOrdinal());
                }
            }
            case REDIRECTION -> {
                if (relayParticipant == null) {
                    throw new ProtocolException("unexpected stream frame %s for a table without relays", kind);
                }
                relayParticipant.onRedirection(reader.readJson(String.class));
            }
            default -> throw new ProtocolException("unexpected stream frame %s for a table", kind);
        }
    }

    @Override
    public @Nullable RelayOffer takeRelayOffer() {
        return relayParticipant == null ? null : relayParticipant.takeOffer();
    }

    @Override
    public long getAcknowledgementDelayNanos() {
        Position position = state.getPosition();
        return position.baseBatch() == 0
                ? listener.computeLoadDelayNanos((double) position.nextOrdinal() / Math.max(1, ordinalCount))
                : 0;
    }

    @Override
    public int getExtraWindowBytes() {
        boolean isIdleLoad = state.getPosition().baseBatch() == 0
                && listener instanceof RelayListener table
                && !table.isLeafServing();
        return isIdleLoad ? Subscriber.IDLE_LOAD_WINDOW_BYTES : 0;
    }

    @Override
    public void onProgress(Progress progress) {
        state.setPosition(progress.position());
        if (progress.endsBatch()) {
            hasEndedBatch = true;
            isCaughtUp = progress.caughtUp();
        }
        progressListener.accept(progress);
        if (progress.caughtUp()) {
            if (++connectionBatchCount == CONFIRMATION_BATCH_COUNT) {
                confirmTruncation(progress.position().baseBatch());
            }
            listener.onBatchEnd();
        }
    }

    /** The repair has sent no row for the dropped ordinals, so they are empty in {@code batch}, and later requests need not list them. */
    private void confirmTruncation(int batch) {
        isTruncationUnconfirmed = false;
        BitSet forked = state.getForkedOrdinals();
        for (int ordinal = forked.nextSetBit(ordinalCount); ordinal >= 0; ordinal = forked.nextSetBit(ordinal + 1)) {
            state.recordEntry(ordinal, batch);
        }
    }

    private void deliverBlock(BlockHeader header, int frameLength, int[] ordinals, Runnable delivery) {
        receivedBytes += frameLength;
        listener.onBytes(frameLength);
        if (header.ordinalCount() > ordinalCount && !closed) {
            ordinalCount = header.ordinalCount();
            state.getBatches().reserveOrdinals(ordinalCount);
            listener.onOrdinalCount(ordinalCount);
        }
        if (!closed) {
            delivery.run();
        }
        for (int index = 0; index < header.entryCount() && !closed; index++) {
            state.recordEntry(ordinals[index], header.lastBatch());
        }
    }
}
