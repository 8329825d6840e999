package io.trimfan.store.backend;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreBackend.Commit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Group commit: one thread applies the queued batches together, in submission order. Thread-safe. */
public final class WriteQueue implements ChangeWriter {
    public static final int MAX_QUEUED_BYTES = 256 << 20;
    private static final int MAX_COMMIT_BYTES = 8 << 20;

    /** Limits round trips, wake-ups and fsyncs to 100 a second, however small the batches are. */
    private static final Duration MIN_COMMIT_INTERVAL = Duration.ofMillis(10);

    private record Batch(List<RowChange> changes, long byteCount, CompletableFuture<Commit> result) {}

    private final Function<List<RowChange>, Commit> committer;
    private final Thread writerThread;

    @GuardedBy("this")
    private final Queue<Batch> batches = new ArrayDeque<>();

    @GuardedBy("this")
    private long queuedBytes;

    @GuardedBy("this")
    private boolean closed;

    public WriteQueue(Function<List<RowChange>, Commit> committer) {
        this.committer = committer;
        writerThread = Thread.ofPlatform().name("store-writer").daemon().start(this::runWriter);
    }

    @Override
    public CompletableFuture<Commit> submitChanges(List<RowChange> changes) {
        long byteCount = changes.stream().mapToLong(RowChange::getHeapBytes).sum();
        Batch batch = new Batch(changes, byteCount + RowChange.OVERHEAD_BYTES, new CompletableFuture<>());
        enqueueBatch(batch);
        return batch.result();
    }

    private synchronized void enqueueBatch(Batch batch) {
        if (closed) {
            throw createClosedError();
        }
        if (queuedBytes + batch.byteCount() > MAX_QUEUED_BYTES) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "a write of %d bytes does not fit the feature store's queue, which holds %d of at most %d bytes",
                    batch.byteCount(),
                    queuedBytes,
                    MAX_QUEUED_BYTES);
        }
        queuedBytes += batch.byteCount();
        batches.add(batch);
        notifyAll();
    }

    public static TrimfanException createClosedError() {
        return new TrimfanException(Code.UNAVAILABLE, "the feature store is closed");
    }

    private void runWriter() {
        try {
            for (List<Batch> group = takeBatches(); !group.isEmpty(); group = takeBatches()) {
                long startNanos = System.nanoTime();
                commitBatches(group);
                Thread.sleep(MIN_COMMIT_INTERVAL.minusNanos(System.nanoTime() - startNanos));
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("the writer thread was interrupted", e);
        }
    }

    /** Blocks until there are batches. Returns none once the queue is closed and empty. */
    private synchronized List<Batch> takeBatches() throws InterruptedException {
        while (batches.isEmpty() && !closed) {
            wait();
        }
        List<Batch> group = new ArrayList<>();
        long groupBytes = 0;
        while (!batches.isEmpty() && groupBytes < MAX_COMMIT_BYTES) {
            group.add(batches.remove());
            groupBytes += group.getLast().byteCount();
        }
        queuedBytes -= groupBytes;
        return group;
    }

    private void commitBatches(List<Batch> group) {
        Commit commit;
        try {
            commit = committer.apply(
                    group.stream().flatMap(batch -> batch.changes().stream()).toList());
        } catch (Throwable failure) {
            if (StoreFutures.translateFailure(failure).getCode() == Code.UNAVAILABLE) {
                // The batches still queued would each wait for the same timeout.
                group.addAll(removeAllBatches());
            }
            group.forEach(batch -> batch.result().completeExceptionally(failure));
            return;
        }
        int offset = 0;
        for (Batch batch : group) {
            int endOffset = offset + batch.changes().size();
            batch.result().complete(new Commit(commit.results().subList(offset, endOffset), commit.synced()));
            offset = endOffset;
        }
    }

    private synchronized List<Batch> removeAllBatches() {
        List<Batch> removed = List.copyOf(batches);
        batches.clear();
        queuedBytes = 0;
        return removed;
    }

    @Override
    public void close() {
        List<Batch> unstarted;
        synchronized (this) {
            closed = true;
            unstarted = removeAllBatches();
            notifyAll();
        }
        unstarted.forEach(batch -> batch.result().completeExceptionally(createClosedError()));
        Uninterruptibles.joinUninterruptibly(writerThread);
    }
}
