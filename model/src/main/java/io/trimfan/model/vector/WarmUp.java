package io.trimfan.model.vector;

import com.sun.management.ThreadMXBean;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.tree.Precision;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes C2 compile the kernels of one scorer class, once per JVM; see journal/scorer-warm-up.md.
 *
 * <p>Until C2 compiles a kernel, it allocates every vector and is about 100 times slower. So a round of batches that
 * allocates nothing proves that all kernels are compiled.
 */
enum WarmUp {
    LINEAR,
    FLOAT32_SCAN,
    FLOAT64_SCAN,
    INDEX,
    TRAVERSAL,
    NETWORK,
    WORD_LINEAR,
    WORD_TREES,
    MASK;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    // HotSpot drops a queued compilation if the method is not called for 50 ms.
    private static final Duration MAX_PAUSE = Duration.ofMillis(20);

    /** The ratio of each pause to the preceding round. Pauses leave the CPU to the compiler. */
    private static final int PAUSE_RATIO = 3;

    // A kernel that deoptimizes at the end of one round allocates in the next.
    private static final int REQUIRED_ALLOCATION_FREE_ROUNDS = 2;

    private static final Map<WarmUp, Boolean> RESULTS = new ConcurrentHashMap<>();

    /** Returns whether the kernels were compiled before the timeout. Only the first call does any work. */
    boolean runOnce() {
        return RESULTS.computeIfAbsent(this, WarmUp::scoreUntilCompiled);
    }

    /** Returns the number of bytes that the current thread has allocated. */
    static long getAllocatedBytes() {
        return THREADS.getCurrentThreadAllocatedBytes();
    }

    private boolean scoreUntilCompiled() {
        KernelWarmUpData data = new KernelWarmUpData(this == WORD_LINEAR || this == WORD_TREES || this == MASK);
        BatchScorer scorer = compileModel(data).createScorer();
        TiledBatch[] batches = data.createBatches();
        float[] scores = new float[KernelWarmUpData.MAX_ROW_COUNT];
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        int allocationFreeRounds = 0;
        while (allocationFreeRounds < REQUIRED_ALLOCATION_FREE_ROUNDS) {
            long startNanos = System.nanoTime();
            if (startNanos - deadlineNanos > 0 || Thread.currentThread().isInterrupted()) {
                return false;
            }
            long allocatedBytes = getAllocatedBytes();
            for (TiledBatch batch : batches) {
                scorer.scoreBatch(batch, scores);
            }
            allocationFreeRounds = getAllocatedBytes() == allocatedBytes ? allocationFreeRounds + 1 : 0;
            LockSupport.parkNanos(Math.min(PAUSE_RATIO * (System.nanoTime() - startNanos), MAX_PAUSE.toNanos()));
        }
        return true;
    }

    private CompiledModel compileModel(KernelWarmUpData data) {
        return switch (this) {
            case LINEAR, WORD_LINEAR -> CompiledModel.compile(data.createLinearModel());
            case FLOAT32_SCAN, WORD_TREES ->
                CompiledModel.compile(data.createEnsemble(Precision.FLOAT32), TreeAlgorithm.SCAN);
            case FLOAT64_SCAN -> CompiledModel.compile(data.createEnsemble(Precision.FLOAT64), TreeAlgorithm.SCAN);
            case MASK -> CompiledModel.compile(data.createCategoricalEnsemble(), TreeAlgorithm.MASK);
            case INDEX -> CompiledModel.compile(data.createEnsemble(Precision.FLOAT32), TreeAlgorithm.INDEX);
            case TRAVERSAL -> CompiledModel.compile(data.createEnsemble(Precision.FLOAT32), TreeAlgorithm.TRAVERSAL);
            case NETWORK -> CompiledModel.compile(data.createNetwork());
        };
    }
}
