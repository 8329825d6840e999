package io.trimfan.storeserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.node.FatalErrorHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ThreadFailureTest {
    @TempDir
    private Path directory;

    /** The node's process. It exits with 0 if it outlives the failure of its threads. */
    static final class NodeProcess {
        private NodeProcess() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            Thread.setDefaultUncaughtExceptionHandler(new FatalErrorHandler());
            // Awaitility would put the handler back after its wait, and so hide that Ratis replaces it.
            TestStore store = new TestStore(Path.of(arguments[0]), 1);
            store.startNodes(1);
            store.createStore();
            while (!store.getStatus(1).writable()) {
                Thread.sleep(20);
            }
            Thread.ofPlatform()
                    .start(() -> {
                        throw new IllegalStateException("not fatal");
                    })
                    .join();
            Thread.ofPlatform()
                    .start(() -> {
                        throw new OutOfMemoryError("unable to create native thread");
                    })
                    .join();
            Runtime.getRuntime().halt(0);
        }
    }

    @Test
    void aNodeExitsWhenAThreadDiesForLackOfResources() throws IOException, InterruptedException {
        assertExit(directory, 3, "unable to create native thread");
    }

    @Test
    void aNodeDoesNotStartWithoutItsTemporaryDirectory() throws IOException, InterruptedException {
        assertExit(directory.resolve("missing"), 1, "cannot load RocksDB through java.io.tmpdir");
        assertThat(directory.resolve("node-1")).doesNotExist();
    }

    private void assertExit(Path temporaryDirectory, int expectedCode, String expectedOutput)
            throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output.txt");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "-Djava.io.tmpdir=" + temporaryDirectory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeProcess.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(TestStore.TIMEOUT.multipliedBy(2))).isTrue();
            assertThat(Files.readString(outputFile)).contains(expectedOutput);
            assertThat(process.exitValue()).isEqualTo(expectedCode);
        } finally {
            process.destroyForcibly();
        }
    }
}
