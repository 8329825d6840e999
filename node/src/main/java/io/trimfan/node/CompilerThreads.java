package io.trimfan.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.trimfan.core.BackgroundPriority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The threads of the JIT compilers, which Java's API does not list. */
public final class CompilerThreads {
    private CompilerThreads() {}

    /**
     * Gives them the {@link BackgroundPriority}. One that shares a core with a serving thread would otherwise take half of it, for as
     * long as a compilation lasts. Only a compiler thread starts another, which inherits the priority.
     */
    public static void lowerPriority() {
        listThreadIds().forEach(BackgroundPriority::applyToThread);
    }

    /** Returns Linux's IDs, in the order of creation. */
    static List<Integer> listThreadIds() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.filter(CompilerThreads::isCompilerThread)
                    .map(thread -> Integer.valueOf(thread.getFileName().toString()))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the threads in /proc/self/task", e);
        }
    }

    private static boolean isCompilerThread(Path thread) {
        try {
            // Linux truncates "C2 CompilerThread0" to 15 bytes.
            return Files.readString(thread.resolve("comm"), ISO_8859_1).contains(" CompilerThre");
        } catch (IOException _) {
            // The thread has exited.
            return false;
        }
    }
}
