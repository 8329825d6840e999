package io.trimfan.core;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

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

    /**
     * Applies it to the JIT compilers. One that shares a core with a serving thread would otherwise take half of it, for as long as
     * a compilation lasts. Only a compiler thread starts another.
     */
    public static void applyToCompilerThreads() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            threads.filter(BackgroundPriority::isCompilerThread)
                    .forEach(thread ->
                            applyToThread(Integer.parseInt(thread.getFileName().toString())));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the threads in /proc/self/task", e);
        }
    }

    static boolean isCompilerThread(Path thread) {
        try {
            // Linux truncates "C2 CompilerThread0" to 15 bytes.
            return Files.readString(thread.resolve("comm"), ISO_8859_1).contains(" CompilerThre");
        } catch (IOException _) {
            // The thread has exited.
            return false;
        }
    }

    private static void applyToThread(int threadId) {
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
