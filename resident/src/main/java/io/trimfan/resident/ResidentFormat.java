package io.trimfan.resident;

import com.google.common.primitives.ImmutableIntArray;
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
 * [36,40) the number of candidate features that the caller has supplied
 * an int32 per row: its ordinal, or {@link #INLINE}
 * the plain payload of the signature's user, context, pair and supplied features
 * each inline row, in order: the packed groups of the other features, in the layouts of {@link #createLayouts}, without sizes
 * an int32 per supplied feature: its index in the signature, in ascending order
 * </pre>
 *
 * An ordinal only locates a row. The digest proves that the leaf has found the right ones.
 */
public final class ResidentFormat {
    public static final int COLUMN_SIZE_OFFSET = RowDigest.SIZE;
    public static final int SUPPLIED_COUNT_OFFSET = COLUMN_SIZE_OFFSET + Integer.BYTES;
    public static final int HEADER_SIZE = SUPPLIED_COUNT_OFFSET + Integer.BYTES;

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

    /** Returns the candidate features of {@code signature} but those at {@code suppliedIndexes}. */
    public static Signature selectStoredFeatures(Signature signature, ImmutableIntArray suppliedIndexes) {
        return Signature.of(selectCandidateFeatures(signature).getFeatures().stream()
                .filter(feature -> !suppliedIndexes.contains(signature.indexOf(feature.name())))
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
