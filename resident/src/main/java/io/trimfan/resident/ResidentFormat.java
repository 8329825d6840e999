package io.trimfan.resident;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import java.util.List;

/**
 * The layout of a resident payload, which stands for the plain payload of the same rows. Integers are little-endian.
 *
 * <pre>
 * [0,32)  the {@link RowDigest} of the rows
 * [32,36) the size of the plain payload below
 * an int32 per row: its ordinal, or {@link #INLINE}
 * the plain payload of the signature's user, context and pair features
 * each inline row, in order: its packed groups in the layouts of {@link #createLayouts}, without sizes
 * </pre>
 *
 * An ordinal only locates a row. The digest proves that the leaf has found the right ones.
 */
public final class ResidentFormat {
    public static final int COLUMN_SIZE_OFFSET = RowDigest.SIZE;
    public static final int HEADER_SIZE = COLUMN_SIZE_OFFSET + Integer.BYTES;

    /** The ordinal of a row whose values are in the payload. */
    public static final int INLINE = -1;

    /** The limit on a payload's rows. */
    public static final int MAX_ROW_COUNT = 1 << 16;

    private ResidentFormat() {}

    /** Returns the features of {@code signature} that resident rows supply. */
    public static Signature selectCandidateFeatures(Signature signature) {
        return Signature.of(signature.getFeatures().stream()
                .filter(feature -> feature.scope() == Scope.CANDIDATE)
                .toList());
    }

    /** Returns the least size that a row's candidate features have in a plain payload. */
    public static long computeMinRowBitCount(Signature signature) {
        return createLayouts(signature).stream()
                .mapToLong(layout -> (long) Byte.SIZE * layout.getPrefixSize() - layout.getPaddingBitCount())
                .sum();
    }

    /** Returns the layouts of a row that is trimmed to {@code signature}: one per candidate group, in canonical order. */
    public static List<GroupLayout> createLayouts(Signature signature) {
        return signature.getGroups().stream()
                .filter(group -> group.scope() == Scope.CANDIDATE)
                .map(GroupLayout::of)
                .toList();
    }
}
