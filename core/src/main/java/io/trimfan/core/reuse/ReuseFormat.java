package io.trimfan.core.reuse;

import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.row.GroupLayout;
import java.util.List;

/**
 * The layout of a reuse payload.
 *
 * <pre>
 * shared part, the same for every leaf of a signature
 *   int32 size, then the plain payload of the signature's user, context and pair features
 *   for each row: int64 entity ID, int64 revision
 * inline part, chosen per leaf
 *   one bit per row, padded to a byte
 *   for each set bit, a trimmed row: for each candidate group of the signature, int32 size, then a packed group
 * </pre>
 */
final class ReuseFormat {
    static final int KEY_SIZE = 2 * Long.BYTES;

    /** Marks a row that the store's revision does not identify. It is always inline and never cached. */
    static final long NO_REVISION = 0;

    private ReuseFormat() {}

    /** Returns the layouts of the packed groups in a trimmed row. */
    static List<GroupLayout> createLayouts(Signature signature) {
        return signature.getGroups().stream()
                .filter(group -> group.scope() == Scope.CANDIDATE)
                .map(GroupLayout::of)
                .toList();
    }

    static int getBitSetSize(int rowCount) {
        return Math.ceilDiv(rowCount, Byte.SIZE);
    }
}
