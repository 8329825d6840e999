package io.trimfan.launcher;

import static io.trimfan.core.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** The Linux signals that {@link ProcessHandle} cannot send. */
enum Signal {
    CONT(18),
    STOP(19);

    private static final MethodHandle KILL = linkFunction("kill", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT));

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    /** Does nothing if the process has exited. */
    void sendTo(long pid) {
        try {
            KILL.invokeExact(Math.toIntExact(pid), number);
        } catch (Throwable e) {
            throw new LinkageError("cannot call kill", e);
        }
    }
}
