package io.trimfan.root.canary;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Selects each user's 1st, 2nd, 4th, 8th, ... request, so that the most active users do not dominate a version's score distribution.
 * It forgets a user when another takes the same slot. Thread-safe, though concurrent requests of one user may count as one.
 */
final class UserSampler {
    private static final int SLOT_COUNT = 8192;
    private static final int COUNT_BITS = 24;
    private static final long COUNT_MASK = (1 << COUNT_BITS) - 1;

    /** Each slot has the high bits of a user's hash, and that user's number of requests. */
    private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);

    boolean selectRequest(long userHash) {
        int index = (int) (userHash >>> COUNT_BITS) & (SLOT_COUNT - 1);
        long key = userHash & ~COUNT_MASK;
        long slot = slots.get(index);
        long count = (slot & ~COUNT_MASK) == key ? (slot + 1) & COUNT_MASK : 1;
        slots.set(index, key | count);
        return Long.bitCount(count) == 1;
    }
}
