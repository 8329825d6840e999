package io.trimfan.store;

import java.util.concurrent.CompletableFuture;

/**
 * The two stages of a write.
 *
 * @param firstRevision the revision of the first entity. Revisions are positive, and those of different writes are
 *     unordered: compare them for equality only.
 * @param applied completes when readers can see the rows; a crash of the store may still lose them
 * @param acknowledged completes when the rows are durable, with the revision of each entity
 */
public record PendingWrite(long firstRevision, CompletableFuture<?> applied, CompletableFuture<long[]> acknowledged) {
    /** Returns the revision that the entity at {@code index} gets if it is written, even by a call that fails. */
    public long getRevision(int index) {
        return firstRevision + index;
    }
}
