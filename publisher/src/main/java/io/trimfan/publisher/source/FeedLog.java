package io.trimfan.publisher.source;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What the change feed has said about one shard. A standby keeps one too, so that it can continue from the active publisher's last
 * proof by fetching only the rows that have changed since.
 */
public final class FeedLog {
    /** The next active publisher may be behind the last one. */
    private static final long RETENTION_NANOS = SECONDS.toNanos(10);

    /** The IDs were named at {@code nanos} or earlier. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Changes(long nanos, long[] ids) {}

    private final int maxIdCount;
    private final Deque<Changes> retainedChanges = new ArrayDeque<>();
    private final List<Changes> unreadChanges = new ArrayList<>();
    private long retainedIdCount;
    private long droppedUntilNanos;
    private boolean hasProof;
    private long startNanos;
    private long endNanos;

    FeedLog(int maxIdCount, long nowNanos) {
        this.maxIdCount = maxIdCount;
        droppedUntilNanos = nowNanos - 1;
    }

    void addChanges(long[] ids, long nowNanos) {
        Changes changes = new Changes(nowNanos, ids);
        unreadChanges.add(changes);
        retainedChanges.add(changes);
        retainedIdCount += ids.length;
        while (retainedIdCount > maxIdCount) {
            dropOldestChanges();
        }
    }

    void addProof(long fromNanos, long toNanos) {
        if (!hasProof || fromNanos - endNanos > 0) {
            startNanos = fromNanos;
            endNanos = toNanos;
            hasProof = true;
        } else if (toNanos - endNanos > 0) {
            endNanos = toNanos;
        }
    }

    public boolean hasProof() {
        return hasProof;
    }

    /** Returns the start of the latest unbroken chain of proofs. */
    long getStartNanos() {
        return startNanos;
    }

    public long getEndNanos() {
        return endNanos;
    }

    /** Whether the log names every change after {@code nanos}. */
    public boolean isCompleteSince(long nanos) {
        return hasProof && nanos - startNanos >= 0 && nanos - droppedUntilNanos > 0;
    }

    /** Returns the IDs that were named since the last call, possibly repeated. */
    LongStream takeUnreadIds() {
        List<Changes> taken = List.copyOf(unreadChanges);
        unreadChanges.clear();
        return taken.stream().flatMapToLong(changes -> LongStream.of(changes.ids));
    }

    /** Makes exactly the changes from {@code nanos} on unread. */
    void rewindTo(long nanos) {
        unreadChanges.clear();
        retainedChanges.stream().filter(changes -> changes.nanos - nanos >= 0).forEach(unreadChanges::add);
    }

    /** For a standby, which reads the log only when it takes over. */
    public void skipUnreadIds() {
        unreadChanges.clear();
    }

    /** Drops what a table that is proven at {@code provenNanos} no longer needs. */
    public void trimChanges(long provenNanos) {
        while (!retainedChanges.isEmpty() && provenNanos - retainedChanges.element().nanos > RETENTION_NANOS) {
            dropOldestChanges();
        }
    }

    private void dropOldestChanges() {
        Changes oldest = retainedChanges.remove();
        retainedIdCount -= oldest.ids.length;
        droppedUntilNanos = oldest.nanos;
    }
}
