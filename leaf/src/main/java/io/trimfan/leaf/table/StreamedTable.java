package io.trimfan.leaf.table;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.stream.RowListener;
import io.trimfan.stream.RowStream;
import org.jspecify.annotations.Nullable;

/** One table and the subscription that fills it. Only the stream's thread accesses it. */
final class StreamedTable implements RowListener, TablePlan.Columns {
    /** The table's owner. */
    interface Listener {
        /** {@code isLoad} is whether the bytes belong to the table's one load, and {@code isCatchUp} whether they follow a pause. */
        void onBytes(int byteCount, boolean isLoad, boolean isCatchUp);

        /** A running stream would have brought {@code byteCount} bytes. */
        void onSkippedChanges(long byteCount);

        /** The table has loaded, caught up or failed. It is called from the subscription. */
        void onChange();
    }

    private final RowTable table;
    private final Listener listener;
    private final RowStream.RowSubscription subscription;
    private Signature streamedFeatures;
    private boolean loaded;
    private boolean behind;
    private long backlogBytes;
    private @Nullable TrimfanException failure;

    StreamedTable(Signature features, TableMemory memory, RowStream stream, Listener listener) {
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

    /** Whether the stream has been paused, and the table has not caught up since. */
    boolean isBehind() {
        return behind;
    }

    boolean isConnected() {
        return subscription.isConnected();
    }

    long getBacklogBytes() {
        return backlogBytes;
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

    /** A load is never paused, since it does not count against the byte bound. */
    void setPaused(boolean paused) {
        if (loaded) {
            behind |= paused;
            backlogBytes = paused ? backlogBytes : 0;
            subscription.setPaused(paused);
        }
    }

    void close() {
        subscription.close();
        table.close();
    }

    @Override
    public void onOrdinalCount(int ordinalCount) {
        applyChange(() -> table.reserveOrdinals(ordinalCount));
    }

    @Override
    public void onRows(RowBlock block) {
        applyChange(() -> table.writeRows(block));
    }

    @Override
    public void onCopies(RowCopies copies) {
        applyChange(() -> table.copyRows(copies));
    }

    @Override
    public void onBatchEnd() {
        if (failure == null && (!loaded || behind)) {
            loaded = true;
            behind = false;
            listener.onChange();
        }
    }

    @Override
    public void onBytes(int byteCount) {
        listener.onBytes(byteCount, !loaded, behind);
    }

    @Override
    public void onBacklog(long byteCount, long changeByteCount) {
        listener.onSkippedChanges(changeByteCount);
        backlogBytes = byteCount;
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
