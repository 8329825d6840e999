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
            // Equal sizes select every row of a small projection.
            sizes[row] = sizes.length <= MAX_COUNT ? 1 : snapshot.getCandidateSize(projection.getCandidateIndex(row));
            totalSize += sizes[row];
        }
        // Systematic sampling: a row is selected for each share whose middle it contains, or the next row with values
        // is.
        double shareSize = (double) totalSize / Math.min(MAX_COUNT, sizes.length);
        long endOffset = 0;
        int assignedCount = 0;
        int lastRowWithValues = -1;
        for (int row = 0; row < sizes.length; row++) {
            endOffset += sizes[row];
            if (snapshot.candidates().hasValues(projection.getCandidateIndex(row))) {
                lastRowWithValues = row;
            }
            int shareCount = (int) (endOffset / shareSize + 0.5) - assignedCount;
            if (shareCount > 0 && lastRowWithValues >= 0 && (lastRowWithValues == row || row == sizes.length - 1)) {
                rows[count] = lastRowWithValues;
                weights[count++] = shareCount * shareSize / sizes[lastRowWithValues];
                assignedCount += shareCount;
            }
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
