package io.trimfan.cli;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** Parses the option types that picocli does not know, or spells inconveniently. */
final class Converters {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?)(ms|s|m|h|d|)");
    private static final Map<String, Integer> MILLIS_BY_UNIT =
            Map.of("ms", 1, "s", 1000, "m", 60_000, "h", 3_600_000, "d", 86_400_000);

    private Converters() {}

    static CommandLine register(CommandLine commandLine) {
        return commandLine
                .registerConverter(Duration.class, Converters::parseDuration)
                .registerConverter(HostAndPort.class, HostAndPort::fromString);
    }

    private static Duration parseDuration(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw new TypeConversionException("'%s' is not a duration such as 500ms, 30s or 5m".formatted(text));
        }
        int unitMillis = MILLIS_BY_UNIT.getOrDefault(matcher.group(2), 1000); // A bare number is in seconds.
        return Duration.ofMillis(Math.round(Double.parseDouble(matcher.group(1)) * unitMillis));
    }
}
