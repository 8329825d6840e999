package io.trimfan.root.fetch;

import com.google.common.collect.Lists;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.root.fetch.CacheEntry.State;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The part of a {@link RowCache} for users or for candidates. It decides which rows to use, and which to fetch. */
final class ScopeCache {
    /** Changes are applied in batches of this size, so that a backfill delays an insertion only briefly. */
    private static final int CHANGE_BATCH_SIZE = 1024;
    /** One row with stale groups is refreshed per this many lookups, so popular rows have a new group when a model first reads it. */
    private static final int STALE_REFRESH_PERIOD = 200;

    private final Scope scope;
    private final RowFetcher fetcher;
    private final Scheduler scheduler;
    private final RowCacheTable table;
    private final RowLoader loader;
    private final RefreshQueue refreshQueue;
    /** Only decides which changes are worth a fetch. Each lookup checks its own groups against a row's stale ones. */
    private volatile List<String> latestRequiredGroups = List.of();

    ScopeCache(Scope scope, RowFetcher fetcher, long capacityBytes, int refreshCapacity, Scheduler scheduler) {
        this.scope = scope;
        this.fetcher = fetcher;
        this.scheduler = scheduler;
        table = new RowCacheTable(capacityBytes);
        loader = new RowLoader(scope, table, scheduler::getNanoTime);
        refreshQueue = new RefreshQueue(scheduler, refreshCapacity, this::refreshRows);
    }

    /** Adds the rows that the caller must fetch to {@code batch}. */
    RowLookup lookUpRows(
            long[] ids,
            RequiredGroups groups,
            GroupDemand demand,
            FeedCoverage coverage,
            long nowNanos,
            List<PendingRow> batch) {
        List<String> requiredGroups = groups.getGroups(scope);
        if (!requiredGroups.equals(latestRequiredGroups)) {
            latestRequiredGroups = requiredGroups;
        }
        RowLookup lookup = new RowLookup(ids, groups, fetcher::hasFault, nowNanos);
        @Nullable CacheEntry[] entries = table.findEntries(ids, coverage, nowNanos);
        Row completeRow = null;
        Row resolvedRow = null;
        int refreshPhase = (int) Math.unsignedMultiplyHigh(nowNanos * 0x9E37_79B9_7F4A_7C15L, STALE_REFRESH_PERIOD);
        for (int index = 0; index < ids.length; index++) {
            long id = ids[index];
            CacheEntry entry = entries[index];
            if (entry == null || entry.isExpired(nowNanos)) {
                lookup.addMiss(index, loader.requestRow(id, groups, nowNanos, batch));
                continue;
            }
            // A row that lacks a group, or has skipped its change, still serves the other partitions if its refetch
            // fails.
            Row row = entry.row();
            lookup.setCachedRow(index, row);
            if (entry.isOverdue(nowNanos)) {
                lookup.markOverdue(index);
            }
            if (entry.isDeleted()) {
                lookup.setCachedDeletion(index);
            }
            // Most rows have the same shape, so the names of their groups are compared once.
            boolean complete = row != null && completeRow != null && row.hasSameShape(completeRow);
            if (!complete && row != null && groups.isSatisfiedBy(scope, row)) {
                complete = true;
                completeRow = row;
            }
            if (row != null
                    && !row.getRetainedIndexes().isEmpty()
                    && (resolvedRow == null || !row.hasSameShape(resolvedRow))) {
                if (fetcher.hasHiddenValues(row)) {
                    lookup.addMiss(index, loader.requestRow(id, groups, nowNanos, batch));
                    continue;
                }
                resolvedRow = row;
            }
            boolean hasStaleGroups = row != null && !row.getStaleGroups().isEmpty();
            boolean needsStaleGroups = hasStaleGroups && demand == GroupDemand.EVERY_GROUP;
            // A failed miss would withhold the cold-start rows of an incomplete row whose absences are still recent.
            if (hasStaleRequiredGroup(row, requiredGroups)
                    || (complete && needsStaleGroups)
                    || (!complete && !groups.isRecent(entry.currentNanos(), nowNanos))) {
                lookup.addMiss(index, loader.requestRow(id, groups, nowNanos, batch));
            } else if (entry.isOverdue(nowNanos) || needsStaleGroups) {
                lookup.addOptionalMiss(index, loader.requestRow(id, groups, nowNanos, batch));
            } else if (entry.state() == State.CHANGED) {
                refreshQueue.addUsedRow(id);
            } else if (entry.isNearExpiry(id, nowNanos)) {
                loader.requestRow(id, groups, nowNanos, batch);
            } else if (hasStaleGroups && index % STALE_REFRESH_PERIOD == refreshPhase) {
                refreshQueue.addPopularRows(new long[] {id});
            }
        }
        return lookup;
    }

    RowCacheTable getTable() {
        return table;
    }

    void invalidateRows(long[] ids) {
        loader.invalidateRows(ids);
    }

    void applyTransitions(List<RowTransition> transitions, FeedCoverage coverage) {
        for (List<RowTransition> batch : Lists.partition(transitions, CHANGE_BATCH_SIZE)) {
            refreshQueue.addPopularRows(loader.applyTransitions(batch, latestRequiredGroups, coverage));
        }
    }

    private CompletableFuture<?> refreshRows(long[] ids) {
        long nowNanos = scheduler.getNanoTime();
        RequiredGroups groups = new RequiredGroups(List.of(), List.of(), nowNanos - CacheEntry.MAX_ABSENCE_AGE_NANOS);
        List<PendingRow> batch = new ArrayList<>();
        Arrays.stream(ids)
                .filter(id -> table.needsRefresh(id, nowNanos))
                .forEach(id -> loader.requestRow(id, groups, nowNanos, batch));
        return fetcher.fetchRows(batch);
    }

    private static boolean hasStaleRequiredGroup(@Nullable Row row, List<String> requiredGroups) {
        return row != null
                && !row.getStaleGroups().isEmpty()
                && !Collections.disjoint(row.getStaleGroups(), requiredGroups);
    }
}
