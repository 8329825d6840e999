package io.trimfan.publisher.replica;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.publisher.table.RowState;
import io.trimfan.publisher.table.RowTable;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.stream.subscriber.StreamConsumer;
import io.trimfan.stream.subscriber.SubscriberState;
import io.trimfan.stream.wire.EntryReader;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.History;
import io.trimfan.stream.wire.Progress;
import io.trimfan.stream.wire.ShapeCodec;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.transport.ProtocolException;
import java.util.function.Consumer;

/** A standby's subscription, which makes its table a copy of the active publisher's. */
public final class ReplicaConsumer implements StreamConsumer {
    /** A pass may deliver new rows before it drops those that made room for them. */
    private static final int MEMORY_SLACK_DIVISOR = 20;

    private final RowTable table;
    private final TableLimits limits;
    private final int shardCount;
    private final Runnable changeListener;
    private final Consumer<RuntimeException> failureHandler;
    private final ShapeCodec.Decoder shapes = new ShapeCodec.Decoder();
    private boolean isCatchingUp;

    /** {@code changeListener} runs after the table's history, batch or proofs have changed. */
    public ReplicaConsumer(
            RowTable table,
            TableLimits limits,
            int shardCount,
            Runnable changeListener,
            Consumer<RuntimeException> failureHandler) {
        this.table = table;
        this.limits = limits;
        this.shardCount = shardCount;
        this.changeListener = changeListener;
        this.failureHandler = failureHandler;
    }

    /** Whether a backlog has been arriving since the last call. Old proofs are then no fault of the active publisher. */
    public boolean pollCatchingUp() {
        boolean wasCatchingUp = isCatchingUp;
        isCatchingUp = false;
        return wasCatchingUp;
    }

    @Override
    public SubscriptionRequest startConnection(History history) {
        shapes.startConnection();
        SubscriberState replication = table.getReplication();
        table.applyChange(() -> {
            replication.adoptHistory(history);
            if (!replication.getForkedOrdinals().isEmpty() || table.getBatch() == 0) {
                table.setProvenNanos(null);
            }
        });
        changeListener.run();
        return replication.createRequest(SubscriptionRequest.Content.REPLICA, SubscriptionRequest.NO_FEATURES, false);
    }

    @Override
    public void onFrame(FrameKind kind, WireReader reader, int frameLength, long clockOffsetNanos) {
        switch (kind) {
            case SHAPE -> shapes.readDefinition(reader);
            case REPLICA_ENTRIES -> table.applyChange(() -> readEntries(reader, clockOffsetNanos));
            default -> throw new ProtocolException("unexpected stream frame %s for a standby", kind);
        }
        if (table.getByteCount() > limits.maxBytes() + limits.maxBytes() / MEMORY_SLACK_DIVISOR) {
            failureHandler.accept(limits.createMemoryFailure(table));
        }
    }

    @Override
    public void onProgress(Progress progress) {
        if (progress.endsBatch() && progress.provenNanos().length != shardCount) {
            failureHandler.accept(new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the active publisher's store has %d shards and this one's has %d; give all publishers the same --feature-store",
                    progress.provenNanos().length,
                    shardCount));
            return;
        }
        isCatchingUp |= !progress.caughtUp() && !progress.position().isLive();
        table.applyChange(() -> {
            table.getReplication().setPosition(progress.position());
            if (progress.endsBatch() && (progress.caughtUp() || table.getProvenNanos() != null)) {
                table.setProvenNanos(progress.provenNanos());
            }
        });
        if (progress.endsBatch()) {
            changeListener.run();
        }
    }

    private void readEntries(WireReader reader, long clockOffsetNanos) {
        long nowNanos = reader.readSigned() + clockOffsetNanos;
        EntryReader entries = new EntryReader(reader);
        table.growOrdinals(entries.getHeader().ordinalCount());
        for (int count = entries.getHeader().entryCount(); count > 0; count--) {
            int ordinal = entries.readOrdinal();
            RowState state = RowState.fromCode(reader.readIndex(RowState.COUNT));
            int stateBatch = reader.readInt();
            if (reader.readBoolean()) {
                readContent(ordinal, entries, reader);
            }
            table.setExpiryNanos(ordinal, reader.readExpiry(nowNanos));
            table.setState(ordinal, state, stateBatch);
        }
    }

    private void readContent(int ordinal, EntryReader entries, WireReader reader) {
        long id = entries.readId();
        long revision = entries.readRevision();
        int batch = reader.readInt();
        int shapeNumber = reader.readInt();
        if (shapeNumber == ShapeCodec.NO_SHAPE) {
            table.clearContent(ordinal, id, batch);
            return;
        }
        int sourceOrdinal = reader.readInt() + RowTable.NO_ORDINAL;
        int size = reader.readCount();
        table.allocateContent(
                ordinal,
                id,
                revision,
                table.internShape(shapes.getShape(shapeNumber).layouts()),
                size,
                sourceOrdinal,
                batch);
        System.arraycopy(
                reader.getBytes(), reader.skipBytes(size), table.getBytes(ordinal), table.getOffset(ordinal), size);
    }
}
