package io.trimfan.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Scope;
import io.trimfan.ingest.file.ReadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConflictCheckTest {
    @TempDir
    Path directory;

    @Test
    void findsConflictAmongMillionsOfRowsInSmallHeap() throws Exception {
        Path table = Files.createDirectory(directory.resolve("table"));
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
        writeRows(table.resolve("east"), IntStream.range(0, 2_200_000), 1);
        writeRows(table.resolve("west"), IntStream.generate(() -> 7).limit(2_200_000), 2);
        Path output = directory.resolve("output");

        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:ActiveProcessorCount=2",
                        "-Djava.io.tmpdir=" + temporaryDirectory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        DryRun.class.getName(),
                        table.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
        } finally {
            process.destroyForcibly();
        }

        assertThat(output).content().contains("id 7 has different values");
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    private static void writeRows(Path file, IntStream ids, int age) throws IOException {
        MoreFiles.asCharSink(file, UTF_8).writeLines(ids.mapToObj(id -> "{\"id\":" + id + ",\"age\":" + age + "}"));
    }

    /** Prints the error of a dry run. */
    static final class DryRun {
        private DryRun() {}

        static void main(String[] arguments) throws IOException {
            LoadOptions options = new LoadOptions(
                    Scope.CANDIDATE, List.of(), ReadOptions.DEFAULT, false, 0, EventOptions.DEFAULT, false);
            System.out.println(FeatureLoader.loadFiles(
                            List.of(Path.of(arguments[0])),
                            Catalog.of(List.of(TestLoad.AGE)),
                            options,
                            null,
                            LoadListener.NONE)
                    .error());
        }
    }
}
