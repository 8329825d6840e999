package io.trimfan.core;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** Lets a thread's work give way to the process's other threads. On Linux, the JVM ignores {@link Thread#setPriority}. */
public final class BackgroundPriority {
    /** A third of the usual share of a busy core. With less, a preempted thread would delay the JVM's safepoints for long. */
    private static final int NICE_INCREMENT = 5;

    private static final int PRIO_PROCESS = 0;
    static final int CURRENT_THREAD = 0;
    private static final MethodHandle GET_PRIORITY =
            NativeFunctions.linkFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle SET_PRIORITY =
            NativeFunctions.linkFunction("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));

    private BackgroundPriority() {}

    /** Threads that the current one starts inherit the priority. */
    public static void applyToCurrentThread() {
        applyToThread(CURRENT_THREAD);
    }

    /** {@code threadId} is Linux's ID of a thread of this process. */
    public static void applyToThread(int threadId) {
        setNiceOffset(threadId, NICE_INCREMENT);
    }

    /** Sets a thread's nice value to the process's plus {@code offset}. */
    static void setNiceOffset(int threadId, int offset) {
        try {
            int processId = (int) ProcessHandle.current().pid();
            int processNice = (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, processId);
            SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, processNice + offset);
        } catch (Throwable e) {
            throw new LinkageError("cannot call getpriority or setpriority", e);
        }
    }
}
