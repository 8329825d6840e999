package io.trimfan.cli.features;

import static io.trimfan.store.EntityEvent.NO_EVENT_TIME;

import io.trimfan.core.value.EventTimes;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that gives changes an event time, so that the store skips those that are older than what it holds. */
final class EventTimeOptions {
    @Option(
            names = "--event-time",
            paramLabel = "TIME",
            description =
                    "The event time of every row: milliseconds since the Unix epoch, or ISO 8601 with a UTC offset.")
    private @Nullable String time;

    @Option(
            names = "--event-time-column",
            paramLabel = "NAME",
            description = "The column that holds each row's event time.")
    private @Nullable String column;

    long parseMillis() {
        return time == null ? NO_EVENT_TIME : EventTimes.parseMillis(time, "--event-time");
    }

    @Nullable
    String getColumn() {
        return column;
    }
}
