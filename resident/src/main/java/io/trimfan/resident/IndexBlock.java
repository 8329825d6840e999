package io.trimfan.resident;

import org.jspecify.annotations.Nullable;

/**
 * Changes of a root's index, to be applied in order. Each entry replaces whatever the index has at its ordinal. Nobody modifies
 * the arrays, which have equal lengths.
 *
 * @param shapes null where the ordinal no longer holds an entity's current row. The entry's other fields are then meaningless.
 *     Otherwise the row is its entity's current one, in place of any at another ordinal.
 * @param sizes the size of the stored row, which may be rounded
 * @param expiryNanos by the subscriber's clock, no group of the row expires earlier. {@link #NEVER} if none has a TTL.
 */
@SuppressWarnings("ArrayRecordComponent") // A load passes millions of rows; instances are never compared.
public record IndexBlock(
        int[] ordinals,
        long[] ids,
        long[] revisions,
        @Nullable RowShape[] shapes,
        int[] sizes,
        long[] expiryNanos) {
    public static final long NEVER = Long.MAX_VALUE;
}
