package io.trimfan.reuse.leaf;

/** A part whose size differs from row to row. These follow the {@link FixedPart}, in the order of the packed groups' values. */
sealed interface GroupPart extends RowPart permits SparsePart, VariablePart {
    /** Appends this part of the converter's current group, which is well-formed. */
    void convertValues(RowConverter converter);
}
