package io.trimfan.microbench.store;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.root.fetch.GroupDemand;
import io.trimfan.root.fetch.RequiredGroups;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.fetch.RowSource;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The time to look up 900 Zipf-distributed candidates in a root's warm cache. */
@State(org.openjdk.jmh.annotations.Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(
        value = 1,
        jvmArgsAppend = {"-Xmx6g", "-XX:+UseG1GC", "-XX:G1HeapRegionSize=4m", "-XX:+UseTransparentHugePages"})
@SuppressWarnings("NullAway.Init") // JMH initializes the fields.
public class RowCacheBenchmark {
    private static final RequiredGroups GROUPS = new RequiredGroups(List.of(), List.of(SyntheticRows.GROUP), 0);

    @Param({"1000000", "10000000"})
    int postCount;

    private RowCache cache;
    private long[][] requests;
    private int requestIndex;

    @Setup
    public void fillCache() {
        Row row = SyntheticRows.createRow(256);
        cache = new RowCache(
                RowSource.ofScopes((_, ids) -> {
                    @Nullable Row[] rows = new Row[ids.length];
                    Arrays.fill(rows, row);
                    return CompletableFuture.completedFuture(rows);
                }),
                448L * postCount,
                new SimulatedScheduler(),
                new SimpleMeterRegistry());
        for (int firstId = postCount - 1000; firstId >= 0; firstId -= 1000) {
            var _ = lookUpRows(LongStream.range(firstId, firstId + 1000).toArray());
        }
        SplittableRandom random = new SplittableRandom(1);
        requests = new long[8192][];
        Arrays.setAll(requests, _ -> SyntheticRows.drawZipfIds(random, postCount, 900));
    }

    @Benchmark
    public FetchedRows lookUpRequest() {
        return lookUpRows(requests[requestIndex++ % requests.length]);
    }

    private FetchedRows lookUpRows(long[] ids) {
        return cache.lookUpRows(Scope.CANDIDATE, ids, GROUPS, GroupDemand.REQUIRED_GROUPS, 0)
                .collectRows();
    }
}
