package io.trimfan.model.vector;

import static io.trimfan.model.vector.Species.INT_LANE_COUNT;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.model.Link;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Scores a linear model one column at a time, with one row per lane, so each row's additions keep the reference order.
 * User and context terms come first in that order, and are summed once for all rows.
 */
final class LinearScorer implements BatchScorer {
    private static final ValueLayout.OfFloat FLOAT = ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private final LinearTerm[] terms;
    private final float bias;
    private final Link link;
    private final ListAccumulator listAccumulator = new ListAccumulator();

    private float[] sums = new float[0];
    private float[] values = new float[0];
    private long[] presence = new long[0];

    LinearScorer(LinearTerm[] terms, float bias, Link link) {
        this.terms = terms;
        this.bias = bias;
        this.link = link;
        for (LinearTerm term : terms) {
            ensureCapacity(term.bucketWeights == null ? term.weights.length : 0);
        }
    }

    @Override
    public void scoreBatch(ColumnBatch batch, float[] scores) {
        int rowCount = batch.getRowCount();
        ensureCapacity(rowCount);
        float requestSum = bias;
        int termIndex = 0;
        for (; termIndex < terms.length && !terms[termIndex].perCandidate; termIndex++) {
            requestSum = addRequestTerm(batch, terms[termIndex], requestSum);
        }
        Arrays.fill(sums, 0, rowCount + INT_LANE_COUNT, requestSum);
        for (; termIndex < terms.length; termIndex++) {
            addCandidateTerm(batch, terms[termIndex]);
        }
        for (int row = 0; row < rowCount; row++) {
            scores[row] = link.apply(sums[row]);
        }
    }

    private float addRequestTerm(ColumnBatch batch, LinearTerm term, float initialSum) {
        if (term.bucketWeights != null) {
            return ListAccumulator.addRequestList(batch, term, term.bucketWeights, initialSum);
        }
        float[] weights = term.weights;
        if (batch.getValueCount(term.featureIndex) == 0) {
            Arrays.fill(values, 0, weights.length, term.nullValue);
        } else {
            loadValues(batch.getSegment(), batch.getValueOffset(term.featureIndex), term.type, weights.length);
        }
        float sum = initialSum;
        for (int index = 0; index < weights.length; index++) {
            sum += weights[index] * values[index];
        }
        return sum;
    }

    private void addCandidateTerm(ColumnBatch batch, LinearTerm term) {
        if (term.bucketWeights != null) {
            listAccumulator.addCandidateLists(batch, term, term.bucketWeights, sums);
            return;
        }
        int rowCount = batch.getRowCount();
        int valueCount = batch.getValueCount(term.featureIndex);
        if (valueCount < rowCount) {
            for (int word = 0; word * Long.SIZE < rowCount; word++) {
                presence[word] = batch.getPresenceWord(term.featureIndex, word);
            }
        }
        long offset = batch.getValueOffset(term.featureIndex);
        for (float weight : term.weights) {
            loadValues(batch.getSegment(), offset, term.type, valueCount);
            if (valueCount < rowCount) {
                LinearKernels.addNullableProducts(values, presence, term.nullValue, weight, sums, rowCount);
            } else {
                LinearKernels.addProducts(values, weight, sums, rowCount);
            }
            offset += (long) valueCount * term.type.getByteWidth();
        }
    }

    private void loadValues(MemorySegment segment, long offset, ValueType type, int count) {
        int loadedCount = count & -INT_LANE_COUNT;
        switch (type) {
            case FLOAT32 -> {
                MemorySegment.copy(segment, FLOAT, offset, values, 0, count);
                return;
            }
            case BOOL, INT8 -> LinearKernels.convertInt8(segment, offset, values, loadedCount);
            case FLOAT16 -> LinearKernels.convertFloat16(segment, offset, values, loadedCount);
            case INT32, INT64, FLOAT64 -> loadedCount = 0;
        }
        for (int index = loadedCount; index < count; index++) {
            values[index] = Elements.readFloat(segment, offset + (long) index * type.getByteWidth(), type);
        }
    }

    private void ensureCapacity(int count) {
        if (sums.length < count + INT_LANE_COUNT) {
            sums = new float[Math.max(count + INT_LANE_COUNT, sums.length * 2)];
            values = new float[sums.length];
            presence = new long[Math.ceilDiv(sums.length, Long.SIZE)];
        }
    }
}
