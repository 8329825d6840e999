package io.trimfan.core.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Runs the third-party programs that tests use. */
public final class Programs {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private Programs() {}

    /** Skips the test for the given reason unless {@code isInstalled}; fails it if TRIMFAN_REQUIRE_PROGRAMS is true. */
    public static void assumeInstalled(boolean isInstalled, String reason) {
        assumeTrue(isInstalled || Boolean.parseBoolean(System.getenv("TRIMFAN_REQUIRE_PROGRAMS")), reason);
        assertThat(isInstalled).withFailMessage(reason).isTrue();
    }

    public static void assumeOnPath(String program) {
        boolean isOnPath = Splitter.on(File.pathSeparator)
                .splitToStream(System.getenv("PATH"))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
        assumeInstalled(isOnPath, program + " is not on PATH");
    }

    /** Runs a program, asserts that it succeeds, and returns its stdout. */
    @CanIgnoreReturnValue
    public static String runProgram(ProcessBuilder builder) throws IOException, InterruptedException {
        Path stdout = Files.createTempFile("trimfan", ".stdout");
        Path stderr = Files.createTempFile("trimfan", ".stderr");
        Process process = builder.redirectOutput(stdout.toFile())
                .redirectError(stderr.toFile())
                .start();
        try {
            assertThat(process.waitFor(TIMEOUT) && process.exitValue() == 0)
                    .withFailMessage(
                            "%s failed:%n%s%n%s", builder.command(), Files.readString(stdout), Files.readString(stderr))
                    .isTrue();
            return Files.readString(stdout);
        } finally {
            process.destroy();
            Files.delete(stdout);
            Files.delete(stderr);
        }
    }
}
