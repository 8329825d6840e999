package io.trimfan.bench.history;

import io.trimfan.core.feature.Scope;
import org.jspecify.annotations.Nullable;

/**
 * One batch written to the feature store. The row of {@code ids[i]} gets the revision {@code firstRevision + i}, and
 * its original features then have the values of {@code generations[i]}.
 *
 * @param addedGroup the new group that the batch backfills, if any
 * @param appliedAt when the store applied the batch, or infinity if the write failed, which leaves its effect unknown
 */
@SuppressWarnings("ArrayRecordComponent") // A run holds millions of IDs, and never compares writes.
public record RowWrite(
        Scope scope,
        int[] ids,
        int[] generations,
        long firstRevision,
        @Nullable String addedGroup,
        double appliedAt) {}
