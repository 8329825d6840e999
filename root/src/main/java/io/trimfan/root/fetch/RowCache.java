package io.trimfan.root.fetch;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A size-bounded cache in front of the feature store. It keeps a row for as long as the store's change feed proves it
 * current, and otherwise until it expires. One lookup makes at most one store call. Thread-safe.
 */
public final class RowCache implements ChangeListener {
    /*
     * There is one rule: a row is used only while it is known to have been current less than 29 s ago. A fetch establishes
     * that, and each proof renews it for all rows of a shard at once. So no failure of the feed needs to be detected.
     * See journal/change-feed.md.
     */

    /** Users have a share of their own, because one user's row can be as large as 40 candidates'. */
    private static final int USER_SHARE_DIVISOR = 8;
    /** Allows 5,000 background fetches per second, which is 3% of the rows that 200 requests per second look up. */
    private static final int REFRESH_CAPACITY = 2048;

    private final Scheduler scheduler;
    private final RowFetcher fetcher;
    private final ScopeCache users;
    private final ScopeCache candidates;
    /** Read before an entry, so that a proof is never applied to an entry whose change it accounts for. */
    private final AtomicReference<FeedCoverage> coverage;

    private final Counter hits;
    private final Counter misses;
    private final Counter changes;

    /** {@code scheduler} starts the background fetches. */
    public RowCache(RowSource source, long capacityBytes, Scheduler scheduler, MeterRegistry registry) {
        this.scheduler = scheduler;
        coverage = new AtomicReference<>(new FeedCoverage(source.getShardCount()));
        long userBytes = capacityBytes / USER_SHARE_DIVISOR;
        fetcher = new RowFetcher(source, scheduler::getNanoTime, registry);
        users = new ScopeCache(Scope.USER, fetcher, userBytes, REFRESH_CAPACITY / USER_SHARE_DIVISOR, scheduler);
        candidates = new ScopeCache(Scope.CANDIDATE, fetcher, capacityBytes - userBytes, REFRESH_CAPACITY, scheduler);
        hits = registry.counter("trimfan.root.cache.hits");
        misses = registry.counter("trimfan.root.cache.misses");
        changes = registry.counter("trimfan.root.feed.changes");
        registry.gauge("trimfan.root.feed.proven.ratio", this, RowCache::getProvenFraction);
        FunctionCounter.builder("trimfan.root.feed.gaps", coverage, current ->
                        (double) current.get().getGapCount())
                .register(registry);
    }

    /** Takes what the cache has, and starts fetching the rest. */
    public RowLookup lookUpRows(Scope scope, long[] ids, RequiredGroups groups, GroupDemand demand, long nowNanos) {
        List<PendingRow> batch = new ArrayList<>();
        RowLookup lookup = lookUpRows(scope, ids, groups, demand, nowNanos, batch);
        fetcher.fetchRows(batch);
        return lookup;
    }

    private RowLookup lookUpRows(
            Scope scope, long[] ids, RequiredGroups groups, GroupDemand demand, long nowNanos, List<PendingRow> batch) {
        RowLookup lookup = getCache(scope).lookUpRows(ids, groups, demand, coverage.get(), nowNanos, batch);
        hits.increment(ids.length - lookup.getMissCount());
        misses.increment(lookup.getMissCount());
        return lookup;
    }

    /** The two lookups of a scoring request. */
    public record RequestLookup(RowLookup user, RowLookup candidates) {}

    /** Like {@link #lookUpRows}, with one store call for the user and the candidates. */
    public RequestLookup lookUpRequest(
            long userId, long[] candidateIds, RequiredGroups groups, GroupDemand demand, long nowNanos) {
        List<PendingRow> batch = new ArrayList<>();
        RequestLookup lookup = new RequestLookup(
                lookUpRows(Scope.USER, new long[] {userId}, groups, demand, nowNanos, batch),
                lookUpRows(Scope.CANDIDATE, candidateIds, groups, demand, nowNanos, batch));
        fetcher.fetchRows(batch);
        return lookup;
    }

    /** Returns the IDs of up to {@code maxCount} cached candidates, most recently used first. Scans the whole index. */
    public long[] listRecentCandidateIds(int maxCount) {
        return candidates.getTable().listRecentIds(maxCount, scheduler.getNanoTime());
    }

    /** Returns the capacity for the values of candidates. */
    public long getCandidateCapacityBytes() {
        return candidates.getTable().getValueCapacityBytes();
    }

    /** Unlike {@link #onChanges}, takes effect for the very next lookup. */
    public void invalidateRows(Scope scope, long[] ids) {
        getCache(scope).invalidateRows(ids);
    }

    /** Returns the fraction of the store's shards for which the bound of 2 s on staleness is proven right now. */
    public double getProvenFraction() {
        return coverage.get().getProvenFraction(CacheEntry.MAX_CHANGED_AGE_NANOS, scheduler.getNanoTime());
    }

    /** Whether {@code shard} counts in {@link #getProvenFraction}. */
    public boolean isShardProven(int shard) {
        return coverage.get().isProven(shard, CacheEntry.MAX_CHANGED_AGE_NANOS, scheduler.getNanoTime());
    }

    @Override
    public void onChanges(Scope scope, long[] ids) {
        onTransitions(
                scope,
                EntityKey.listKeys(scope, ids).stream()
                        .map(RowTransition::ofUnspecified)
                        .toList());
    }

    @Override
    public void onTransitions(Scope scope, List<RowTransition> transitions) {
        changes.increment(transitions.size());
        getCache(scope).applyTransitions(transitions, coverage.get());
    }

    @Override
    public void onProof(int shard, long fromNanos, long toNanos) {
        coverage.updateAndGet(current -> current.addProof(shard, fromNanos, toNanos));
    }

    private ScopeCache getCache(Scope scope) {
        return scope == Scope.USER ? users : candidates;
    }
}
