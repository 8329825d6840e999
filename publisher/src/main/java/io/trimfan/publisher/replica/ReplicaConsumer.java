package io.trimfan.publisher.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.stream.RowStream;
import io.trimfan.stream.subscriber.StreamConsumer;
import io.trimfan.stream.subscriber.Subscriber;
import io.trimfan.stream.subscriber.SubscriberState;
import io.trimfan.stream.wire.EntryReader;
import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Progress;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.ShapeCodec;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.transport.ProtocolException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** A standby's subscription, which makes its table a copy of the active publisher's. */
public final class ReplicaConsumer implements StreamConsumer {
    /** A pass may deliver new rows before it drops those that made room for them. */
    private static final int MEMORY_SLACK_DIVISOR = 20;

    /** A block that took longer to arrive has waited behind others. */
    private static final long MAX_DELAY_NANOS = SECONDS.toNanos(1);

    private final PublishedRowTable table;
    private final TableLimits limits;
    private final int shardCount;
    private final Runnable changeListener;
    private final Runnable blockListener;
    private final Consumer<RuntimeException> failureHandler;
    private final ShapeCodec.Decoder shapes = new ShapeCodec.Decoder();
    private final LongSupplier clock;
    private long backlogNanos;

    /** Whether it only repairs a fork. It then serves again at the first whole batch, so that its subscribers do not move. */
    private boolean hasHadTable;

    private boolean hasAdvanced;

    /** {@code changeListener} runs after the table's history, batch or proofs have changed, and {@code blockListener} after any other block. */
    public ReplicaConsumer(
            PublishedRowTable table,
            TableLimits limits,
            int shardCount,
            LongSupplier clock,
            Runnable changeListener,
            Runnable blockListener,
            Consumer<RuntimeException> failureHandler) {
        this.table = table;
        this.limits = limits;
        this.shardCount = shardCount;
        this.clock = clock;
        backlogNanos = clock.getAsLong();
        this.changeListener = changeListener;
        this.blockListener = blockListener;
        this.failureHandler = failureHandler;
    }

    /** Whether a backlog is arriving. Old proofs are then no fault of the active publisher. */
    public boolean isCatchingUp() {
        return clock.getAsLong() - backlogNanos < 2 * MAX_DELAY_NANOS;
    }

    /** Returns whether a block has arrived since the previous call. */
    public boolean takeAdvance() {
        boolean result = hasAdvanced;
        hasAdvanced = false;
        return result;
    }

    @Override
    public boolean acceptsSource(PublisherStatus status) {
        return status.ready() || (isLoading() && status.history().hasEpoch());
    }

    @Override
    public int getExtraWindowBytes() {
        return isLoading() ? Subscriber.IDLE_LOAD_WINDOW_BYTES : 0;
    }

    /** Whether the table has had no whole batch of its present history with proofs. */
    public boolean isLoading() {
        return !hasHadTable && table.getProvenNanos() == null;
    }

    @Override
    public SubscriptionRequest startConnection(EpochHistory history) {
        shapes.startConnection();
        SubscriberState replication = table.getReplication();
        if (!history.equals(replication.getHistory())) {
            // The first batch of an epoch has the changes of the whole failover.
            backlogNanos = clock.getAsLong();
        }
        hasHadTable |= table.getProvenNanos() != null;
        table.applyChange(() -> {
            replication.adoptHistory(history);
            if (!replication.getForkedOrdinals().isEmpty() || table.getBatch() == 0) {
                table.setProvenNanos(null);
            }
        });
        hasHadTable &= table.getBatch() > 0;
        changeListener.run();
        return replication.createRequest(
                isLoading() ? SubscriptionRequest.Content.REPLICA_LOAD : SubscriptionRequest.Content.REPLICA,
                SubscriptionRequest.NO_FEATURES,
                RowStream.UNLIMITED_BYTES);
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
        if (!progress.position().isLive()) {
            backlogNanos = clock.getAsLong();
        }
        table.applyChange(() -> {
            table.getReplication().setPosition(progress.position());
            if (progress.endsBatch() && (progress.caughtUp() || hasHadTable || table.getProvenNanos() != null)) {
                table.setProvenNanos(convertProofs(progress.provenNanos()));
            }
        });
        hasAdvanced = true;
        (progress.endsBatch() ? changeListener : blockListener).run();
    }

    @Override
    public void revokeProofs(long nanos) {
        if (table.getProvenNanos() != null) {
            table.applyChange(() -> table.setProvenNanos(convertProofs(new long[] {nanos})));
            changeListener.run();
        }
    }

    /** During a move, the active publisher's store may have another shard count. Its oldest proof then holds for every shard. */
    private long[] convertProofs(long[] provenNanos) {
        if (provenNanos.length == shardCount) {
            return provenNanos;
        }
        long oldestNanos = LongStream.of(provenNanos)
                .reduce((left, right) -> left - right < 0 ? left : right)
                .orElseThrow();
        return LongStream.generate(() -> oldestNanos).limit(shardCount).toArray();
    }

    private void readEntries(WireReader reader, long clockOffsetNanos) {
        long nowNanos = reader.readSigned() + clockOffsetNanos;
        if (clock.getAsLong() - nowNanos > MAX_DELAY_NANOS) {
            backlogNanos = clock.getAsLong();
        }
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
        int sourceOrdinal = reader.readInt() + PublishedRowTable.NO_ORDINAL;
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
