package io.trimfan.model.network.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.FLOAT;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.model.network.vector.Workspace.FLOATS;
import static io.trimfan.model.network.vector.Workspace.VECTOR_SIZE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import jdk.incubator.vector.FloatVector;

/** The matrix products. Each computes one <em>panel</em> of results, whose weights are consecutive for each factor. */
final class DenseKernels {
    /**
     * With two vectors of rows, 12 sums, the factors and a weight fit in the 16 registers of AVX2. Small changes to the
     * kernel make C2 spill there and double its time, so measure with {@code -XX:UseAVX=2}; see journal/onnx-networks.md.
     */
    static final int BLOCK_PANEL_WIDTH = 6;

    /** The bytes of each slot that {@link #multiplyBlock} computes. */
    static final int BLOCK_STEP_SIZE = 2 * VECTOR_SIZE;

    static final int ROW_PANEL_WIDTH = 4 * FLOATS.length();

    private DenseKernels() {}

    /**
     * Has one row per lane, and computes results {@code first} and the following. {@code initial} has offsets from {@code
     * base}. {@code factors} and {@code results} have offsets from {@code rows}.
     */
    static void multiplyBlock(
            long base, long rows, int[] factors, long panel, int[] initial, int[] results, int first) {
        FloatVector low0 = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, boundAddress(base + initial[first])));
        FloatVector high0 = low0;
        FloatVector low1 = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, boundAddress(base + initial[first + 1])));
        FloatVector high1 = low1;
        FloatVector low2 = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, boundAddress(base + initial[first + 2])));
        FloatVector high2 = low2;
        FloatVector low3 = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, boundAddress(base + initial[first + 3])));
        FloatVector high3 = low3;
        FloatVector low4 = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, boundAddress(base + initial[first + 4])));
        FloatVector high4 = low4;
        FloatVector low5 = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, boundAddress(base + initial[first + 5])));
        FloatVector high5 = low5;
        for (int k = 0; k < factors.length; k++) {
            long factor = boundAddress(rows + factors[k]);
            FloatVector low = FloatVector.fromMemorySegment(FLOATS, ALL, factor, LITTLE_ENDIAN);
            FloatVector high = FloatVector.fromMemorySegment(FLOATS, ALL, factor + VECTOR_SIZE, LITTLE_ENDIAN);
            long weights = boundAddress(panel + (long) k * BLOCK_PANEL_WIDTH * Float.BYTES);
            FloatVector weight = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, weights));
            low0 = low.fma(weight, low0);
            high0 = high.fma(weight, high0);
            weight = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, weights + Float.BYTES));
            low1 = low.fma(weight, low1);
            high1 = high.fma(weight, high1);
            weight = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, weights + 2 * Float.BYTES));
            low2 = low.fma(weight, low2);
            high2 = high.fma(weight, high2);
            weight = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, weights + 3 * Float.BYTES));
            low3 = low.fma(weight, low3);
            high3 = high.fma(weight, high3);
            weight = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, weights + 4 * Float.BYTES));
            low4 = low.fma(weight, low4);
            high4 = high.fma(weight, high4);
            weight = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, weights + 5 * Float.BYTES));
            low5 = low.fma(weight, low5);
            high5 = high.fma(weight, high5);
        }
        long result = boundAddress(rows + results[first]);
        low0.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high0.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(rows + results[first + 1]);
        low1.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high1.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(rows + results[first + 2]);
        low2.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high2.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(rows + results[first + 3]);
        low3.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high3.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(rows + results[first + 4]);
        low4.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high4.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(rows + results[first + 5]);
        low5.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high5.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
    }

    /**
     * Has one result per lane, and computes two products that share their weights, which hides the latency of the multiply-add.
     * Both may be the same. The factors are offsets from {@code base}. The results of B are stored after those of A.
     */
    static void multiplyPair(
            long base,
            long panel,
            int[] factorsA,
            long initialA,
            long resultsA,
            int[] factorsB,
            long initialB,
            long resultsB) {
        FloatVector sumA0 = FloatVector.fromMemorySegment(FLOATS, ALL, boundAddress(initialA), LITTLE_ENDIAN);
        FloatVector sumA1 =
                FloatVector.fromMemorySegment(FLOATS, ALL, boundAddress(initialA) + VECTOR_SIZE, LITTLE_ENDIAN);
        FloatVector sumA2 =
                FloatVector.fromMemorySegment(FLOATS, ALL, boundAddress(initialA) + 2L * VECTOR_SIZE, LITTLE_ENDIAN);
        FloatVector sumA3 =
                FloatVector.fromMemorySegment(FLOATS, ALL, boundAddress(initialA) + 3L * VECTOR_SIZE, LITTLE_ENDIAN);
        FloatVector sumB0 = FloatVector.fromMemorySegment(FLOATS, ALL, boundAddress(initialB), LITTLE_ENDIAN);
        FloatVector sumB1 =
                FloatVector.fromMemorySegment(FLOATS, ALL, boundAddress(initialB) + VECTOR_SIZE, LITTLE_ENDIAN);
        FloatVector sumB2 =
                FloatVector.fromMemorySegment(FLOATS, ALL, boundAddress(initialB) + 2L * VECTOR_SIZE, LITTLE_ENDIAN);
        FloatVector sumB3 =
                FloatVector.fromMemorySegment(FLOATS, ALL, boundAddress(initialB) + 3L * VECTOR_SIZE, LITTLE_ENDIAN);
        for (int k = 0; k < factorsA.length; k++) {
            FloatVector factorA = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, boundAddress(base + factorsA[k])));
            FloatVector factorB = FloatVector.broadcast(FLOATS, ALL.get(FLOAT, boundAddress(base + factorsB[k])));
            long weights = boundAddress(panel + 4L * VECTOR_SIZE * k);
            FloatVector weight = FloatVector.fromMemorySegment(FLOATS, ALL, weights, LITTLE_ENDIAN);
            sumA0 = factorA.fma(weight, sumA0);
            sumB0 = factorB.fma(weight, sumB0);
            weight = FloatVector.fromMemorySegment(FLOATS, ALL, weights + VECTOR_SIZE, LITTLE_ENDIAN);
            sumA1 = factorA.fma(weight, sumA1);
            sumB1 = factorB.fma(weight, sumB1);
            weight = FloatVector.fromMemorySegment(FLOATS, ALL, weights + 2L * VECTOR_SIZE, LITTLE_ENDIAN);
            sumA2 = factorA.fma(weight, sumA2);
            sumB2 = factorB.fma(weight, sumB2);
            weight = FloatVector.fromMemorySegment(FLOATS, ALL, weights + 3L * VECTOR_SIZE, LITTLE_ENDIAN);
            sumA3 = factorA.fma(weight, sumA3);
            sumB3 = factorB.fma(weight, sumB3);
        }
        sumA0.intoMemorySegment(ALL, boundAddress(resultsA), LITTLE_ENDIAN);
        sumA1.intoMemorySegment(ALL, boundAddress(resultsA) + VECTOR_SIZE, LITTLE_ENDIAN);
        sumA2.intoMemorySegment(ALL, boundAddress(resultsA) + 2L * VECTOR_SIZE, LITTLE_ENDIAN);
        sumA3.intoMemorySegment(ALL, boundAddress(resultsA) + 3L * VECTOR_SIZE, LITTLE_ENDIAN);
        sumB0.intoMemorySegment(ALL, boundAddress(resultsB), LITTLE_ENDIAN);
        sumB1.intoMemorySegment(ALL, boundAddress(resultsB) + VECTOR_SIZE, LITTLE_ENDIAN);
        sumB2.intoMemorySegment(ALL, boundAddress(resultsB) + 2L * VECTOR_SIZE, LITTLE_ENDIAN);
        sumB3.intoMemorySegment(ALL, boundAddress(resultsB) + 3L * VECTOR_SIZE, LITTLE_ENDIAN);
    }
}
