package io.trimfan.stream;

import io.trimfan.stream.subscriber.StreamConsumer;
import io.trimfan.stream.subscriber.SubscriberState;
import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.IndexCodec;
import io.trimfan.stream.wire.IndexKeys;
import io.trimfan.stream.wire.Progress;
import io.trimfan.stream.wire.ShapeCodec;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.transport.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A root's subscription. */
final class IndexConsumer implements StreamConsumer {
    private final IndexListener listener;
    private final SubscriberState state = new SubscriberState();
    private final ShapeCodec.Decoder shapes = new ShapeCodec.Decoder();
    private int ordinalCount;
    private int shardCount;
    private boolean loaded;
    private boolean closed;

    IndexConsumer(IndexListener listener) {
        this.listener = listener;
    }

    /** Ends the calls of the listener, also from within one. */
    void close() {
        closed = true;
    }

    /** Returns null unless the index has a whole batch. */
    @Nullable
    IndexKeys exportKeys(int fromOrdinal, int toOrdinal) {
        int batch = state.getPosition().baseBatch();
        if (closed || batch == 0) {
            return null;
        }
        List<IndexKeys.Key> keys = new ArrayList<>();
        listener.visitKeys(fromOrdinal, Math.min(toOrdinal, ordinalCount), (ordinal, id, revision) -> {
            if (!state.getForkedOrdinals().get(ordinal)) {
                keys.add(new IndexKeys.Key(
                        ordinal, id, revision, state.getBatches().getBatch(ordinal)));
            }
        });
        return new IndexKeys(state.getHistory(), batch, ordinalCount, toOrdinal, keys);
    }

    @Override
    public SubscriptionRequest startConnection(EpochHistory history) {
        shapes.startConnection();
        state.adoptHistory(history);
        return state.createRequest(
                SubscriptionRequest.Content.INDEX, SubscriptionRequest.NO_FEATURES, RowStream.UNLIMITED_BYTES);
    }

    @Override
    public void onFrame(FrameKind kind, WireReader reader, int frameLength, long clockOffsetNanos) {
        switch (kind) {
            case SHAPE -> shapes.readDefinition(reader);
            case INDEX_ENTRIES -> deliverEntries(IndexCodec.readEntries(reader, shapes, clockOffsetNanos));
            default -> throw new ProtocolException("unexpected stream frame %s for an index", kind);
        }
    }

    @Override
    public void onProgress(Progress progress) {
        state.setPosition(progress.position());
        loaded |= progress.caughtUp();
        if (progress.endsBatch() && loaded) {
            shardCount = progress.provenNanos().length;
            listener.onBatchEnd(progress.provenNanos(), state.getStreamPosition());
        }
    }

    @Override
    public void revokeProofs(long nanos) {
        if (shardCount > 0) {
            listener.onBatchEnd(
                    LongStream.generate(() -> nanos).limit(shardCount).toArray(), state.getStreamPosition());
        }
    }

    private void deliverEntries(IndexCodec.Entries entries) {
        if (entries.header().ordinalCount() > ordinalCount) {
            ordinalCount = entries.header().ordinalCount();
            state.getBatches().reserveOrdinals(ordinalCount);
            listener.onOrdinalCount(ordinalCount);
        }
        if (!closed) {
            listener.onEntries(entries.block(), entries.header().lastBatch());
        }
        for (int ordinal : entries.block().ordinals()) {
            state.recordEntry(ordinal, entries.header().lastBatch());
        }
    }
}
