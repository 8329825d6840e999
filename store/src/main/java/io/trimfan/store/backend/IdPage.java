package io.trimfan.store.backend;

import org.jspecify.annotations.Nullable;

/**
 * A part of {@link io.trimfan.store.FeatureStore#listIds}.
 *
 * @param ids may be empty, repeat earlier ones, and include entities without a row
 * @param nextCursor null after the last page
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record IdPage(long[] ids, @Nullable String nextCursor) {
    public static final String FIRST_CURSOR = "";

    /** The number of IDs that a store aims at. */
    public static final int SIZE = 4096;

    /** For a store whose cursor is the last ID of a full page. */
    public static IdPage ofOrderedIds(long[] ids) {
        return new IdPage(ids, ids.length < SIZE ? null : Long.toString(ids[ids.length - 1]));
    }

    /** Returns the ID that a cursor of {@link #ofOrderedIds} continues after, or null for the first page. */
    public static @Nullable Long parseLastId(String cursor) {
        return cursor.equals(FIRST_CURSOR) ? null : Long.valueOf(cursor);
    }
}
