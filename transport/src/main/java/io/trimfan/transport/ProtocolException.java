package io.trimfan.transport;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** The peer sent something corrupt or out of order. The connection cannot be trusted, and is closed. */
public final class ProtocolException extends RuntimeException {
    @FormatMethod
    public ProtocolException(String format, @Nullable Object... arguments) {
        super(String.format(format, arguments));
    }
}
