package io.trimfan.microbench.resident;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.RowShape;
import io.trimfan.resident.index.ResidentIndex;
import io.trimfan.resident.index.ResidentRows;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** A root's lookup of 900 candidates. They are drawn uniformly, because a serving root's other work evicts the popular ones too. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 4, time = 1)
@Fork(
        value = 1,
        jvmArgsAppend = {"-Xmx2g", "-XX:+UseTransparentHugePages"})
public class IndexBenchmark {
    private static final List<Signature> SIGNATURES = List.of();

    /** The second fills the hash table most. */
    @Param({"10000000", "12500000"})
    public int rowCount;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ResidentIndex index = new ResidentIndex(Integer.MAX_VALUE, 0);

    @Setup
    public void fillIndex() {
        long[] ids = IntStream.range(0, rowCount).asLongStream().toArray();
        RowShape[] shapes = new RowShape[rowCount];
        Arrays.fill(shapes, new RowShape(List.of()));
        long[] expiryNanos = new long[rowCount];
        Arrays.fill(expiryNanos, IndexBlock.NEVER);
        var _ = index.reserveOrdinals(rowCount);
        index.applyBlock(new IndexBlock(
                IntStream.range(0, rowCount).toArray(), ids, ids, shapes, new int[rowCount], expiryNanos));
        index.applyProofs(new long[1]);
    }

    @Benchmark
    public ResidentRows lookUpRows() {
        long[] ids = new long[900];
        Arrays.setAll(ids, _ -> random.nextInt(rowCount));
        return index.lookUpRows(ids, SIGNATURES, 0);
    }
}
