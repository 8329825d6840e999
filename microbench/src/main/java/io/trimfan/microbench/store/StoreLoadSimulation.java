package io.trimfan.microbench.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.root.fetch.GroupDemand;
import io.trimfan.root.fetch.RequiredGroups;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.fetch.RowSource;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The share of its candidates that one root with plain frames reads from the store. The cache is the production one, on simulated time. */
@Command(name = "StoreLoadSimulation", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StoreLoadSimulation implements Callable<Integer> {
    private static final int CANDIDATE_COUNT = 900;
    private static final int REQUESTS_PER_SECOND = 200;
    private static final int UPDATES_PER_REQUEST = 10;
    private static final RequiredGroups GROUPS = new RequiredGroups(List.of(), List.of(SyntheticRows.GROUP), 0);

    @Option(names = "--posts")
    int postCount = 10_000_000;

    @Option(names = "--cache-megabytes")
    long cacheMegabytes = 3072;

    @Option(names = "--seconds")
    int secondCount = 1800;

    @Option(names = "--no-feed")
    boolean feedDisabled;

    private final RandomGenerator random = new SplittableRandom(1);
    private final SimulatedScheduler scheduler = new SimulatedScheduler();
    private final Row row = SyntheticRows.createRow(1100);

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StoreLoadSimulation()).execute(arguments));
    }

    @Override
    public Integer call() {
        MeterRegistry meters = new SimpleMeterRegistry();
        RowCache cache = new RowCache(RowSource.ofScopes(this::startFetch), cacheMegabytes << 20, scheduler, meters);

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
                runRequest(cache);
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

    private void runRequest(RowCache cache) {
        long[] updatedIds = LongStream.generate(() -> SyntheticRows.drawZipfId(random, postCount))
                .limit(UPDATES_PER_REQUEST)
                .toArray();
        if (!feedDisabled) {
            cache.onChanges(Scope.CANDIDATE, updatedIds);
        }
        var _ = cache.lookUpRows(
                Scope.CANDIDATE,
                SyntheticRows.drawZipfIds(random, postCount, CANDIDATE_COUNT),
                GROUPS,
                GroupDemand.REQUIRED_GROUPS,
                scheduler.getNanoTime());
    }

    private CompletableFuture<@Nullable Row[]> startFetch(Scope scope, long[] ids) {
        @Nullable Row[] rows = new Row[ids.length];
        Arrays.fill(rows, row);
        return CompletableFuture.completedFuture(rows);
    }
}
