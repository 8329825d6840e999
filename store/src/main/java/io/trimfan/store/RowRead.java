package io.trimfan.store;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.Row;
import org.jspecify.annotations.Nullable;

/**
 * The store's answer for one entity.
 *
 * @param row null if there is no such entity, or with a {@code failure}
 * @param ageNanos the answer may lack the writes of other processes from this long before the start of the fetch
 * @param superseded whether the answer may lack a change that the change feed has already reported
 * @param ttlMillis no group expires sooner than this after the time of {@code ageNanos}. It may be negative. With {@link
 *     StoredEntity#NEVER}, only the change feed reports an expiry. Without a row, it is the time for which the store remembers the
 *     entity's deletion, or {@link StoredEntity#NEVER} if it remembers none.
 * @param failure why the stored row cannot be decoded
 */
public record RowRead(
        @Nullable Row row,
        long ageNanos,
        boolean superseded,
        long ttlMillis,
        @Nullable TrimfanException failure) {
    /** Whether the entity has no live group, and the store remembers its deletion. */
    public boolean isDeleted() {
        return row == null && ttlMillis != StoredEntity.NEVER;
    }

    public static RowRead ofCurrent(@Nullable Row row) {
        return new RowRead(row, 0, false, StoredEntity.NEVER, null);
    }

    public static RowRead ofFailure(TrimfanException failure) {
        return new RowRead(null, 0, false, StoredEntity.NEVER, failure);
    }
}
