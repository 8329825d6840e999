package io.trimfan.reuse;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import java.util.List;

/**
 * The layout of a reuse payload, which stands for the plain payload of the same rows. Integers are little-endian.
 *
 * <pre>
 * [0,16)  the {@link RowDigest} of every row
 * [16,24) the first position of the leaf's change journal that the root has not read
 * [24,28) the size of the next part
 * the plain payload of the signature's user, context and pair features
 * one bit per row, set if the row is inline
 * the hash of each row that is not inline
 * each inline row: its key, and for each candidate group an int32 size and a packed group
 * optionally a delta, since protocol version 4
 * </pre>
 *
 * A delta lets the leaf derive rows that are not inline from those that it has cached for another signature, the base:
 *
 * <pre>
 * [0,16)  the ID of the base signature
 * [16,24) the first position of the base signature's change journal that the root has not read
 * one bit per row, set if the row is to be derived
 * unless the signatures {@linkplain #haveEqualKeys have equal keys}, for each such row: its key for the base, and its own
 * each such row: the packed groups of the {@linkplain #findAddedFeatures added features}, without sizes
 * </pre>
 *
 * Since protocol version 4, a payload of no rows is only the header, and asks for a {@link CacheReport}.
 *
 * <p>A hash only locates a row. The digest proves that the leaf has found the right ones.
 */
public final class ReuseFormat {
    public static final int POSITION_OFFSET = RowDigest.SIZE;
    public static final int COLUMN_SIZE_OFFSET = POSITION_OFFSET + Long.BYTES;
    public static final int HEADER_SIZE = COLUMN_SIZE_OFFSET + Integer.BYTES;

    public static final int DELTA_HEADER_SIZE = 3 * Long.BYTES;

    /** With 10 million cached rows, 1% of frames meet a collision. One byte less would make that most frames. */
    public static final int HASH_SIZE = 5;

    public static final long HASH_MASK = (1L << (HASH_SIZE * Byte.SIZE)) - 1;

    /** Two words, which are opaque to a leaf. */
    public static final int KEY_SIZE = 2 * Long.BYTES;

    /** The second key word of a row with cold-start values or an unknown key. The row is always inline, and never cached. */
    public static final long UNCACHEABLE = 0;

    /** The journal position of a root that has read nothing yet. The leaf answers from the start of its history. */
    public static final long NO_POSITION = -1;

    /** The journal position of a root that has no room for a mirror. The leaf answers with no changes. */
    public static final long NO_MIRROR = -2;

    /** The limit on a payload's rows and on a signature's features, which a leaf numbers with 16 bits each. */
    public static final int MAX_INDEX_COUNT = 1 << Short.SIZE;

    /** Keys whose {@code firstWord * KEY_MULTIPLIER + secondWord} are equal have equal hashes. */
    public static final long KEY_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private ReuseFormat() {}

    public static long hashKey(long firstWord, long secondWord) {
        long hash = firstWord * KEY_MULTIPLIER + secondWord;
        hash = (hash ^ (hash >>> 32)) * 0xBF58_476D_1CE4_E5B9L;
        hash = (hash ^ (hash >>> 29)) * 0x94D0_49BB_1331_11EBL;
        return (hash ^ (hash >>> 32)) & HASH_MASK;
    }

    /** Returns the layouts of an inline row's groups. The list is empty if the signature allows no reuse. */
    public static List<GroupLayout> createLayouts(Signature signature) {
        return signature.getFeatures().size() > MAX_INDEX_COUNT
                ? List.of()
                : signature.getGroups().stream()
                        .filter(group -> group.scope() == Scope.CANDIDATE)
                        .map(GroupLayout::of)
                        .toList();
    }

    /** Returns the candidate features of {@code target} that {@code base} lacks, or defines differently. */
    public static Signature findAddedFeatures(Signature base, Signature target) {
        return Signature.of(target.getFeatures().stream()
                .filter(feature ->
                        feature.scope() == Scope.CANDIDATE && !feature.equals(base.findFeature(feature.name())))
                .toList());
    }

    /** A key covers the candidate groups that a signature reads. */
    public static boolean haveEqualKeys(Signature base, Signature target) {
        return base.getGroupNames(Scope.CANDIDATE).equals(target.getGroupNames(Scope.CANDIDATE));
    }

    public static int getBitSetSize(int rowCount) {
        return Math.ceilDiv(rowCount, Byte.SIZE);
    }
}
