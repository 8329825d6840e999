package io.trimfan.model.vector;

import java.lang.foreign.MemorySegment;

/** The weights of an ID list, indexed by {@code floorMod(id, bucketCount)} without a division or a branch. */
final class BucketWeights {
    private final float[] weights;
    private final long reciprocal;

    BucketWeights(float[] bucketWeights) {
        // The reciprocal of 1 does not fit in a signed long. Two equal buckets are equivalent.
        weights = bucketWeights.length == 1 ? new float[] {bucketWeights[0], bucketWeights[0]} : bucketWeights;
        reciprocal = Long.divideUnsigned(-1L, weights.length);
    }

    /** Returns {@code initialSum} plus the weights of the {@code length} IDs at {@code offset}, added in order. */
    float addList(MemorySegment payload, long offset, int length, float initialSum) {
        float sum = initialSum;
        // With != this is not a counted loop for C2, whose pre-loop and post-loop would cost more than a few IDs do.
        long endOffset = offset + (long) length * Long.BYTES;
        for (long idOffset = offset; idOffset != endOffset; idOffset += Long.BYTES) {
            sum += getWeight(payload.get(Elements.LONG, idOffset));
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
