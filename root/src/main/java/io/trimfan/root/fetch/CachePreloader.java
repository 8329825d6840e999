package io.trimfan.root.fetch;

import com.google.common.util.concurrent.RateLimiter;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import java.util.Arrays;
import java.util.List;

/** Reads candidates into the cache of a root that is not serving yet, with one store call in progress at a time. */
public final class CachePreloader {
    static final int BATCH_SIZE = 500;

    /** Half of what a root with an empty cache reads in its first second of traffic. */
    private static final int ROWS_PER_SECOND = 40_000;
    /** A full cache would evict the rows that were read first, which are the most popular. */
    private static final double MAX_FILL_FRACTION = 0.75;

    private final RowCache cache;
    private volatile boolean cancelled;

    public CachePreloader(RowCache cache) {
        this.cache = cache;
    }

    /** Blocks, and returns how many of {@code ids} it read. Ends early if the cache is nearly full or a whole batch fails. */
    public int loadCandidates(long[] ids) {
        RateLimiter rateLimiter = RateLimiter.create(ROWS_PER_SECOND);
        RequiredGroups groups = new RequiredGroups(List.of(), List.of(), System.nanoTime());
        long remainingBytes = (long) (MAX_FILL_FRACTION * cache.getCandidateCapacityBytes());
        int loadedCount = 0;
        for (int start = 0; start < ids.length && remainingBytes > 0 && !cancelled; start += BATCH_SIZE) {
            long[] batch = Arrays.copyOfRange(ids, start, Math.min(start + BATCH_SIZE, ids.length));
            rateLimiter.acquire(batch.length);
            RowLookup lookup =
                    cache.lookUpRows(Scope.CANDIDATE, batch, groups, GroupDemand.REQUIRED_GROUPS, System.nanoTime());
            lookup.getCompletion().join();
            FetchedRows fetched = lookup.collectRows();
            int failedCount = fetched.failedIndexes().cardinality();
            if (failedCount == batch.length) {
                break;
            }
            loadedCount += batch.length - failedCount;
            for (Row row : fetched.rows()) {
                remainingBytes -= row == null ? 0 : SlabRing.getOccupiedSize(row.getByteSize());
            }
        }
        return loadedCount;
    }

    /** Prevents further batches. Any thread may call it. */
    public void cancelLoading() {
        cancelled = true;
    }
}
