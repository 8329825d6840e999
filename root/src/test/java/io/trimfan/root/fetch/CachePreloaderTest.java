package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.transport.ManualScheduler;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CachePreloaderTest {
    private static final long[] IDS = LongStream.range(0, 8100).toArray();

    private final RowCache cache = new RowCache(
            RowSource.ofScopes((_, ids) -> fetchRows(ids)), 8 << 20, new ManualScheduler(), new SimpleMeterRegistry());
    private final CachePreloader preloader = new CachePreloader(cache);
    private int fetchCount;
    private boolean failsFetches;
    private boolean cancelsOnFetch;

    @Test
    void loadingStopsBeforeItEvictsTheFirstRows() {
        int rowCount = preloader.loadCandidates(IDS);

        assertThat(rowCount).isBetween(4000, 5000);
        RowLookup lookup = cache.lookUpRows(
                Scope.CANDIDATE,
                Arrays.copyOf(IDS, rowCount),
                new RequiredGroups(List.of(), List.of("a"), System.nanoTime()),
                GroupDemand.REQUIRED_GROUPS,
                System.nanoTime());
        assertThat(lookup.getMissCount()).isZero();
    }

    @Test
    void lastBatchMayBePartial() {
        long[] ids = Arrays.copyOf(IDS, 601);
        assertThat(preloader.loadCandidates(ids)).isEqualTo(ids.length);
        assertThat(cache.listRecentCandidateIds(1000)).containsExactlyInAnyOrder(ids);
    }

    @Test
    void failedBatchEndsLoading() {
        failsFetches = true;
        assertThat(preloader.loadCandidates(IDS)).isZero();
        assertThat(fetchCount).isOne();
    }

    @Test
    void cancellationEndsLoading() {
        cancelsOnFetch = true;
        assertThat(preloader.loadCandidates(IDS)).isEqualTo(CachePreloader.BATCH_SIZE);
    }

    @Test
    void mostRecentlyUsedIdsAreListedFirst() {
        RowCacheTable table = new RowCacheTable(1 << 20);
        for (long id = 1; id <= 5; id++) {
            table.putEntry(
                    id,
                    0,
                    new CacheEntry(TestRows.createRow(1, 8), 0, CacheEntry.State.TRACKED, CacheEntry.NO_TTL),
                    SECONDS.toNanos(id));
        }
        var _ = table.findEntries(new long[] {2}, new FeedCoverage(1), SECONDS.toNanos(6));
        table.removeEntry(4);

        assertThat(table.listRecentIds(3, SECONDS.toNanos(7))).containsExactly(2, 5, 3);
    }

    private CompletableFuture<Row[]> fetchRows(long[] ids) {
        fetchCount++;
        if (cancelsOnFetch) {
            preloader.cancelLoading();
        }
        return failsFetches
                ? CompletableFuture.failedFuture(new IOException("connection reset"))
                : CompletableFuture.completedFuture(Arrays.stream(ids)
                        .mapToObj(_ -> TestRows.createRow(1, 1000))
                        .toArray(Row[]::new));
    }
}
