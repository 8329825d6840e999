package io.trimfan.leaf.table;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.stream.RelayListener;
import io.trimfan.stream.RowStream;
import io.trimfan.transport.TablePosition;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One table and the subscription that fills it. Only the stream's thread accesses it. */
final class StreamedTable implements RelayListener, TablePlan.Columns {
    /** The table's owner. */
    interface Listener {
        /** {@code isLoad} is whether the bytes belong to a load of the whole table. */
        void onBytes(int byteCount, boolean isLoad);

        /** The table has caught up with a batch, which with {@code isLoad} ends a load. It is called from the subscription. */
        void onBatchEnd(StreamedTable table, boolean isLoad);

        /** The table has failed. It is called from the subscription. */
        void onChange();
    }

    /** After a restart of all publishers and roots, every table loads at once, while plain frames need more CPU time than resident ones. */
    private static final long PACED_RELOAD_NANOS = SECONDS.toNanos(18);

    private final RowTable table;
    private final TableMemory memory;
    private final Listener listener;
    private final RowStream.RowSubscription subscription;
    private final LongSupplier clock;
    private final long startNanos;

    /** Null between loads. */
    private @Nullable Long loadStartNanos;

    private Signature streamedFeatures;
    private int streamedOrdinalCount;
    private boolean loaded;
    private boolean loading = true;
    private long batchEndNanos;
    private @Nullable TrimfanException failure;

    StreamedTable(Signature features, TableMemory memory, RowStream stream, Listener listener, LongSupplier clock) {
        this.clock = clock;
        startNanos = clock.getAsLong();
        loadStartNanos = startNanos;
        this.memory = memory;
        this.listener = listener;
        table = new RowTable(features, memory);
        streamedFeatures = features;
        subscription = stream.subscribeRows(features, this);
    }

    RowTable getTable() {
        return table;
    }

    @Override
    public Signature getFeatures() {
        return table.getFeatures();
    }

    @Override
    public Signature getStreamedFeatures() {
        return streamedFeatures;
    }

    boolean isLoaded() {
        return loaded;
    }

    /** Whether all its rows are arriving: at first, and again after every publisher and root has lost the ordinals. */
    boolean isLoading() {
        loading |= getPosition().baseBatch() == 0;
        return loading;
    }

    boolean isPaused() {
        return subscription.isAllowanceSpent();
    }

    TablePosition getPosition() {
        return subscription.getPosition();
    }

    long getStartNanos() {
        return startNanos;
    }

    long getBatchEndNanos() {
        return batchEndNanos;
    }

    void setBatchEndNanos(long nanos) {
        batchEndNanos = nanos;
    }

    boolean isConnected() {
        return subscription.isConnected();
    }

    /** Returns why the table takes no more rows, which is final. */
    @Nullable
    TrimfanException getFailure() {
        return failure;
    }

    /** Stops the stream of all features but {@code features}. */
    void narrowFeatures(Signature features) {
        if (!features.equals(streamedFeatures)) {
            streamedFeatures = features;
            subscription.narrowFeatures(features);
        }
    }

    /** A load has no limit, since it does not count against the byte bound. */
    void setByteAllowance(long byteCount) {
        subscription.setByteAllowance(isLoading() ? RowStream.UNLIMITED_BYTES : byteCount);
    }

    int getOrdinalCount() {
        return streamedOrdinalCount;
    }

    /** Frees the rows from {@code ordinalCount} on. */
    void truncateOrdinals(int ordinalCount) {
        if (ordinalCount < streamedOrdinalCount) {
            streamedOrdinalCount = ordinalCount;
            table.truncateOrdinals(ordinalCount);
            subscription.truncateOrdinals(ordinalCount);
        }
    }

    void close() {
        subscription.close();
        table.close();
    }

    @Override
    public void onOrdinalCount(int ordinalCount) {
        streamedOrdinalCount = ordinalCount;
        applyChange(() -> table.reserveOrdinals(ordinalCount));
    }

    @Override
    public void onRows(RowBlock block) {
        applyChange(() -> table.writeRows(block));
    }

    @Override
    public void onConvertedRows(ConvertedRows rows) {
        applyChange(() -> table.importRows(rows));
    }

    @Override
    public boolean isLeafServing() {
        return memory.hasScoredFrames();
    }

    @Override
    public long computeLoadDelayNanos(double loadedFraction) {
        long nowNanos = clock.getAsLong();
        if (loadStartNanos == null) {
            loadStartNanos = nowNanos;
        }
        return memory.computeLoadDelayNanos(
                table.getByteSize(),
                loadedFraction,
                nowNanos - loadStartNanos,
                loaded ? PACED_RELOAD_NANOS : memory.getPacedLoadNanos());
    }

    @Override
    public boolean isIntact() {
        return failure == null;
    }

    @Override
    public int exportRows(int fromOrdinal, int toOrdinal, IntUnaryOperator selector, Consumer<ConvertedRows> sink) {
        return table.exportRows(fromOrdinal, toOrdinal, selector, sink);
    }

    @Override
    public void onCopies(RowCopies copies) {
        applyChange(() -> table.copyRows(copies));
    }

    @Override
    public void onBatchEnd() {
        if (failure == null) {
            boolean isLoad = loading;
            loaded = true;
            loading = false;
            loadStartNanos = null;
            listener.onBatchEnd(this, isLoad);
        }
    }

    @Override
    public void onBytes(int byteCount) {
        listener.onBytes(byteCount, isLoading());
    }

    private void applyChange(Runnable change) {
        if (failure == null) {
            try {
                change.run();
            } catch (TrimfanException e) {
                failure = e;
                listener.onChange();
            }
        }
    }
}
