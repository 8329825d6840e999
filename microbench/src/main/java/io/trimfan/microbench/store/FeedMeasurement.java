package io.trimfan.microbench.store;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.root.fetch.GroupDemand;
import io.trimfan.root.fetch.RequiredGroups;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.fetch.RowLookup;
import io.trimfan.root.fetch.RowSource;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import io.trimfan.transport.Scheduler;
import io.trimfan.transport.netty.EventLoops;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * One root's cache on a real, scratch store: lookups of 900 candidates, and updates. It stands for a
 * root whose leaves hold every row. Each phase reports the fetch stage's latency, the rows read and the worst staleness.
 */
@Command(name = "FeedMeasurement", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FeedMeasurement implements Callable<Integer> {
    private static final int CANDIDATE_COUNT = 900;
    private static final int FETCH_TIMEOUT_MILLIS = 80;
    private static final int ROWS_PER_BATCH = 1000;
    private static final List<PackedGroup> GROUPS = SyntheticRows.createGroups(1100);

    @Parameters(index = "0", paramLabel = "URI")
    String uri = "";

    @Parameters(
            index = "1..*",
            paramLabel = "PHASE",
            description =
                    "SECONDS:ACTION, where ACTION is steady, hot-row, backfill, subscribe (adds 149 subscribers) or"
                            + " a shell command that injects a fault.")
    List<String> phases = List.of();

    @Option(names = "--posts")
    int postCount = 1_000_000;

    @Option(names = "--lookups-per-second")
    int lookupRate = 200;

    @Option(names = "--updates-per-second")
    int updateRate = 2000;

    @Option(names = "--uniform", description = "Posts are equally popular.")
    boolean uniform;

    @Option(names = "--server-pids", split = ",")
    List<String> serverIds = List.of();

    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final Map<Long, Long> supersededNanosByRevision = new ConcurrentHashMap<>();
    private final LongAccumulator maxStalenessNanos = new LongAccumulator(Math::max, 0);
    private final AtomicLong hotRevision = new AtomicLong();
    private final AtomicLong hotRevisionCount = new AtomicLong();
    private final AtomicLong writtenRowCount = new AtomicLong();
    private long[] revisions = new long[0];

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FeedMeasurement()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        revisions = new long[postCount];
        try (FeatureStore writer = FeatureStore.open(uri);
                FeatureStore reader = FeatureStore.open(uri);
                FeatureStore otherRoots = FeatureStore.open(uri);
                EventLoops workers = new EventLoops("worker", 1);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            Scheduler worker = workers.getSchedulers().getFirst();
            RowCache cache = new RowCache(RowSource.of(reader), 448 << 20, worker, meters);
            reader.subscribe(cache);
            long loadStartNanos = System.nanoTime();
            for (int firstId = 0; firstId < postCount; firstId += 20 * ROWS_PER_BATCH) {
                writeRows(
                                writer,
                                LongStream.range(firstId, Math.min(postCount, firstId + 20 * ROWS_PER_BATCH))
                                        .toArray())
                        .join();
            }
            System.out.printf("load: %.1f s%n", (System.nanoTime() - loadStartNanos) / 1e9);
            for (String phase : phases) {
                int seconds = Integer.parseInt(phase.substring(0, phase.indexOf(':')));
                String action = phase.substring(phase.indexOf(':') + 1);
                runInBackground(
                        executor,
                        updateRate,
                        seconds,
                        random -> writeRows(
                                writer,
                                uniform ? random.nextLong(postCount) : SyntheticRows.drawZipfId(random, postCount)));
                switch (action) {
                    case "steady" -> {}
                    case "hot-row" -> runInBackground(executor, 100, seconds, _ -> writeRows(writer, 0));
                    case "backfill" ->
                        runInBackground(
                                executor,
                                100,
                                seconds,
                                random -> writeRows(
                                        writer,
                                        random.longs(ROWS_PER_BATCH, 0, postCount)
                                                .toArray()));
                    case "subscribe" ->
                        executor.execute(() -> IntStream.range(0, 149)
                                .forEach(_ -> otherRoots.subscribe(
                                        new RowCache(RowSource.of(otherRoots), 0, worker, new SimpleMeterRegistry()))));
                    default ->
                        new ProcessBuilder("sh", "-c", action).inheritIO().start();
                }
                System.out.printf("%.30s: %s%n", phase, measureLookups(cache, worker, seconds));
            }
        }
        return 0;
    }

    private static void runInBackground(
            ExecutorService executor,
            int rate,
            int seconds,
            Function<SplittableRandom, CompletableFuture<?>> operation) {
        executor.execute(() -> {
            var _ = OpenLoop.runOperations(rate, seconds, List.of(), operation::apply);
        });
    }

    /** A store applies writes in call order, but may acknowledge them in any. */
    private synchronized CompletableFuture<?> writeRows(FeatureStore writer, long... ids) {
        PendingWrite write = writer.submitRows(
                CANDIDATE,
                Arrays.stream(ids).mapToObj(id -> new EntityWrite(id, GROUPS)).toList());
        long[] oldRevisions = new long[ids.length];
        for (int index = 0; index < ids.length; index++) {
            oldRevisions[index] = revisions[(int) ids[index]];
            revisions[(int) ids[index]] = write.firstRevision() + index;
        }
        return write.acknowledged().thenRun(() -> {
            writtenRowCount.addAndGet(ids.length);
            Arrays.stream(oldRevisions).forEach(revision -> supersededNanosByRevision.put(revision, System.nanoTime()));
        });
    }

    private String measureLookups(RowCache cache, Scheduler worker, int seconds) {
        double initialReadCount = meters.counter("trimfan.root.fetch.rows").count();
        double initialGapCount =
                meters.get("trimfan.root.feed.gaps").functionCounter().count();
        maxStalenessNanos.reset();
        hotRevisionCount.set(0);
        writtenRowCount.set(0);
        String latency = OpenLoop.runOperations(
                lookupRate, seconds, OpenLoop.findProcesses(serverIds), random -> lookUpRows(cache, worker, random));
        return "%s; read=%.2f%% staleness=%.2f s gaps=%.0f hot revisions=%.1f/s writes=%d/s"
                .formatted(
                        latency,
                        100
                                * (meters.counter("trimfan.root.fetch.rows").count() - initialReadCount)
                                / seconds
                                / lookupRate
                                / CANDIDATE_COUNT,
                        maxStalenessNanos.get() / 1e9,
                        meters.get("trimfan.root.feed.gaps").functionCounter().count() - initialGapCount,
                        (double) hotRevisionCount.get() / seconds,
                        writtenRowCount.get() / seconds);
    }

    private CompletableFuture<?> lookUpRows(RowCache cache, Scheduler worker, SplittableRandom random) {
        long[] ids = uniform
                ? random.longs(CANDIDATE_COUNT, 0, postCount).toArray()
                : SyntheticRows.drawZipfIds(random, postCount, CANDIDATE_COUNT);
        long startNanos = System.nanoTime();
        RequiredGroups groups =
                new RequiredGroups(List.of(), List.of(SyntheticRows.GROUP), startNanos - MILLISECONDS.toNanos(1000));
        RowLookup lookup = cache.lookUpRows(CANDIDATE, ids, groups, GroupDemand.REQUIRED_GROUPS, startNanos);
        return lookup.getCompletion()
                .thenApply(_ -> true)
                .completeOnTimeout(false, FETCH_TIMEOUT_MILLIS, MILLISECONDS)
                .thenRunAsync(() -> checkRows(lookup.collectRows(), startNanos), worker);
    }

    private void checkRows(FetchedRows rows, long startNanos) {
        for (int index = 0; index < rows.getCount(); index++) {
            long revision = rows.getRevision(index);
            if (revision != 0) {
                maxStalenessNanos.accumulate(startNanos - supersededNanosByRevision.getOrDefault(revision, startNanos));
                if (rows.ids()[index] == 0 && hotRevision.getAndSet(revision) != revision) {
                    hotRevisionCount.incrementAndGet();
                }
            }
        }
        if (!rows.failedIndexes().isEmpty()) {
            throw new IllegalStateException(
                    "the fetch of " + rows.failedIndexes().cardinality() + " rows failed");
        }
    }
}
