package io.trimfan.core.row;

/** A view of well-formed packed groups of one layout: row {@code i} starts at {@code offsets[i]} in {@code arrays[i]}. */
@SuppressWarnings("ArrayRecordComponent") // A parameter object for inner loops, which is never compared.
public record PackedRows(GroupLayout layout, byte[][] arrays, int[] offsets, int rowCount) {
    /** Returns a view of the given rows. */
    public PackedRows selectRows(int[] rows) {
        PackedRows selected = new PackedRows(layout, new byte[rows.length][], new int[rows.length], rows.length);
        for (int index = 0; index < rows.length; index++) {
            selected.arrays[index] = arrays[rows[index]];
            selected.offsets[index] = offsets[rows[index]];
        }
        return selected;
    }
}
