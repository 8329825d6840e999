package io.trimfan.microbench.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.root.fetch.RequiredGroups;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.fetch.RowSource;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The share of its candidates that one root reads from the store. The cache is the production one, on simulated time.
 * The leaves are a formula: a leaf holds a revision if any root has sent it since its write and within the time that
 * its LRU cache retains an unused row. A root needs a row's values if any of the request's leaves lacks them.
 */
@Command(name = "StoreLoadSimulation", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StoreLoadSimulation implements Callable<Integer> {
    private static final int CANDIDATE_COUNT = 900;
    private static final int PARTITION_COUNT = 40;
    private static final int REQUESTS_PER_SECOND = 200;
    private static final int UPDATES_PER_REQUEST = 10;
    private static final RequiredGroups GROUPS = new RequiredGroups(List.of(), List.of(SyntheticRows.GROUP), 0);

    @Option(names = "--posts")
    int postCount = 10_000_000;

    @Option(names = "--cache-megabytes")
    long cacheMegabytes = 3072;

    @Option(names = "--leaf-rows", description = "Rows that a leaf's cache holds. With 0, values are always needed.")
    int leafRowCount = 10_000_000;

    @Option(names = "--leaf-requests-per-second")
    int leafRequestsPerSecond = 1500;

    @Option(names = "--seconds")
    int secondCount = 1800;

    @Option(names = "--no-feed")
    boolean feedDisabled;

    private final RandomGenerator random = new SplittableRandom(1);
    private final SimulatedScheduler scheduler = new SimulatedScheduler();
    private final Row row = SyntheticRows.createRow(1100);
    /** A request has the post of rank {@code r} with the probability {@code 1 - exp(-popularityScale / r)}. */
    private double popularityScale;

    private double leafRetentionSeconds;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StoreLoadSimulation()).execute(arguments));
    }

    @Override
    public Integer call() {
        popularityScale = solveScale(CANDIDATE_COUNT);
        leafRetentionSeconds = solveScale(leafRowCount) / popularityScale / leafRequestsPerSecond;
        MeterRegistry meters = new SimpleMeterRegistry();
        RowCache cache =
                new RowCache(RowSource.ofScopes(this::startFetch), (cacheMegabytes << 20) / 4 * 3, scheduler, meters);
        // The leaves are warm, and the root is cold.
        float[] writeSeconds = new float[postCount];
        for (int id = 0; id < postCount; id++) {
            writeSeconds[id] = (float) -(random.nextExponential() / getUpdateRate(id));
        }

        System.out.println("seconds  rows read  of which misses");
        double previousReadCount = 0;
        double previousMissCount = 0;
        int previousSecond = 0;
        for (int second = 1; second <= secondCount; second++) {
            for (int request = 0; request < REQUESTS_PER_SECOND; request++) {
                scheduler.advanceTo(scheduler.getNanoTime() + SECONDS.toNanos(1) / REQUESTS_PER_SECOND);
                if (!feedDisabled && request % (REQUESTS_PER_SECOND / 2) == 0) {
                    cache.onProof(0, 0, scheduler.getNanoTime());
                }
                runRequest(cache, writeSeconds);
            }
            if (second == secondCount || second >= Math.max(15, 2 * previousSecond)) {
                double lookupCount = (double) (second - previousSecond) * REQUESTS_PER_SECOND * CANDIDATE_COUNT;
                double readCount = meters.counter("trimfan.root.fetch.rows").count();
                double missCount = meters.counter("trimfan.root.cache.misses").count();
                System.out.printf(
                        "%4d-%4d  %6.2f%%  %6.2f%%%n",
                        previousSecond,
                        second,
                        100 * (readCount - previousReadCount) / lookupCount,
                        100 * (missCount - previousMissCount) / lookupCount);
                previousReadCount = readCount;
                previousMissCount = missCount;
                previousSecond = second;
            }
        }
        return 0;
    }

    private void runRequest(RowCache cache, float[] writeSeconds) {
        float nowSeconds = scheduler.getNanoTime() / 1e9f;
        long[] updatedIds = LongStream.generate(() -> SyntheticRows.drawZipfId(random, postCount))
                .limit(UPDATES_PER_REQUEST)
                .toArray();
        Arrays.stream(updatedIds).forEach(id -> writeSeconds[(int) id] = nowSeconds);
        if (!feedDisabled) {
            cache.onChanges(Scope.CANDIDATE, updatedIds);
        }
        var _ = cache.lookUpRows(
                Scope.CANDIDATE,
                SyntheticRows.drawZipfIds(random, postCount, CANDIDATE_COUNT),
                GROUPS,
                (ids, _) -> IntStream.range(0, ids.length)
                        .filter(index -> drawLeafMiss(ids[index], nowSeconds - writeSeconds[(int) ids[index]]))
                        .collect(BitSet::new, BitSet::set, BitSet::or),
                scheduler.getNanoTime());
    }

    private boolean drawLeafMiss(long id, double revisionAgeSeconds) {
        double sendRate = leafRequestsPerSecond * -Math.expm1(-popularityScale / (id + 1));
        double holdProbability = -Math.expm1(-sendRate * Math.min(revisionAgeSeconds, leafRetentionSeconds));
        return random.nextDouble() >= Math.pow(holdProbability, PARTITION_COUNT);
    }

    private double getUpdateRate(long id) {
        return UPDATES_PER_REQUEST * REQUESTS_PER_SECOND / Math.log(postCount) / (id + 1);
    }

    /** Returns the {@code scale} at which {@code 1 - exp(-scale / rank)} sums to {@code rowCount} over all posts. */
    private double solveScale(double rowCount) {
        double low = 1e-9;
        double high = 1e12;
        for (int step = 0; step < 60; step++) {
            double middle = Math.sqrt(low * high);
            double sum = 0;
            for (long rank = 1, width = 1; rank <= postCount; rank += width) {
                width = Math.min(1 + rank / 1000, postCount + 1 - rank);
                sum += width * -Math.expm1(-middle / (rank + (width - 1) / 2.0));
            }
            if (sum < rowCount) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private CompletableFuture<@Nullable Row[]> startFetch(Scope scope, long[] ids) {
        @Nullable Row[] rows = new Row[ids.length];
        Arrays.fill(rows, row);
        return CompletableFuture.completedFuture(rows);
    }
}
