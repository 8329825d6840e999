package io.trimfan.core.row;

import io.trimfan.core.Prefetch;

/**
 * A view of well-formed packed groups of one layout. Row {@code i} starts at {@code offsets[i]} in {@code arrays[i]},
 * and its int32 size precedes it.
 */
@SuppressWarnings("ArrayRecordComponent") // A parameter object for inner loops, which is never compared.
public record PackedRows(GroupLayout layout, byte[][] arrays, int[] offsets, int rowCount) {
    /** Past this size, the hardware prefetcher has recognized the sequential reads. */
    private static final int MAX_PREFETCH_SIZE = 2_048;

    /** Returns a view for the caller to fill. */
    public static PackedRows allocateRows(GroupLayout layout, int rowCount) {
        return new PackedRows(layout, new byte[rowCount][], new int[rowCount], rowCount);
    }

    public void setRow(int index, Row row, int groupIndex) {
        arrays[index] = row.getBytes();
        offsets[index] = row.getGroupOffset(groupIndex);
    }

    /** Starts loading a row into the CPU cache, and returns a value for {@link Prefetch#consumeSum}. */
    private int touchRow(int row) {
        int size = Math.min(RowFormat.getGroupSize(arrays[row], offsets[row]), MAX_PREFETCH_SIZE);
        return Prefetch.touchLines(arrays[row], offsets[row], offsets[row] + size);
    }

    void prefetchRows(int fromRow, int toRow) {
        long sum = 0;
        // touchRow waits for a row's size, so a loop of independent loads reads the sizes first.
        for (int row = fromRow; row < toRow; row++) {
            sum += RowFormat.getGroupSize(arrays[row], offsets[row]);
        }
        for (int row = fromRow; row < toRow; row++) {
            sum += touchRow(row);
        }
        Prefetch.consumeSum(sum);
    }

    /** Returns a view of the given rows. */
    public PackedRows selectRows(int[] rows) {
        PackedRows selected = allocateRows(layout, rows.length);
        for (int index = 0; index < rows.length; index++) {
            selected.arrays[index] = arrays[rows[index]];
            selected.offsets[index] = offsets[rows[index]];
        }
        return selected;
    }
}
