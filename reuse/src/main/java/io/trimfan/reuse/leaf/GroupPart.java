package io.trimfan.reuse.leaf;

import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import java.util.List;

/** A part whose size differs from row to row. These follow the {@link FixedPart}, in the order of the packed groups' values. */
sealed interface GroupPart extends RowPart permits SparsePart, VariablePart {
    /** Appends this part of the converter's current group, which is well-formed. */
    void convertValues(RowConverter converter);

    List<Feature> getFeatures();

    /** Returns the size of this part at {@code partOffset} of a converted row. */
    default int getSize(byte[] row, int partOffset) {
        return getSize(Bytes.getInt(row, partOffset));
    }

    /** Returns the size of a part whose leading int32 is {@code header}. */
    int getSize(int header);

    /** Returns the required bytes of such a part, without presence bits. */
    int getRequiredBytes(int header);

    /**
     * Adds this part's values to a part of the same kind, whose leading int32 is 0 while it is empty. It reads and overwrites up
     * to 8 bytes more.
     *
     * @param outputIndexes the index of each feature in the other part, or -1 to leave it out; not all are -1
     */
    void appendValues(byte[] row, int partOffset, int[] outputIndexes, byte[] output, int outputPartOffset);
}
