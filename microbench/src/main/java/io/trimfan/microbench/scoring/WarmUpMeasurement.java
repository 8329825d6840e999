package io.trimfan.microbench.scoring;

import com.sun.management.OperatingSystemMXBean;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.model.Model;
import io.trimfan.model.vector.BatchScorer;
import io.trimfan.model.vector.CompiledModel;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures, in one fresh JVM, the cost of warming up each model in turn and the latency of its first batches. The
 * arguments are model names as in {@link ScoringCase#load}. CPU times include the JIT compiler's threads.
 */
public final class WarmUpMeasurement {
    private static final int ROW_COUNT = 900;
    private static final int PAYLOAD_COUNT = 4;
    private static final int BATCH_COUNT = 10_000;
    private static final Duration BATCH_INTERVAL = Duration.ofNanos(250_000);

    private record Input(String name, Model model, List<MemorySegment> payloads) {}

    private WarmUpMeasurement() {}

    public static void main(String[] modelNames) throws IOException, InterruptedException {
        List<Input> inputs = new ArrayList<>();
        for (String name : modelNames) {
            ScoringCase scoringCase = ScoringCase.load(name);
            Signature signature = scoringCase.model().getSignature();
            List<MemorySegment> payloads = IntStream.range(0, PAYLOAD_COUNT)
                    .mapToObj(index -> PayloadBuilder.buildSegment(signature, scoringCase.getRows(index, ROW_COUNT)))
                    .toList();
            inputs.add(new Input(name, scoringCase.model(), payloads));
        }
        // Lets the JIT finish compiling the generators.
        Thread.sleep(Duration.ofSeconds(2));
        for (Input input : inputs) {
            measureModel(input);
        }
    }

    private static void measureModel(Input input) throws InterruptedException {
        double startCpuSeconds = getCpuSeconds();
        long startNanos = System.nanoTime();
        CompiledModel compiled = CompiledModel.compile(input.model());
        compiled.warmUp();
        BatchScorer scorer = compiled.createScorer();
        double warmCpuSeconds = getCpuSeconds();
        System.out.printf(
                "%s: compile and warmUp %.3f s, %.2f CPU s%n",
                input.name(), (double) (System.nanoTime() - startNanos) / 1e9, warmCpuSeconds - startCpuSeconds);

        ColumnBatch batch =
                new ColumnBatch(input.model().getSignature(), input.model().getSignature());
        float[] scores = new float[ROW_COUNT];
        long[] micros = new long[BATCH_COUNT];
        for (int index = 0; index < BATCH_COUNT; index++) {
            long batchStartNanos = System.nanoTime();
            batch.wrap(input.payloads().get(index % PAYLOAD_COUNT), ROW_COUNT);
            scorer.scoreBatch(batch, scores);
            micros[index] = (System.nanoTime() - batchStartNanos) / 1000;
            Thread.sleep(BATCH_INTERVAL);
        }
        for (int from = 0, to = 10; to <= BATCH_COUNT; from = to, to *= 10) {
            Arrays.sort(micros, from, to);
            System.out.printf(
                    "  batches %d to %d: median %d us, max %d us%n",
                    from + 1, to, micros[(from + to) / 2], micros[to - 1]);
        }
        System.out.printf("  all batches: %.2f CPU s%n", getCpuSeconds() - warmCpuSeconds);
    }

    private static double getCpuSeconds() {
        return (double) ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getProcessCpuTime()
                / 1e9;
    }
}
