package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;

/** The weights of an ID list, indexed by {@code floorMod(id, bucketCount)} without a division or a branch. */
final class BucketWeights {
    private final float[] weights;
    private final long reciprocal;

    BucketWeights(float[] bucketWeights) {
        // The reciprocal of 1 does not fit in a signed long. Two equal buckets are equivalent.
        weights = bucketWeights.length == 1 ? new float[] {bucketWeights[0], bucketWeights[0]} : bucketWeights;
        reciprocal = Long.divideUnsigned(-1L, weights.length);
    }

    /** Returns {@code initialSum} plus the weights of the {@code length} IDs at {@code address}, added in order. */
    float addList(long address, int length, float initialSum) {
        float sum = initialSum;
        // With != this is not a counted loop for C2, whose pre-loop and post-loop would cost more than a few IDs do.
        long endAddress = address + (long) length * Long.BYTES;
        for (long idAddress = address; idAddress != endAddress; idAddress += Long.BYTES) {
            sum += getWeight(NativeMemory.ALL.get(NativeMemory.LONG, idAddress));
        }
        return sum;
    }

    float getWeight(long id) {
        // Barrett reduction. The quotient is off by at most 1, so the remainder is in [-bucketCount, 2 * bucketCount).
        long bucketCount = weights.length;
        long remainder = id - Math.multiplyHigh(id, reciprocal) * bucketCount;
        remainder += ((remainder >> 63) & bucketCount) - bucketCount;
        remainder += (remainder >> 63) & bucketCount;
        return weights[(int) remainder];
    }
}
