package io.trimfan.ingest;

import io.trimfan.store.EntityEvent;
import java.util.concurrent.TimeUnit;

/**
 * A valid row of a file.
 *
 * @param nanoOfMillisecond the part of its event time that the store does not keep
 */
record InputEvent(EntityEvent event, int nanoOfMillisecond) {
    /** Returns the same value for all rows that have no event time. */
    long getEventTimeNanos() {
        return TimeUnit.MILLISECONDS.toNanos(event.eventTimeMillis()) + nanoOfMillisecond;
    }
}
