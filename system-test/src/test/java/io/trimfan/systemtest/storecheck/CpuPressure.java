package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Prints when the machine is short of CPU time, which makes a healthy root refuse requests. It excuses no violation. */
final class CpuPressure {
    private static final Path FILE = Path.of("/proc/pressure/cpu");
    private static final double MIN_REPORTED_SHARE = 0.8;

    private CpuPressure() {}

    static void startReports() {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    reportShortage();
                }
            } catch (IOException e) {
                System.out.printf("CPU shortages are not reported, because %s cannot be read: %s%n", FILE, e);
            }
        });
    }

    private static void reportShortage() throws IOException {
        long startNanos = System.nanoTime();
        int seconds = 0;
        while (measureWaitShare() >= MIN_REPORTED_SHARE) {
            seconds++;
        }
        if (seconds > 0) {
            System.out.printf(
                    "  %s for %d s: the machine is saturated, and threads mostly wait for a core%n",
                    StoreHistory.formatTime(startNanos), seconds);
        }
    }

    private static double measureWaitShare() throws IOException {
        long startNanos = System.nanoTime();
        long startWaitMicros = readWaitMicros();
        sleepFor(Duration.ofSeconds(1));
        return 1e3 * (readWaitMicros() - startWaitMicros) / (System.nanoTime() - startNanos);
    }

    private static long readWaitMicros() throws IOException {
        String line = Files.readAllLines(FILE).getFirst();
        return Long.parseLong(line.substring(line.lastIndexOf('=') + 1));
    }
}
