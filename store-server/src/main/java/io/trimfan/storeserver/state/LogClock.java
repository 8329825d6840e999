package io.trimfan.storeserver.state;

import io.trimfan.core.change.ChangeRule;
import java.time.Duration;

/**
 * What a read needs to leave out the groups that have expired, but that the log has yet to remove.
 *
 * @param timeMillis the commit time of the last applied entry
 * @param rule knows the layouts of all stored rows
 */
public record LogClock(long timeMillis, ChangeRule rule) {
    /** A leader appends an empty entry this often. It shows that writes work, and advances the clock. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(500);
}
