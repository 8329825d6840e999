package io.trimfan.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.cli.Main;
import io.trimfan.core.Json;
import io.trimfan.launcher.JavaCommand;
import io.trimfan.launcher.Processes;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs trimfan commands. Arguments are converted with {@code toString}. */
public final class Cli {
    /** What a command returned and printed. */
    public record Result(int exitCode, String stdout, String stderr) {
        @CanIgnoreReturnValue
        public Result assertSuccess() {
            assertThat(exitCode)
                    .as("exit code; stdout:%n%s%nstderr:%n%s", stdout, stderr)
                    .isZero();
            return this;
        }

        public void assertFailure(String... expectedMessageParts) {
            assertThat(exitCode).as("exit code; stdout:%n%s", stdout).isNotZero();
            assertThat(stderr).contains(expectedMessageParts).doesNotContain("\tat ");
        }

        public JsonNode parseJson() {
            return Json.parse(stdout.getBytes(UTF_8), JsonNode.class, "stdout");
        }
    }

    private Cli() {}

    /** Runs a command in this JVM, which is much faster than starting one. */
    public static Result runCommand(Object... arguments) {
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        String[] words = toStrings(arguments).toArray(String[]::new);
        int exitCode = Main.createCommandLine(words)
                .setOut(new PrintWriter(stdout))
                .setErr(new PrintWriter(stderr))
                .execute(words);
        return new Result(exitCode, stdout.toString(), stderr.toString());
    }

    /** Starts a command in a process that cannot outlive this JVM. Both of its streams go to {@code outputFile}. */
    public static Process startCommand(Path outputFile, Object... arguments) {
        return Processes.startAttached(
                createProcessBuilder(arguments).redirectErrorStream(true).redirectOutput(outputFile.toFile()));
    }

    public static ProcessBuilder createProcessBuilder(Object... arguments) {
        return new ProcessBuilder(JavaCommand.createChildCommand(Main.class, List.of(), toStrings(arguments)));
    }

    private static List<String> toStrings(Object[] arguments) {
        return Stream.of(arguments).map(Object::toString).toList();
    }
}
