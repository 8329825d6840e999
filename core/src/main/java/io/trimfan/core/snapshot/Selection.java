package io.trimfan.core.snapshot;

import io.trimfan.core.column.Column;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The candidates of a snapshot that a signature can score. Signatures that can score the same ones share it. */
final class Selection {
    /** Numbers the selections of one snapshot from 0. */
    final int index;

    final BitSet excludedCandidates;

    /** The index in the request of each payload row. */
    final int[] candidateByRow;

    private final Map<Column, Column> selectedColumns = new HashMap<>();

    Selection(int index, int candidateCount, BitSet excludedCandidates) {
        this.index = index;
        this.excludedCandidates = excludedCandidates;
        candidateByRow = new int[candidateCount - excludedCandidates.cardinality()];
        for (int row = 0, candidate = 0; row < candidateByRow.length; candidate++) {
            int excluded = excludedCandidates.nextSetBit(candidate);
            for (int end = excluded < 0 ? candidateCount : excluded; candidate < end; candidate++) {
                candidateByRow[row++] = candidate;
            }
        }
    }

    /** Returns an inline column without the rows of excluded candidates. */
    Column selectRows(Column column) {
        if (excludedCandidates.isEmpty() || !column.getFeature().scope().isPerCandidate()) {
            return column;
        }
        return selectedColumns.computeIfAbsent(column, _ -> column.copyRows(candidateByRow));
    }
}
