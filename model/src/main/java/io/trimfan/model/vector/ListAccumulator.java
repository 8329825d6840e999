package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnBatch;
import java.lang.foreign.MemorySegment;

/** Adds the bucket weights of ID lists to sums, in list order. */
final class ListAccumulator {
    // One entry per list that has IDs left: its row, and the range of those IDs among all IDs of the column.
    private int[] rows = new int[0];
    private int[] nextIdIndexes = new int[0];
    private int[] endIdIndexes = new int[0];

    /** Returns {@code initialSum} plus the weights of a user or context list. */
    static float addRequestList(ColumnBatch batch, LinearTerm term, BucketWeights weights, float initialSum) {
        if (batch.getValueCount(term.featureIndex) == 0) {
            return initialSum + term.nullValue;
        }
        MemorySegment segment = batch.getSegment();
        int length = segment.get(Elements.INT, batch.getValueOffset(term.featureIndex));
        long idOffset = batch.getListIdOffset(term.featureIndex);
        float sum = initialSum;
        for (int index = 0; index < length; index++) {
            sum += weights.getWeight(segment.get(Elements.LONG, idOffset + (long) index * Long.BYTES));
        }
        return sum;
    }

    /**
     * Adds the first ID of every list, then the second, and so on. A loop per list would mispredict its exit once per
     * row, and chain its additions.
     */
    void addCandidateLists(ColumnBatch batch, LinearTerm term, BucketWeights weights, float[] sums) {
        if (rows.length < sums.length) {
            rows = new int[sums.length];
            nextIdIndexes = new int[sums.length];
            endIdIndexes = new int[sums.length];
        }
        int listCount = collectLists(batch, term, sums);
        while (listCount > 0) {
            listCount =
                    addNextIds(batch.getSegment(), batch.getListIdOffset(term.featureIndex), weights, listCount, sums);
        }
    }

    /** Creates an entry per non-empty list and returns their number. Rows with a null list add the null value here. */
    private int collectLists(ColumnBatch batch, LinearTerm term, float[] sums) {
        MemorySegment segment = batch.getSegment();
        long lengthOffset = batch.getValueOffset(term.featureIndex);
        int listCount = 0;
        int idCount = 0;
        long presence = 0;
        for (int row = 0; row < batch.getRowCount(); row++) {
            if (row % Long.SIZE == 0) {
                presence = batch.getPresenceWord(term.featureIndex, row / Long.SIZE);
            }
            if ((presence & (1L << row)) == 0) {
                sums[row] += term.nullValue;
                continue;
            }
            int length = segment.get(Elements.INT, lengthOffset);
            lengthOffset += Integer.BYTES;
            rows[listCount] = row;
            nextIdIndexes[listCount] = idCount;
            idCount += length;
            endIdIndexes[listCount] = idCount;
            listCount += -length >>> 31;
        }
        return listCount;
    }

    /** Adds one ID of each list, removes the entries of finished lists, and returns the number of remaining entries. */
    private int addNextIds(MemorySegment segment, long idOffset, BucketWeights weights, int listCount, float[] sums) {
        int remainingCount = 0;
        for (int list = 0; list < listCount; list++) {
            int row = rows[list];
            int idIndex = nextIdIndexes[list];
            int endIdIndex = endIdIndexes[list];
            sums[row] += weights.getWeight(segment.get(Elements.LONG, idOffset + (long) idIndex * Long.BYTES));
            rows[remainingCount] = row;
            nextIdIndexes[remainingCount] = idIndex + 1;
            endIdIndexes[remainingCount] = endIdIndex;
            remainingCount += (idIndex + 1 - endIdIndex) >>> 31;
        }
        return remainingCount;
    }
}
