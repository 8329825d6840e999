package io.trimfan.root.fetch;

import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.Row;
import io.trimfan.root.fetch.CacheEntry.State;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.StoreFutures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads pending rows of any scopes in one store call, and delivers each part of the answer as it arrives. Thread-safe. */
final class RowFetcher {
    private static final Logger logger = LoggerFactory.getLogger(RowFetcher.class);

    private final RowSource source;
    private final LongSupplier clock;
    private final List<FetchHealth> healthByShard;
    private final Counter fetchedRows;
    private final Counter fetchFailures;
    private final RateLimiter warnings = RateLimiter.create(0.2);

    RowFetcher(RowSource source, LongSupplier clock, MeterRegistry registry) {
        this.source = source;
        this.clock = clock;
        healthByShard = Stream.generate(() -> new FetchHealth(clock.getAsLong()))
                .limit(source.getShardCount())
                .toList();
        fetchedRows = registry.counter("trimfan.root.fetch.rows");
        fetchFailures = registry.counter("trimfan.root.fetch.failures");
    }

    /** Returns a future that completes when the store has answered or failed for every row. */
    @CanIgnoreReturnValue
    CompletableFuture<?> fetchRows(List<PendingRow> rows) {
        fetchedRows.increment(rows.size());
        return StoreFutures.combineAll(source
                .startFetch(rows.stream().map(row -> row.key).toList())
                .stream()
                .map(part -> {
                    FetchHealth health = getHealth(rows.get(part.indexes().getFirst()).key);
                    FetchHealth.Fetch fetch = health.startFetch(clock.getAsLong());
                    return part.result().whenComplete((reads, failure) -> {
                        health.finishFetch(fetch, failure != null, clock.getAsLong());
                        completeRows(part.indexes().stream().map(rows::get).toList(), reads, failure);
                    });
                }));
    }

    /** See {@link FetchHealth#hasFault}. */
    boolean hasFault(EntityKey key) {
        return getHealth(key).hasFault(clock.getAsLong());
    }

    private FetchHealth getHealth(EntityKey key) {
        return healthByShard.get(key.computeShard(healthByShard.size()));
    }

    boolean hasHiddenValues(Row row) {
        return source.hasHiddenValues(row);
    }

    private void completeRows(List<PendingRow> rows, List<RowRead> reads, @Nullable Throwable failure) {
        if (failure != null) {
            recordFailure(failure);
        }
        long nowNanos = clock.getAsLong();
        // Waiting requests resume first, which keeps the insertions off their critical path.
        for (int index = 0; index < rows.size(); index++) {
            PendingRow row = rows.get(index);
            row.failure = failure == null ? reads.get(index).failure() : failure;
            row.entry.complete(
                    failure == null ? createEntry(reads.get(index), row.startNanos, nowNanos) : Optional.empty());
        }
        rows.forEach(row -> row.loader.insertRow(row, row.key.computeShard(source.getShardCount())));
    }

    /** A row from a replica that lags counts as fetched that much earlier, so the same bounds on age apply. */
    private Optional<CacheEntry> createEntry(RowRead read, long startNanos, long nowNanos) {
        if (read.failure() != null) {
            recordFailure(read.failure());
            return Optional.empty();
        }
        State state = nowNanos - startNanos < RowLoader.MAX_TRACKED_FETCH_NANOS ? State.TRACKED : State.EXPIRING;
        long currentNanos = startNanos - read.ageNanos();
        long ttlEndNanos = read.ttlMillis() == StoredEntity.NEVER
                ? CacheEntry.NO_TTL
                : currentNanos + TimeUnit.MILLISECONDS.toNanos(read.ttlMillis());
        return Optional.of(
                new CacheEntry(read.row(), currentNanos, read.superseded() ? State.CHANGED : state, ttlEndNanos));
    }

    private void recordFailure(Throwable failure) {
        fetchFailures.increment();
        if (warnings.tryAcquire()) {
            logger.warn(
                    "A fetch failed: {}", StoreFutures.translateFailure(failure).getMessage());
        }
    }
}
