package io.trimfan.core.value;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;

/** Validates the event times of writes, updates and deletions: milliseconds since the Unix epoch. */
public final class EventTimes {
    /** A stored event time blocks every older event, so one far in the future would freeze its row. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

    /** ISO 8601 also allows the offsets +0100 and +01, which strftime and PostgreSQL write. */
    private static final DateTimeFormatter TIME_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private EventTimes() {}

    /** Returns {@code millis} if it is valid. {@code name} identifies it in the error message. */
    @CanIgnoreReturnValue
    public static long checkMillis(long millis, String name) {
        long nowMillis = System.currentTimeMillis();
        if (millis < 0 || millis > nowMillis + MAX_CLOCK_SKEW.toMillis()) {
            throw invalidArgument(
                    "%s is %d, expected milliseconds since the Unix epoch, at most %d minutes in the future; the time is now %d",
                    name, millis, MAX_CLOCK_SKEW.toMinutes(), nowMillis);
        }
        return millis;
    }

    /** Parses milliseconds, or an ISO 8601 time with a UTC offset, in which a space may replace the T. */
    public static long parseMillis(String text, String name) {
        return parseInstant(text, name).toEpochMilli();
    }

    /** Like {@link #parseMillis}, but keeps the fraction of a millisecond. */
    public static Instant parseInstant(String text, String name) {
        Long millis = Longs.tryParse(text);
        try {
            Instant time = millis != null
                    ? Instant.ofEpochMilli(millis)
                    : OffsetDateTime.parse(text.replace(' ', 'T'), TIME_FORMAT).toInstant();
            checkMillis(time.toEpochMilli(), name);
            return time;
        } catch (DateTimeParseException | ArithmeticException _) {
            throw invalidArgument(
                    "%s is '%.100s', expected milliseconds since the Unix epoch, or a time with a UTC offset such as 2027-01-31T09:30:00Z",
                    name, text);
        }
    }
}
