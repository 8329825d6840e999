package io.trimfan.core;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** A failure whose message is meant for the user. The CLI prints it; the API maps its code to a status. */
public final class TrimfanException extends RuntimeException {
    /** The class of a failure. Except for {@code TOO_LARGE}, the names and meanings are gRPC's. */
    public enum Code {
        INVALID_ARGUMENT,
        TOO_LARGE,
        NOT_FOUND,
        FAILED_PRECONDITION,
        RESOURCE_EXHAUSTED,
        UNAUTHENTICATED,
        PERMISSION_DENIED,
        UNAVAILABLE,
        DEADLINE_EXCEEDED,
        DATA_LOSS
    }

    private final Code code;

    @FormatMethod
    public TrimfanException(Code code, String format, @Nullable Object... arguments) {
        this(code, null, format, arguments);
    }

    @FormatMethod
    public TrimfanException(Code code, @Nullable Throwable cause, String format, @Nullable Object... arguments) {
        super(String.format(format, arguments), cause);
        this.code = code;
    }

    @FormatMethod
    public static TrimfanException invalidArgument(String format, @Nullable Object... arguments) {
        return new TrimfanException(Code.INVALID_ARGUMENT, format, arguments);
    }

    public Code getCode() {
        return code;
    }
}
