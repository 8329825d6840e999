package io.trimfan.model.network.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.model.network.vector.Workspace.FLOATS;
import static io.trimfan.model.network.vector.Workspace.VECTOR_SIZE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import jdk.incubator.vector.FloatVector;

/** The matrix products. Each computes one <em>panel</em> of results, whose weights are consecutive for each factor. */
final class DenseKernels {
    /** With two vectors of rows, 12 sums, the factors and a weight fit in the 16 registers of AVX2. */
    static final int BLOCK_PANEL_WIDTH = 6;

    /** The bytes of each slot that {@link #multiplyBlock} computes. */
    static final int BLOCK_STEP_SIZE = 2 * VECTOR_SIZE;

    static final int REQUEST_PANEL_WIDTH = 4 * FLOATS.length();

    private DenseKernels() {}

    /** Has one row per lane. {@code factorSlots} and {@code resultSlots} are offsets from {@code slots}. */
    static void multiplyBlock(
            long slots,
            int[] factorSlots,
            float[] weights,
            int firstWeight,
            float[] initial,
            int firstInitial,
            int[] resultSlots,
            int firstResult) {
        FloatVector low0 = FloatVector.broadcast(FLOATS, initial[firstInitial]);
        FloatVector high0 = low0;
        FloatVector low1 = FloatVector.broadcast(FLOATS, initial[firstInitial + 1]);
        FloatVector high1 = low1;
        FloatVector low2 = FloatVector.broadcast(FLOATS, initial[firstInitial + 2]);
        FloatVector high2 = low2;
        FloatVector low3 = FloatVector.broadcast(FLOATS, initial[firstInitial + 3]);
        FloatVector high3 = low3;
        FloatVector low4 = FloatVector.broadcast(FLOATS, initial[firstInitial + 4]);
        FloatVector high4 = low4;
        FloatVector low5 = FloatVector.broadcast(FLOATS, initial[firstInitial + 5]);
        FloatVector high5 = low5;
        for (int k = 0; k < factorSlots.length; k++) {
            long factor = boundAddress(slots + factorSlots[k]);
            FloatVector low = FloatVector.fromMemorySegment(FLOATS, ALL, factor, LITTLE_ENDIAN);
            FloatVector high = FloatVector.fromMemorySegment(FLOATS, ALL, factor + VECTOR_SIZE, LITTLE_ENDIAN);
            int index = firstWeight + k * BLOCK_PANEL_WIDTH;
            FloatVector weight = FloatVector.broadcast(FLOATS, weights[index]);
            low0 = low.fma(weight, low0);
            high0 = high.fma(weight, high0);
            weight = FloatVector.broadcast(FLOATS, weights[index + 1]);
            low1 = low.fma(weight, low1);
            high1 = high.fma(weight, high1);
            weight = FloatVector.broadcast(FLOATS, weights[index + 2]);
            low2 = low.fma(weight, low2);
            high2 = high.fma(weight, high2);
            weight = FloatVector.broadcast(FLOATS, weights[index + 3]);
            low3 = low.fma(weight, low3);
            high3 = high.fma(weight, high3);
            weight = FloatVector.broadcast(FLOATS, weights[index + 4]);
            low4 = low.fma(weight, low4);
            high4 = high.fma(weight, high4);
            weight = FloatVector.broadcast(FLOATS, weights[index + 5]);
            low5 = low.fma(weight, low5);
            high5 = high.fma(weight, high5);
        }
        long result = boundAddress(slots + resultSlots[firstResult]);
        low0.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high0.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(slots + resultSlots[firstResult + 1]);
        low1.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high1.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(slots + resultSlots[firstResult + 2]);
        low2.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high2.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(slots + resultSlots[firstResult + 3]);
        low3.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high3.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(slots + resultSlots[firstResult + 4]);
        low4.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high4.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
        result = boundAddress(slots + resultSlots[firstResult + 5]);
        low5.intoMemorySegment(ALL, result, LITTLE_ENDIAN);
        high5.intoMemorySegment(ALL, result + VECTOR_SIZE, LITTLE_ENDIAN);
    }

    /** Has one result per lane. {@code floats} holds the factors, and the sums, which start at their initial values. */
    static void multiplyRequest(
            float[] floats, int firstFactor, int factorCount, float[] weights, int firstWeight, int firstSum) {
        int laneCount = FLOATS.length();
        FloatVector sum0 = FloatVector.fromArray(FLOATS, floats, firstSum);
        FloatVector sum1 = FloatVector.fromArray(FLOATS, floats, firstSum + laneCount);
        FloatVector sum2 = FloatVector.fromArray(FLOATS, floats, firstSum + 2 * laneCount);
        FloatVector sum3 = FloatVector.fromArray(FLOATS, floats, firstSum + 3 * laneCount);
        for (int k = 0; k < factorCount; k++) {
            FloatVector factor = FloatVector.broadcast(FLOATS, floats[firstFactor + k]);
            int index = firstWeight + k * REQUEST_PANEL_WIDTH;
            sum0 = factor.fma(FloatVector.fromArray(FLOATS, weights, index), sum0);
            sum1 = factor.fma(FloatVector.fromArray(FLOATS, weights, index + laneCount), sum1);
            sum2 = factor.fma(FloatVector.fromArray(FLOATS, weights, index + 2 * laneCount), sum2);
            sum3 = factor.fma(FloatVector.fromArray(FLOATS, weights, index + 3 * laneCount), sum3);
        }
        sum0.intoArray(floats, firstSum);
        sum1.intoArray(floats, firstSum + laneCount);
        sum2.intoArray(floats, firstSum + 2 * laneCount);
        sum3.intoArray(floats, firstSum + 3 * laneCount);
    }
}
