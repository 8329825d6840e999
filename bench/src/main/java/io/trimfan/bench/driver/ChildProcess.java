package io.trimfan.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.JavaCommand;
import io.trimfan.launcher.Processes;
import java.io.IOException;
import java.util.List;

/** A JVM that cannot outlive this one. It takes commands on stdin and replies on stdout, in lines of JSON. */
public final class ChildProcess implements AutoCloseable {
    // Tells replies from what the JVM prints, for example for a profiler.
    private static final String REPLY_PREFIX = "reply ";

    private final String name;
    private final Process process;

    /** The child uses the serial collector, whose pauses are the shortest when almost nothing survives. */
    public ChildProcess(Class<?> mainClass, String... javaOptions) {
        name = mainClass.getSimpleName();
        List<String> options = Lists.asList("-XX:-UseParallelGC", "-XX:+UseSerialGC", javaOptions);
        List<String> command = JavaCommand.createChildCommand(mainClass, options, List.of());
        process = Processes.startAttached(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
    }

    /** In the child, waits for the next command. */
    public static <T> T readCommand(Class<T> type) {
        String line = IO.readln();
        if (line == null) {
            Runtime.getRuntime().halt(0);
        }
        return Json.parse(requireNonNull(line).getBytes(UTF_8), type, "the parent's command");
    }

    /** In the child, answers the last command. */
    public static void sendReply(Object reply) {
        IO.println(REPLY_PREFIX + new String(Json.toBytes(reply), UTF_8));
    }

    public ProcessHandle getHandle() {
        return process.toHandle();
    }

    public void sendCommand(Object command) {
        try {
            process.getOutputStream().write(Json.toBytes(command));
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
        } catch (IOException _) {
            throw createExitError();
        }
    }

    @CanIgnoreReturnValue
    public <T> T readReply(Class<T> type) {
        String line = process.inputReader(UTF_8)
                .lines()
                .filter(text -> text.startsWith(REPLY_PREFIX))
                .findFirst()
                .orElseThrow(this::createExitError);
        return Json.parse(line.substring(REPLY_PREFIX.length()).getBytes(UTF_8), type, "the reply of " + name);
    }

    private TrimfanException createExitError() {
        return new TrimfanException(
                TrimfanException.Code.UNAVAILABLE,
                "%s exited with code %d",
                name,
                process.onExit().join().exitValue());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
