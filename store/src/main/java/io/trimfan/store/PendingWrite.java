package io.trimfan.store;

import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.store.backend.StoreBackend.Commit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * The two stages of a write.
 *
 * @param firstRevision the revision of the first entity. Revisions are positive, and those of different writes are
 *     unordered: compare them for equality only.
 * @param applied completes when readers can see the rows; a crash of the store may still lose them
 * @param results completes when the rows are durable, with what each change did
 */
public record PendingWrite(
        long firstRevision, CompletableFuture<Commit> applied, CompletableFuture<List<ChangeResult>> results) {
    public CompletableFuture<List<ChangeOutcome>> outcomes() {
        return results.thenApply(ChangeResult::toOutcomes);
    }

    /** Like {@link #outcomes}, but a change that the store has refused is an outcome, and does not fail the others. */
    public CompletableFuture<List<ChangeOutcome>> uncheckedOutcomes() {
        return applied.thenCompose(commit -> commit.synced().thenApply(_ -> commit.outcomes()));
    }

    /** Completes when the rows are durable, with the {@linkplain #getRevision revision} of each entity. */
    public CompletableFuture<long[]> acknowledged() {
        return results.thenApply(all ->
                LongStream.range(firstRevision, firstRevision + all.size()).toArray());
    }

    /** Returns the revision that the entity at {@code index} gets if it is written, even by a call that fails. */
    public long getRevision(int index) {
        return firstRevision + index;
    }
}
