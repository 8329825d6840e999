package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.trimfan.core.catalog.Signature;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.ProtocolException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The frames of one connection that await an answer, which a leaf gives in order. Only the worker's thread accesses it. */
final class PendingRequests {
    private static final int MAX_COUNT = 1024;

    /** One frame. Its listener is null once the request has ended without it; its latency still matters. */
    static final class Entry {
        final long requestId;
        final int rowCount;
        final int frameLength;
        final long sentNanos;
        final long expiryNanos;
        final Signature signature;

        @Nullable
        AttemptListener listener;

        Entry(ScoreRequest request, int frameLength, Signature signature) {
            requestId = request.requestId();
            rowCount = request.rowCount();
            this.frameLength = frameLength;
            sentNanos = request.sentNanos();
            expiryNanos = sentNanos + MICROSECONDS.toNanos(request.timeoutMicros());
            this.signature = signature;
        }
    }

    private final Deque<Entry> entries = new ArrayDeque<>();

    int getCount() {
        return entries.size();
    }

    /** Returns the age of the oldest entry, or 0 if there is none. */
    long getOldestAgeNanos(long nowNanos) {
        return entries.isEmpty() ? 0 : nowNanos - entries.getFirst().sentNanos;
    }

    boolean isFull() {
        return entries.size() >= MAX_COUNT;
    }

    void addEntry(Entry entry, AttemptListener listener) {
        entry.listener = listener;
        entries.addLast(entry);
    }

    /** Returns the oldest entry, which must be the one that an answer names. */
    Entry getOldest(long requestId) {
        Entry entry = entries.peekFirst();
        if (entry == null || entry.requestId != requestId) {
            throw new ProtocolException("the leaf answered requestId=%x out of order", requestId);
        }
        return entry;
    }

    /** Removes the oldest entry, and passes its listener to {@code action} unless it was abandoned. */
    void completeOldest(long requestId, Consumer<AttemptListener> action) {
        Entry entry = getOldest(requestId);
        entries.removeFirst();

        if (entry.listener != null) {
            action.accept(entry.listener);
        }
    }

    /** Drops the reference to {@code listener}, so that a silent leaf does not keep answered requests in memory. */
    void abandonEntries(AttemptListener listener) {
        for (Entry entry : entries) {
            if (listener.equals(entry.listener)) {
                entry.listener = null;
            }
        }
    }

    void failAll(Reason reason) {
        while (!entries.isEmpty()) {
            AttemptListener listener = entries.removeFirst().listener;
            if (listener != null) {
                listener.onFailure(reason);
            }
        }
    }
}
