package io.trimfan.storeserver.wire;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.storeserver.state.ShardReplica;
import io.trimfan.storeserver.state.ShardReplica.ReadIndex;
import io.trimfan.transport.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs each read once the replica is recent enough for it, on threads that may wait for the disk. Thread-safe. */
final class ReadScheduler implements AutoCloseable {
    private static final int MAX_READ_COUNT = 4096;

    /** Every thread may hold a fetch of this size. Larger ones take turns, so that together they fit in the heap. */
    static final int MAX_SMALL_FETCH_BYTES = 8 << 20;

    static final int MAX_LARGE_FETCH_COUNT = 2;

    private record Read(
            Predicate<ReadIndex> condition,
            Supplier<Reply> reader,
            Executor executor,
            CompletableFuture<Reply> reply,
            long startNanos) {
        boolean isExpired() {
            return System.nanoTime() - startNanos >= Request.READ_TIMEOUT_NANOS;
        }
    }

    private final ShardReplica replica;
    private final ExecutorService readers;

    /** One thread, so that many subscribers that catch up at once leave the others to the fetches. */
    private final ExecutorService feedReader = createPool("store-feed-", 1);

    private final ExecutorService largeFetchReaders = createPool("store-large-reader-", MAX_LARGE_FETCH_COUNT);

    private final Semaphore permits = new Semaphore(MAX_READ_COUNT);

    @GuardedBy("this")
    private final List<Read> waitingReads = new ArrayList<>();

    ReadScheduler(ShardReplica replica, int threadCount, ScheduledExecutorService timer) {
        this.replica = replica;
        readers = createPool("store-reader-", threadCount);
        replica.addProgressListener(this::startWaitingReads);
        var _ = timer.scheduleWithFixedDelay(this::startWaitingReads, 1, 1, SECONDS);
    }

    private static ExecutorService createPool(String namePrefix, int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    CompletableFuture<Reply> submitRead(Predicate<ReadIndex> condition, Supplier<Reply> reader) {
        return submitRead(condition, reader, readers);
    }

    private CompletableFuture<Reply> submitRead(
            Predicate<ReadIndex> condition, Supplier<Reply> reader, Executor executor) {
        if (!permits.tryAcquire()) {
            throw new TrimfanException(Code.RESOURCE_EXHAUSTED, "the node has %d reads in progress", MAX_READ_COUNT);
        }
        Read read = new Read(condition, reader, executor, new CompletableFuture<>(), System.nanoTime());
        synchronized (this) {
            if (!tryStartRead(read)) {
                waitingReads.add(read);
            }
        }
        return read.reply();
    }

    /**
     * Runs {@code reader}, which throws {@code TOO_LARGE} if the rows have more bytes than its argument. With {@code inline},
     * a small fetch that need not wait runs on this thread.
     */
    CompletableFuture<Reply> submitFetch(Predicate<ReadIndex> condition, LongFunction<Reply> reader, boolean inline) {
        ReadIndex readIndex = replica.findReadIndex();
        Supplier<Reply> smallReader = () -> reader.apply(MAX_SMALL_FETCH_BYTES);
        return StoreFutures.startOperation(() -> inline && readIndex != null && condition.test(readIndex)
                        ? CompletableFuture.completedFuture(smallReader.get())
                        : submitRead(condition, smallReader))
                .exceptionallyCompose(
                        failure -> StoreFutures.translateFailure(failure).getCode() == Code.TOO_LARGE
                                ? submitRead(condition, () -> reader.apply(Frame.MAX_BODY_LENGTH), largeFetchReaders)
                                : CompletableFuture.failedFuture(failure));
    }

    CompletableFuture<Reply> submitFeedRead(Predicate<ReadIndex> condition, Supplier<Reply> reader) {
        return submitRead(condition, reader, feedReader);
    }

    Executor getExecutor() {
        return readers;
    }

    private synchronized void startWaitingReads() {
        waitingReads.removeIf(this::tryStartRead);
    }

    private boolean tryStartRead(Read read) {
        ReadIndex readIndex = replica.findReadIndex();
        if (readIndex != null && !read.condition().test(readIndex) && !read.isExpired()) {
            return false;
        }
        read.executor().execute(() -> runRead(read));
        return true;
    }

    private void runRead(Read read) {
        try {
            // The replica may have restarted from its snapshot while the read was queued.
            ReadIndex readIndex = replica.findReadIndex();
            if (readIndex == null || !read.condition().test(readIndex)) {
                throw new TrimfanException(Code.UNAVAILABLE, "the node has not caught up with a leader of its shard");
            }
            if (read.isExpired()) {
                throw new TrimfanException(Code.UNAVAILABLE, "the read expired in the node's queue");
            }
            read.reply().complete(read.reader().get());
        } catch (RuntimeException e) {
            read.reply().completeExceptionally(e);
        } finally {
            permits.release();
        }
    }

    @Override
    public void close() {
        readers.close();
        feedReader.close();
        largeFetchReaders.close();
    }
}
