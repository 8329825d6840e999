package io.trimfan.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreFutures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Writes any number of rows at the store's full speed in bounded memory. Thread-safe.
 *
 * <p>Back-pressure follows the rows that the store has applied, not those it has acknowledged, so throughput does not
 * depend on how often the store calls fsync.
 */
public final class BulkWriter {
    private static final int MAX_UNAPPLIED_BYTES = 32 << 20;
    private static final int MAX_UNACKNOWLEDGED_BATCHES = 65_536;

    private final FeatureStore store;
    private final Scope scope;
    private final Semaphore bytePermits = new Semaphore(MAX_UNAPPLIED_BYTES, true);
    private final Semaphore batchPermits = new Semaphore(MAX_UNACKNOWLEDGED_BATCHES);
    private final AtomicLong submittedRowCount = new AtomicLong();
    private final AtomicLong acknowledgedRowCount = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    public BulkWriter(FeatureStore store, Scope scope) {
        this.store = store;
        this.scope = scope;
    }

    /**
     * Submits one batch, after blocking while too many bytes are in flight. Throws if an earlier batch has failed.
     *
     * @return the new revisions. Waiting for them before the next call would stall the pipeline.
     */
    @CanIgnoreReturnValue
    public CompletableFuture<long[]> writeRows(List<EntityWrite> writes) {
        return submitRows(writes).acknowledged();
    }

    /** Like {@link #writeRows}, for any events. Skipped ones count as acknowledged. */
    @CanIgnoreReturnValue
    public PendingWrite submitRows(List<? extends EntityEvent> writes) {
        throwIfFailed();
        long byteCount = writes.stream()
                .mapToLong(write -> write.getByteCount() + RowChange.OVERHEAD_BYTES)
                .sum();
        int permitCount = (int) Math.min(byteCount, MAX_UNAPPLIED_BYTES);
        bytePermits.acquireUninterruptibly(permitCount);
        batchPermits.acquireUninterruptibly();
        submittedRowCount.addAndGet(writes.size());
        PendingWrite write = store.submitRows(scope, writes);
        var _ = write.applied().whenComplete((_, _) -> bytePermits.release(permitCount));
        var counted = write.results().whenComplete((results, failure) -> {
            if (failure == null) {
                acknowledgedRowCount.addAndGet(results.size());
            } else {
                firstFailure.compareAndSet(null, failure);
            }
            batchPermits.release();
        });
        return new PendingWrite(write.firstRevision(), write.applied(), counted);
    }

    /** Blocks until every submitted batch is acknowledged or has failed, and then throws the first failure. */
    public void awaitCompletion() {
        batchPermits.acquireUninterruptibly(MAX_UNACKNOWLEDGED_BATCHES);
        batchPermits.release(MAX_UNACKNOWLEDGED_BATCHES);
        throwIfFailed();
    }

    public long getSubmittedRowCount() {
        return submittedRowCount.get();
    }

    public long getAcknowledgedRowCount() {
        return acknowledgedRowCount.get();
    }

    private void throwIfFailed() {
        Throwable failure = firstFailure.get();
        if (failure != null) {
            throw StoreFutures.translateFailure(failure);
        }
    }
}
