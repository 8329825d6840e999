package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.blackbox.Threads.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.storecheck.StoreHistory.FaultWindow;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Option;

/** The check of a running cluster, whose faults the caller injects. SIGTERM or SIGINT starts the audit early. */
final class ExternalCheck {
    /** The results are printed this often, so a run that is killed loses no more than that. */
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(60);

    @Option(
            names = "--cluster",
            required = true,
            paramLabel = "FILE",
            description = "Its cluster file. It needs leaves of the partitions check0 to check3.")
    private Path clusterFile;

    @Option(names = "--credentials", required = true, paramLabel = "FILE", description = "Its score and write tokens.")
    private Path credentialsFile;

    @Option(
            names = "--roots",
            required = true,
            arity = "3",
            paramLabel = "ADDRESS",
            description = "Two roots for the load, and another for the audit.")
    private List<String> rootAddresses;

    @Option(
            names = "--seconds",
            required = true,
            paramLabel = "N",
            description = "The duration of the load. The store must be healthy again by then.")
    private int seconds;

    @Option(names = "--multiple-faults", description = "Several nodes will fail at once, so calls may fail.")
    private boolean hasMultipleFaults;

    private volatile boolean isStopRequested;

    ClusterAccess createAccess(Path executable, Path outputDirectory) {
        return new ClusterAccess(
                executable, clusterFile, outputDirectory, JsonText.readFile(credentialsFile), rootAddresses);
    }

    /** Returns the exit code. */
    int runCheck(CheckRun run, StoreHistory history) {
        run.setUpData();
        CompletableFuture<Void> completion = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            isStopRequested = true;
            completion.join();
        }));
        try {
            runLoad(run, history);
            run.runFullAudit("audit", () -> sleepFor(CheckRun.AUDIT_DELAY));
            return run.printResult();
        } finally {
            completion.complete(null);
        }
    }

    private void runLoad(CheckRun run, StoreHistory history) {
        System.out.printf("Inject the faults within the next %d s.%n", seconds);
        Severity severity = hasMultipleFaults ? Severity.STORE : Severity.SINGLE;
        long startNanos = System.nanoTime();
        long endNanos = startNanos + SECONDS.toNanos(seconds);
        history.faults().add(new FaultWindow("external faults", severity, 0, startNanos, endNanos));
        for (int index = 1; !isStopRequested && System.nanoTime() < endNanos; index++) {
            Duration duration = Duration.ofNanos(Math.min(REPORT_INTERVAL.toNanos(), endNanos - System.nanoTime()));
            run.runInterval("interval-" + index, () -> waitUntil(() -> isStopRequested, duration));
        }
    }
}
