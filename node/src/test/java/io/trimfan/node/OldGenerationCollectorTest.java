package io.trimfan.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Scanner;
import org.junit.jupiter.api.Test;

class OldGenerationCollectorTest {
    /** Promotes 400 MB of garbage, then prints the used heap in MB and the number of collections while idle. */
    static final class Allocator {
        private static final Duration TIMEOUT = Duration.ofSeconds(30);
        private static final byte[][] LIVE_ARRAYS = new byte[100][];

        private Allocator() {}

        static void main() throws InterruptedException {
            for (int index = 0; index < 4_000; index++) {
                LIVE_ARRAYS[index % LIVE_ARRAYS.length] = new byte[100_000];
            }
            OldGenerationCollector.startThread(System::gc, Duration.ofMillis(10));
            long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
            while (getUsedMegabytes() > 100 && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(10);
            }
            long collectionCount = countCollections();
            Thread.sleep(300);
            System.out.println(getUsedMegabytes() + " " + (countCollections() - collectionCount));
        }

        private static long getUsedMegabytes() {
            return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20;
        }

        private static long countCollections() {
            return ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .mapToLong(collector -> collector.getCollectionCount())
                    .sum();
        }
    }

    @Test
    void collectsExpandedOldGenerationOnce() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseSerialGC",
                        "-Xms32m",
                        "-Xmn8m",
                        "-Xmx1g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Allocator.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        try (Scanner output = new Scanner(process.getInputStream(), UTF_8)) {
            assertThat(output.nextLong()).as("used heap in MB").isLessThan(100);
            assertThat(output.nextLong()).as("collections while idle").isZero();
        }
        assertThat(process.waitFor()).isZero();
    }
}
