package io.trimfan.transport.netty;

import static io.trimfan.core.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/** Calls the Linux functions that neither the JDK nor Netty exposes. Pointers are passed as {@code long}. */
final class Libc {
    private static final MethodHandle SEND =
            linkFunction("send", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle SENDFILE =
            linkFunction("sendfile", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

    private Libc() {}

    /** Returns the number of bytes sent, or -1. */
    static long send(int socket, long address, long length, int flags) {
        try {
            return (long) SEND.invokeExact(socket, address, length, flags);
        } catch (Throwable e) {
            throw new LinkageError("cannot call send", e);
        }
    }

    /** Returns the number of bytes sent, or -1. */
    static long sendfile(int socket, int file, long offsetAddress, long length) {
        try {
            return (long) SENDFILE.invokeExact(socket, file, offsetAddress, length);
        } catch (Throwable e) {
            throw new LinkageError("cannot call sendfile", e);
        }
    }

    /** Links and calls a function that takes ints and longs, and fails with -1. Too slow for the request path. */
    @CanIgnoreReturnValue
    static long callFunction(String name, MemoryLayout resultLayout, Number... arguments) throws IOException {
        MemoryLayout[] layouts = Arrays.stream(arguments)
                .map(argument -> argument instanceof Long ? JAVA_LONG : JAVA_INT)
                .toArray(MemoryLayout[]::new);
        MemorySegment callState = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
        long result;
        try {
            MethodHandle function = linkFunction(
                    name, FunctionDescriptor.of(resultLayout, layouts), Linker.Option.captureCallState("errno"));
            result = ((Number) function.bindTo(callState).invokeWithArguments(Arrays.asList(arguments))).longValue();
        } catch (Throwable e) {
            throw new IOException("cannot call " + name, e);
        }
        if (result == -1) {
            throw new IOException("%s failed with errno=%d".formatted(name, callState.get(JAVA_INT, 0)));
        }
        return result;
    }
}
