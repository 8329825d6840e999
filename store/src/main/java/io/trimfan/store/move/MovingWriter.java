package io.trimfan.store.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend.Commit;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.WriteQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends the changes that a moved store has not applied to its target, once each and in submission order. Thread-safe. */
final class MovingWriter implements ChangeWriter {
    /** One {@link #submitChanges}. */
    private static final class Call {
        final long sequence;
        final List<RowChange> changes;
        final ChangeResult[] results;
        final CompletableFuture<Commit> commit = new CompletableFuture<>();
        CompletableFuture<?> synced = completedFuture(true);

        /** The indexes of the changes that no store has applied. */
        List<Integer> pendingIndexes;

        Call(long sequence, List<RowChange> changes) {
            this.sequence = sequence;
            this.changes = changes;
            results = new ChangeResult[changes.size()];
            pendingIndexes = ContiguousSet.closedOpen(0, changes.size()).asList();
        }
    }

    private final Runnable moveListener;
    private final int shardCount;

    /** The calls that wait for the target, by sequence. */
    @GuardedBy("this")
    private final SortedMap<Long, Call> waitingCalls = new TreeMap<>();

    @GuardedBy("this")
    private ChangeWriter writer;

    @GuardedBy("this")
    private ShardMapping mapping;

    @GuardedBy("this")
    private long nextSequence;

    @GuardedBy("this")
    private int inFlightCount;

    @GuardedBy("this")
    private boolean isDraining;

    @GuardedBy("this")
    private boolean closed;

    /** {@code moveListener} runs when a call starts waiting, and must lead to {@link #switchWriter} or {@link #failWaitingCalls}. */
    MovingWriter(ChangeWriter writer, int shardCount, Runnable moveListener) {
        this.writer = writer;
        this.shardCount = shardCount;
        this.moveListener = moveListener;
        mapping = new ShardMapping(shardCount, shardCount);
    }

    @Override
    public synchronized CompletableFuture<Commit> submitChanges(List<RowChange> changes) {
        Call call = new Call(nextSequence++, changes);
        if (isDraining || !waitingCalls.isEmpty()) {
            waitingCalls.put(call.sequence, call);
        } else {
            sendCall(call);
        }
        return call.commit;
    }

    @GuardedBy("this")
    private void sendCall(Call call) {
        ChangeWriter target = writer;
        inFlightCount++;
        var _ = StoreFutures.startOperation(
                        () -> target.submitChanges(Lists.transform(call.pendingIndexes, call.changes::get)))
                .whenComplete((commit, failure) -> acceptOutcome(call, commit, failure));
    }

    private void acceptOutcome(Call call, @Nullable Commit commit, @Nullable Throwable failure) {
        if (commit != null) {
            recordResults(call, commit);
        }
        boolean mustWait;
        synchronized (this) {
            mustWait = commit != null && !call.pendingIndexes.isEmpty() && !closed;
            if (mustWait) {
                waitingCalls.put(call.sequence, call);
            }
            inFlightCount--;
            notifyAll();
        }
        if (mustWait) {
            moveListener.run();
        } else if (commit != null && call.pendingIndexes.isEmpty()) {
            call.commit.complete(new Commit(Arrays.asList(call.results), call.synced));
        } else {
            call.commit.completeExceptionally(failure != null ? failure : WriteQueue.createClosedError());
        }
    }

    private static void recordResults(Call call, Commit commit) {
        List<Integer> movedIndexes = new ArrayList<>();
        for (int position = 0; position < call.pendingIndexes.size(); position++) {
            int index = call.pendingIndexes.get(position);
            call.results[index] = commit.results().get(position);
            if (call.results[index].outcome() == ChangeOutcome.MOVED) {
                movedIndexes.add(index);
            }
        }
        call.pendingIndexes = movedIndexes;
        call.synced = CompletableFuture.allOf(call.synced, commit.synced());
    }

    /** Blocks until the source has answered every call, since any of them may precede a later one in the target. Takes ownership of {@code next}. */
    void switchWriter(ChangeWriter next, int nextShardCount) throws InterruptedException {
        ChangeWriter retired = next;
        try {
            synchronized (this) {
                isDraining = true;
                while (inFlightCount > 0) {
                    wait();
                }
                isDraining = false;
                if (!closed) {
                    retired = writer;
                    writer = next;
                    mapping = new ShardMapping(shardCount, nextShardCount);
                    takeWaitingCalls().forEach(this::sendCall);
                }
            }
        } finally {
            retired.close();
        }
    }

    void failWaitingCalls(TrimfanException failure) {
        takeWaitingCalls().forEach(call -> call.commit.completeExceptionally(failure));
    }

    synchronized boolean hasWaitingCalls() {
        return !waitingCalls.isEmpty();
    }

    private synchronized List<Call> takeWaitingCalls() {
        List<Call> calls = List.copyOf(waitingCalls.values());
        waitingCalls.clear();
        return calls;
    }

    @Override
    public synchronized int getPendingWriteCount(int shard) {
        ChangeWriter current = writer;
        return waitingCalls.size()
                + mapping.listActualShards(shard)
                        .map(current::getPendingWriteCount)
                        .max()
                        .orElse(0);
    }

    @Override
    public void close() {
        ChangeWriter current;
        synchronized (this) {
            closed = true;
            current = writer;
        }
        current.close();
        failWaitingCalls(WriteQueue.createClosedError());
    }
}
