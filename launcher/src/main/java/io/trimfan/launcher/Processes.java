package io.trimfan.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Starts child processes with a defined lifetime, using setpriv and setsid from util-linux. */
public final class Processes {
    // The kernel sends the parent-death signal when the parent *thread* exits, so that thread must never exit.
    private static final Executor PARENT_THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("process-parent").daemon().factory());

    // A parent that dies before setpriv has run sends no signal, so the child checks its parent afterwards.
    private static final String CHECK_PARENT_SCRIPT = "[ \"$PPID\" = \"$0\" ] && exec \"$@\"";

    private Processes() {}

    /** Starts a process that the kernel kills when this JVM dies, for whatever reason. */
    public static Process startAttached(ProcessBuilder builder) {
        String ownPid = Long.toString(ProcessHandle.current().pid());
        prependCommand(builder, "setpriv", "--pdeathsig", "KILL", "sh", "-c", CHECK_PARENT_SCRIPT, ownPid);
        return CompletableFuture.supplyAsync(() -> startProcess(builder), PARENT_THREAD)
                .join();
    }

    /** Starts a process in a session of its own, where it survives this JVM and its terminal. */
    static Process startDetached(ProcessBuilder builder) {
        prependCommand(builder, "setsid");
        return startProcess(builder);
    }

    /** Runs a short command and returns its output. Throws if its exit code is not 0. */
    static String runCommand(ProcessBuilder builder) {
        Process process = startProcess(builder.redirectErrorStream(true));
        try {
            String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
            if (process.onExit().join().exitValue() != 0) {
                throw new TrimfanException(
                        Code.UNAVAILABLE, "%s failed: %s", builder.command().getFirst(), output);
            }
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void prependCommand(ProcessBuilder builder, String... prefix) {
        builder.command(
                Stream.concat(Stream.of(prefix), builder.command().stream()).toList());
    }

    private static Process startProcess(ProcessBuilder builder) {
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
