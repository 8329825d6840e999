package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;

/** The weights of an ID list, indexed by {@code floorMod(id, bucketCount)} without a division or a branch. */
final class BucketWeights {
    /** By the remainder of {@code id + 2^63}, which is unsigned. The second half repeats the first. */
    private final float[] weights;

    private final long bucketCount;
    private final long reciprocal;

    BucketWeights(float[] bucketWeights) {
        bucketCount = bucketWeights.length;
        reciprocal = Long.divideUnsigned(-1L, bucketCount);
        weights = new float[2 * bucketWeights.length];
        for (int index = 0; index < weights.length; index++) {
            weights[index] = bucketWeights[Math.floorMod(Long.MIN_VALUE + index, bucketWeights.length)];
        }
    }

    /** Returns {@code initialSum} plus the weights of the {@code length} IDs at {@code address}, added in order. */
    float addList(long address, int length, float initialSum) {
        float sum = initialSum;
        // With != this is not a counted loop for C2, whose pre-loop and post-loop would cost more than a few IDs do.
        long endAddress = address + (long) length * Long.BYTES;
        for (long idAddress = address; idAddress != endAddress; idAddress += Long.BYTES) {
            sum += getWeight(NativeMemory.ALL.get(NativeMemory.LONG, NativeMemory.boundAddress(idAddress)));
        }
        return sum;
    }

    float getWeight(long id) {
        // Barrett reduction. The quotient is at most 1 too small.
        long unsignedId = id ^ Long.MIN_VALUE;
        return weights[(int) (unsignedId - Math.unsignedMultiplyHigh(unsignedId, reciprocal) * bucketCount)];
    }
}
