package io.trimfan.reuse.root;

import io.trimfan.core.catalog.Signature;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a frame that a leaf holds for another signature, so that it needs only their {@code addedFeatures}.
 *
 * @param base the mirror of that signature
 * @param basePosition the position in the journal of that signature that the frame asks for
 * @param baseKeys the rows' keys for that signature, or null if they are the frame's own
 */
public record RowDelta(
        CacheMirror base, long basePosition, @Nullable RowKeys baseKeys, Signature addedFeatures, BitSet rows) {
    public RowDelta withoutRows(BitSet removedRows) {
        BitSet remainingRows = (BitSet) rows.clone();
        remainingRows.andNot(removedRows);
        return new RowDelta(base, basePosition, baseKeys, addedFeatures, remainingRows);
    }
}
