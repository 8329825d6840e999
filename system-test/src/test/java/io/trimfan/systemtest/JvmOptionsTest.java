package io.trimfan.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The JVM silently ignores a {@code CompileCommand} whose method has been renamed, and then only runs slower. */
class JvmOptionsTest {
    private static final Path OPTIONS_DIRECTORY = Path.of("../launcher/src/main/resources/jvm");
    private static final Pattern COMPILE_COMMAND = Pattern.compile("(?m)^-XX:CompileCommand=\\w+,([^,\\s]+)");

    /** Every package that a pattern names, including its subpackages. */
    private static final List<String> PACKAGES = List.of(
            "io.trimfan",
            "io.netty.buffer",
            "io.netty.channel",
            "io.netty.util",
            "java.lang",
            "java.util.concurrent.atomic",
            "java.net",
            "java.util.concurrent.locks",
            "java.util.jar",
            "java.util.zip",
            "jdk.internal.classfile",
            "jdk.internal.loader");

    @Test
    void everyCompileCommandMatchesAMethod() throws IOException {
        List<String> methodNames = new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .withImportOption(location -> !location.contains("-tests.jar"))
                        .importPackages(PACKAGES)
                        .stream()
                        .flatMap(type -> type.getMethods().stream())
                        .map(method -> method.getOwner().getName() + "::" + method.getName())
                        .toList();

        assertThat(readMethodPatterns())
                .isNotEmpty()
                .filteredOn(pattern ->
                        methodNames.stream().noneMatch(compileWildcards(pattern).asMatchPredicate()))
                .as("CompileCommand patterns in %s that match no method", OPTIONS_DIRECTORY)
                .isEmpty();
    }

    /** Takes a branch for the first time after its method has been compiled, as a root's first real requests do. */
    static final class LateBranchProgram {
        static long sum;

        public static void main(String[] arguments) {
            for (int value = 100_000; value >= -1; value--) {
                addValue(value);
            }
        }

        private static void addValue(int value) {
            if (value < 0) {
                sum = 0;
            }
            sum += value;
        }
    }

    @Test
    void rootKeepsCompiledCodeAtABranchThatItsWarmUpDidNotTake() throws Exception {
        assertThat(logDeoptimizations("-XX:+UseG1GC")).contains("addValue");
        assertThat(logDeoptimizations("@" + OPTIONS_DIRECTORY.resolve("root.options")))
                .doesNotContain("addValue");
    }

    private static String logDeoptimizations(String option) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        option,
                        "-Xmx64m",
                        "-Xbatch",
                        "-XX:-TieredCompilation",
                        "-Xlog:deoptimization=debug",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LateBranchProgram.class.getName())
                .redirectErrorStream(true)
                .start();
        String log = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(log).isZero();
        return log;
    }

    private static List<String> readMethodPatterns() throws IOException {
        List<String> patterns = new ArrayList<>();
        try (Stream<Path> files = Files.list(OPTIONS_DIRECTORY)) {
            for (Path file : files.toList()) {
                COMPILE_COMMAND
                        .matcher(Files.readString(file))
                        .results()
                        .forEach(match -> patterns.add(match.group(1)));
            }
        }
        return patterns;
    }

    private static Pattern compileWildcards(String pattern) {
        return Pattern.compile(Pattern.quote(pattern).replace("*", "\\E[^:]*\\Q"));
    }
}
