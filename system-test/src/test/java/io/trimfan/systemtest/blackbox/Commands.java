package io.trimfan.systemtest.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs programs to completion. */
public final class Commands {
    public record CommandResult(int exitCode, String output, String error) {}

    private Commands() {}

    /** Returns a trimfan command for {@code clusterFile}. The words of {@code command} are separated by spaces. */
    public static ProcessBuilder createTrimfanCommand(
            Path executable, Path clusterFile, String command, Path... files) {
        ProcessBuilder builder = new ProcessBuilder(executable.toString());
        builder.command().addAll(createCommand(command, files).command());
        builder.environment().put("TRIMFAN_CLUSTER", clusterFile.toString());
        // A command's optimizing compiler would only take CPU time from the nodes.
        builder.environment().put("TRIMFAN_CLI_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
        return builder;
    }

    /** Runs {@code command}, whose words are separated by spaces, on {@code files}. Throws if it fails. */
    public static void runCommand(String command, Path... files) {
        runProcess(createCommand(command, files));
    }

    /** Returns the standard output, or throws if the exit code is not 0. */
    public static String runProcess(ProcessBuilder builder) {
        CommandResult result = tryProcess(builder);
        if (result.exitCode != 0) {
            throw new IllegalStateException("'%s' exited with code %d: %s"
                    .formatted(String.join(" ", builder.command()), result.exitCode, result.error));
        }
        return result.output;
    }

    public static CommandResult tryProcess(ProcessBuilder builder) {
        Process process = startProcess(builder);
        CompletableFuture<String> error =
                CompletableFuture.supplyAsync(() -> readText(process.getErrorStream()), Thread.ofPlatform()::start);
        String output = readText(process.getInputStream());
        return new CommandResult(process.onExit().join().exitValue(), output, error.join());
    }

    public static Process startProcess(ProcessBuilder builder) {
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void sendSignal(String signal, List<Long> pids) {
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$@\"", signal);
        pids.forEach(pid -> builder.command().add(pid.toString()));
        runProcess(builder);
    }

    private static ProcessBuilder createCommand(String command, Path... files) {
        ProcessBuilder builder = new ProcessBuilder(command.split(" "));
        List.of(files).forEach(file -> builder.command().add(file.toString()));
        return builder;
    }

    private static String readText(InputStream stream) {
        try (stream) {
            return new String(stream.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
