package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import org.jspecify.annotations.Nullable;

/**
 * What the store had for an entity, and the limits on using it.
 *
 * @param row null if the store had no such entity
 * @param currentNanos the latest time at which the entry is known to have been current. Its age counts from then.
 * @param ttlEndNanos when a group may expire in the store, or {@link #NO_TTL}. From then on the entry counts as changed,
 *     since the change feed lags when many rows expire at once. Unlike a changed entry, it never stands in for a failed fetch.
 *     Without a row, it is when the store forgets the entity's deletion.
 */
record CacheEntry(@Nullable Row row, long currentNanos, State state, long ttlEndNanos) {
    static final long NO_TTL = Long.MAX_VALUE;

    /** The age at which a row is no longer used. The promised bound is 30 s. */
    static final long MAX_AGE_NANOS = SECONDS.toNanos(29);
    /** The age at which a row that has changed is used only during a fault of the store. The promised bound is 2 s. */
    static final long MAX_CHANGED_AGE_NANOS = MILLISECONDS.toNanos(1800);
    /** How long the absence of an entity or group is believed, so that new posts and backfills show up promptly. */
    static final long MAX_ABSENCE_AGE_NANOS = SECONDS.toNanos(1);

    // A row's ID selects its age of refresh in this range, so that rows fetched together are not refreshed together.
    static final long MIN_REFRESH_AGE_NANOS = SECONDS.toNanos(24);
    private static final long REFRESH_RANGE_NANOS = SECONDS.toNanos(4);

    enum State {
        /** Each proof of the change feed makes the entry younger. */
        TRACKED,
        /** Proofs do not apply, because the row took too long to fetch. */
        EXPIRING,
        /** The change feed has named the entity. */
        CHANGED
    }

    /** See {@link io.trimfan.store.RowRead#isDeleted}. */
    boolean isDeleted() {
        return row == null && ttlEndNanos != NO_TTL;
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - currentNanos >= MAX_AGE_NANOS
                || (ttlEndNanos != NO_TTL && nowNanos - ttlEndNanos >= MAX_CHANGED_AGE_NANOS);
    }

    boolean isOverdue(long nowNanos) {
        return state == State.CHANGED && nowNanos - currentNanos >= MAX_CHANGED_AGE_NANOS;
    }

    boolean isNearExpiry(long id, long nowNanos) {
        return nowNanos - currentNanos
                >= MIN_REFRESH_AGE_NANOS + Math.unsignedMultiplyHigh(id * 0x9E37_79B9_7F4A_7C15L, REFRESH_RANGE_NANOS);
    }

    boolean hasGroups(Scope scope, RequiredGroups groups) {
        return row != null && groups.isSatisfiedBy(scope, row);
    }
}
