package io.trimfan.microbench.scoring;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.Prefetch;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.model.vector.BatchScorer;
import io.trimfan.model.vector.CompiledModel;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Times one batch as on a machine that many leaves share: the model has been evicted from the CPU caches, and the
 * payload has just been copied to the receive buffer.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 1, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsPrepend = ScoringBenchmark.LEAF_OPTIONS)
@SuppressWarnings("NullAway.Init") // JMH calls the @Setup methods before the benchmark.
public class ColdScoringBenchmark {
    private static final int ROW_COUNT = 900;
    private static final int PAYLOAD_COUNT = 16;
    private static final int JIT_CALL_COUNT = 20_000;

    /** See {@link ScoringCase#load}. */
    @Param({"workloads/wanderpost.json:1", "workloads/wanderpost.json:3"})
    public String model;

    private final byte[] evictionBuffer = new byte[64 << 20];
    private final float[] scores = new float[ROW_COUNT];
    private List<byte[]> payloads;
    private MemorySegment receiveBuffer;
    private MemorySegment payload;
    private ColumnBatch batch;
    private BatchScorer scorer;
    private int payloadIndex;

    @Setup
    public void createScorer() throws IOException {
        ScoringCase scoringCase = ScoringCase.load(model);
        Signature signature = scoringCase.model().getSignature();
        payloads = IntStream.range(0, PAYLOAD_COUNT)
                .mapToObj(index -> PayloadBuilder.buildPayload(signature, scoringCase.getRows(index, ROW_COUNT)))
                .toList();
        receiveBuffer = Arena.ofAuto().allocate(2L * payloads.getFirst().length);
        batch = new ColumnBatch(signature, signature);
        CompiledModel compiled = CompiledModel.compile(scoringCase.model());
        compiled.warmUp();
        scorer = compiled.createScorer();
        for (int call = 0; call < JIT_CALL_COUNT; call++) {
            receivePayload();
            scoreBatch();
        }
    }

    @Setup(Level.Invocation)
    public void evictCaches() {
        for (int offset = 0; offset < evictionBuffer.length; offset += Prefetch.CACHE_LINE_SIZE) {
            evictionBuffer[offset]++;
        }
        receivePayload();
    }

    @Benchmark
    public float[] scoreBatch() {
        batch.wrap(payload, ROW_COUNT);
        scorer.scoreBatch(batch, scores);
        return scores;
    }

    private void receivePayload() {
        payloadIndex = (payloadIndex + 1) % PAYLOAD_COUNT;
        byte[] bytes = payloads.get(payloadIndex);
        MemorySegment.copy(bytes, 0, receiveBuffer, JAVA_BYTE, 0, bytes.length);
        payload = receiveBuffer.asSlice(0, bytes.length);
    }
}
