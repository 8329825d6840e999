package io.trimfan.resident.table;

import java.util.Arrays;

/** The ID and the revision of each row of a frame, as one table has them. Reusable; not thread-safe. */
final class RowKeys {
    long[] ids = new long[0];
    long[] revisions = new long[0];

    void reserveRows(int rowCount) {
        if (ids.length < rowCount) {
            ids = new long[rowCount + rowCount / 4];
            revisions = new long[ids.length];
        }
    }

    boolean matchesKeys(RowKeys other, int rowCount) {
        return Arrays.equals(ids, 0, rowCount, other.ids, 0, rowCount)
                && Arrays.equals(revisions, 0, rowCount, other.revisions, 0, rowCount);
    }
}
