package io.trimfan.reuse.root;

import io.trimfan.core.catalog.Signature;
import java.util.BitSet;

/**
 * The rows of a frame that a leaf holds for another signature, so that it needs only their {@code addedFeatures}.
 *
 * @param base the mirror of that signature
 * @param basePosition the position in the journal of that signature that the frame asks for
 */
public record RowDelta(CacheMirror base, long basePosition, Signature addedFeatures, BitSet rows) {
    public RowDelta withoutRows(BitSet removedRows) {
        BitSet remainingRows = (BitSet) rows.clone();
        remainingRows.andNot(removedRows);
        return new RowDelta(base, basePosition, addedFeatures, remainingRows);
    }
}
