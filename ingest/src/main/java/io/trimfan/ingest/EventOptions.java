package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.EntityEvent.NO_EVENT_TIME;

import org.jspecify.annotations.Nullable;

/**
 * What each row of a load does to its entity.
 *
 * @param timeColumn the column of each row's event time, or null
 * @param timeMillis the event time of every row, or {@code NO_EVENT_TIME}
 * @param ttlSeconds null for the catalog's default
 * @param nulls null to refuse a null in an update
 */
public record EventOptions(
        Operation operation,
        @Nullable String timeColumn,
        long timeMillis,
        @Nullable Long ttlSeconds,
        @Nullable Nulls nulls) {
    public static final EventOptions DEFAULT = new EventOptions(Operation.WRITE, null, NO_EVENT_TIME, null, null);

    /** The kind of change. */
    public enum Operation {
        WRITE,
        UPDATE,
        DELETE
    }

    /** What a null means in an update. A table has one also where an event did not mention a feature. */
    public enum Nulls {
        SET,
        SKIP
    }

    public EventOptions {
        if (timeColumn != null && timeMillis != NO_EVENT_TIME) {
            throw invalidArgument("--event-time and --event-time-column exclude each other");
        }
        if (ttlSeconds != null && operation != Operation.WRITE) {
            throw invalidArgument("--ttl-s does not apply with --update, which keeps the expiry of each group");
        }
        if (nulls != null && operation != Operation.UPDATE) {
            throw invalidArgument("--nulls applies only with --update");
        }
    }
}
