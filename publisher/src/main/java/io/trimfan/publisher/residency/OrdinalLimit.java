package io.trimfan.publisher.residency;

import io.trimfan.stream.wire.ResidentSetStatus;

/** Follows a capacity down at once, and up only when that lasts, so that a restart or a rollout does not resize the set twice. */
final class OrdinalLimit {
    /** One minute. */
    static final int GROWTH_TICK_COUNT = 240;

    /** A decrease leaves this share free, and an increase must gain twice as much, so that a drifting estimate seldom resizes. */
    private static final int SLACK_DIVISOR = 64;

    private int limit = ResidentSetStatus.UNLIMITED.ordinalLimit();
    private int higherTickCount;
    private int minHigherLimit;

    int getLimit() {
        return limit;
    }

    /** Runs once per tick. While all rows fit, an increase changes none, so it needs no delay, and waits until it is of use. */
    void updateLimit(int capacity, int ordinalCount, boolean isPartial) {
        int target = capacity - capacity / SLACK_DIVISOR;
        if (capacity < limit) {
            limit = target;
        }
        if (target - limit <= 2 * (limit / SLACK_DIVISOR) || (!isPartial && ordinalCount < limit / 2)) {
            higherTickCount = 0;
            return;
        }
        minHigherLimit = higherTickCount == 0 ? target : Math.min(minHigherLimit, target);
        if (++higherTickCount == GROWTH_TICK_COUNT || !isPartial) {
            limit = minHigherLimit;
            higherTickCount = 0;
        }
    }
}
