package io.trimfan.reuse;

import org.jspecify.annotations.Nullable;

/**
 * What a leaf tells a root about its cache, in the answer to a reuse payload.
 *
 * @param firstPosition the journal position of the first change. It differs from the position that the root asked for if
 *     the leaf has restarted, or no longer has those changes.
 * @param changes the hash of each inserted row and the complement of the hash of each evicted row, in order, whichever root
 *     caused them
 * @param duplicateRowCount the number of inline rows that were cached already
 * @param storedAllRows whether every inline row that can be cached now is
 * @param baseReport the changes to the rows of the delta's base signature. It is null if the payload has no delta, or the leaf
 *     does not have that signature.
 */
@SuppressWarnings("ArrayRecordComponent") // A list would box every change; instances are never compared.
public record CacheReport(
        long firstPosition,
        long[] changes,
        int duplicateRowCount,
        boolean storedAllRows,
        @Nullable CacheReport baseReport) {
    /** A root that is further behind catches up over several answers. */
    public static final int MAX_CHANGE_COUNT = 4_096;

    public CacheReport(long firstPosition, long[] changes, int duplicateRowCount, boolean storedAllRows) {
        this(firstPosition, changes, duplicateRowCount, storedAllRows, null);
    }
}
