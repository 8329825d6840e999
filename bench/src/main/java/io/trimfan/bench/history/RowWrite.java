package io.trimfan.bench.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.trimfan.core.feature.Scope;
import org.jspecify.annotations.Nullable;

/**
 * One batch written to the feature store. The row of {@code ids[i]} gets the revision {@code firstRevision + i}, and
 * its original features then have the values of {@code generations[i]}.
 *
 * @param addedGroup the new group that the batch backfills, if any
 * @param appliedAt when the store applied the batch, or infinity if the write failed, which leaves its effect unknown
 * @param expiry set for a batch that creates candidates with a TTL
 */
@SuppressWarnings("ArrayRecordComponent") // A run holds millions of IDs, and never compares writes.
public record RowWrite(
        Scope scope,
        int[] ids,
        int[] generations,
        long firstRevision,
        @Nullable String addedGroup,
        double appliedAt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Expiry expiry) {
    /** The TTL counts from the commit, which lies between {@code submittedAt} and {@code appliedAt}. */
    public record Expiry(double submittedAt, int ttlSeconds) {}
}
