package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.Link;
import java.lang.foreign.MemorySegment;

/**
 * Scores a linear model one column at a time, with one row per lane, so each row's additions keep the reference order.
 * User and context terms come first in that order, and are summed once for all rows.
 */
final class LinearScorer implements BatchScorer {
    private final LinearTerm[] terms;
    private final float bias;
    private final Link link;

    private final PaddedColumn paddedColumn = new PaddedColumn();
    private final PaddedColumn paddedPresence = new PaddedColumn();

    private MemorySegment sums = NativeSegments.allocateAligned(PaddedColumn.INITIAL_SIZE);
    private MemorySegment convertedValues = NativeSegments.allocateAligned(PaddedColumn.INITIAL_SIZE);

    LinearScorer(LinearTerm[] terms, float bias, Link link) {
        this.terms = terms;
        this.bias = bias;
        this.link = link;
    }

    @Override
    public void scoreBatch(ColumnBatch batch, float[] scores) {
        int rowCount = batch.getRowCount();
        if (sums.byteSize() < getPaddedSize(rowCount, ValueType.FLOAT32)) {
            sums = NativeSegments.allocateAligned(getPaddedSize(rowCount, ValueType.FLOAT32) * 2);
            convertedValues = NativeSegments.allocateAligned(sums.byteSize());
        }
        float requestSum = bias;
        int termIndex = 0;
        for (; termIndex < terms.length && !terms[termIndex].perCandidate; termIndex++) {
            requestSum = addRequestTerm(batch, terms[termIndex], requestSum);
        }
        ScalarKernels.fillFloats(sums, rowCount, requestSum);
        for (; termIndex < terms.length; termIndex++) {
            addCandidateTerm(batch, terms[termIndex]);
        }
        writeScores(scores, rowCount);
    }

    private static float addRequestTerm(ColumnBatch batch, LinearTerm term, float initialSum) {
        boolean isNull = batch.getValueCount(term.featureIndex) == 0;
        long offset = batch.getValueOffset(term.featureIndex);
        if (term.bucketWeights != null) {
            if (isNull) {
                return initialSum + term.nullValue;
            }
            int length = batch.getSegment().get(Elements.INT, offset);
            return term.bucketWeights.addList(
                    batch.getSegment(), batch.getFirstElementOffset(term.featureIndex), length, initialSum);
        }
        float sum = initialSum;
        for (float weight : term.weights) {
            sum += weight * (isNull ? term.nullValue : Elements.readFloat(batch.getSegment(), offset, term.type));
            offset += term.type.getByteWidth();
        }
        return sum;
    }

    private void addCandidateTerm(ColumnBatch batch, LinearTerm term) {
        if (term.bucketWeights != null) {
            ScalarKernels.addLists(batch, term, term.bucketWeights, sums);
            return;
        }
        int valueCount = batch.getValueCount(term.featureIndex);
        long offset = batch.getValueOffset(term.featureIndex);
        for (float weight : term.weights) {
            if (valueCount == batch.getRowCount()) {
                addColumn(batch.getSegment(), offset, term.type, weight, sums, valueCount);
            } else {
                addColumnWithNulls(batch, term, offset, weight);
            }
            offset += (long) valueCount * term.type.getByteWidth();
        }
    }

    private void addColumn(
            MemorySegment payload, long columnOffset, ValueType type, float weight, MemorySegment target, int count) {
        MemorySegment column = paddedColumn.selectColumn(payload, columnOffset, getPaddedSize(count, type));
        long offset = paddedColumn.getOffset();
        switch (type) {
            case BOOL, INT8 -> LinearKernels.addInt8(column, offset, weight, target, count);
            case FLOAT16 -> LinearKernels.addFloat16(column, offset, weight, target, count);
            case FLOAT32 -> LinearKernels.addFloat32(column, offset, weight, target, count);
            case INT32 -> ScalarKernels.addInt32(column, offset, weight, target, count);
            case INT64 -> ScalarKernels.addInt64(column, offset, weight, target, count);
            case FLOAT64 -> ScalarKernels.addFloat64(column, offset, weight, target, count);
            case STRING -> throw new IllegalArgumentException("type=string has no numeric value");
        }
    }

    private void addColumnWithNulls(ColumnBatch batch, LinearTerm term, long columnOffset, float weight) {
        MemorySegment column = convertedValues;
        long offset = 0;
        int valueCount = batch.getValueCount(term.featureIndex);
        if (term.type == ValueType.FLOAT32) {
            column = paddedColumn.selectColumn(batch.getSegment(), columnOffset, getPaddedSize(valueCount, term.type));
            offset = paddedColumn.getOffset();
        } else {
            // -0.0 + 1 * value is exactly value.
            ScalarKernels.fillFloats(convertedValues, valueCount, -0.0f);
            addColumn(batch.getSegment(), columnOffset, term.type, 1, convertedValues, valueCount);
        }
        long firstBit = batch.getFirstPresenceBit(term.featureIndex);
        int rowCount = batch.getRowCount();
        MemorySegment presence = paddedPresence.selectColumn(
                batch.getSegment(), firstBit / Byte.SIZE, (rowCount + LinearKernels.PADDING_COUNT) / Byte.SIZE);
        long paddedFirstBit = paddedPresence.getOffset() * Byte.SIZE + firstBit % Byte.SIZE;
        LinearKernels.addNullableFloat32(
                column, offset, presence, paddedFirstBit, term.nullValue, weight, sums, rowCount);
    }

    private void writeScores(float[] scores, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            scores[row] = link.apply(sums.getAtIndex(Elements.FLOAT, row));
        }
    }

    private static long getPaddedSize(int count, ValueType type) {
        return ((long) count + LinearKernels.PADDING_COUNT) * type.getByteWidth();
    }
}
