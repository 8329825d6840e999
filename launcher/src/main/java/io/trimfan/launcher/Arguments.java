package io.trimfan.launcher;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a command line from flag and value pairs. */
final class Arguments {
    private final List<String> arguments;

    Arguments(String... leadingArguments) {
        arguments = new ArrayList<>(List.of(leadingArguments));
    }

    /** Appends {@code flag} and {@code value}, or nothing if {@code value} is null. */
    @CanIgnoreReturnValue
    Arguments add(String flag, @Nullable Object value) {
        return value == null ? this : addAll(List.of(flag, value.toString()));
    }

    @CanIgnoreReturnValue
    Arguments addAll(List<String> values) {
        arguments.addAll(values);
        return this;
    }

    List<String> toList() {
        return List.copyOf(arguments);
    }
}
