package io.trimfan.reuse.root;

import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Projection;
import java.util.function.IntUnaryOperator;

/**
 * A few rows of a projection, from whose trimmed sizes that of all rows is estimated. Each stands for an equal share of the stored
 * bytes, so a few long rows among many short ones are not overlooked.
 */
final class RowSample {
    private static final int MAX_COUNT = 8;

    private final int[] rows = new int[MAX_COUNT];
    private final double[] weights = new double[MAX_COUNT];
    private int count;

    RowSample(Projection projection) {
        FeatureSnapshot snapshot = projection.getSnapshot();
        int[] sizes = new int[projection.getRowCount()];
        long totalSize = 0;
        for (int row = 0; row < sizes.length; row++) {
            sizes[row] = snapshot.getCandidateSize(projection.getCandidateIndex(row));
            totalSize += sizes[row];
        }
        long shareSize = 0;
        for (int row = 0; row < sizes.length; row++) {
            shareSize += sizes[row];
            if ((shareSize * MAX_COUNT >= totalSize || sizes.length - row <= MAX_COUNT - count)
                    && count < MAX_COUNT
                    && snapshot.candidates().hasValues(projection.getCandidateIndex(row))) {
                rows[count] = row;
                weights[count++] = (double) shareSize / sizes[row];
                shareSize = 0;
            }
        }
        if (count > 0) {
            weights[count - 1] += (double) shareSize / sizes[rows[count - 1]];
        }
    }

    /** Whether no row was suitable, because the snapshot has none's values. */
    boolean isEmpty() {
        return count == 0;
    }

    double estimateTotal(IntUnaryOperator sizeByRow) {
        double total = 0;
        for (int index = 0; index < count; index++) {
            total += weights[index] * sizeByRow.applyAsInt(rows[index]);
        }
        return total;
    }
}
