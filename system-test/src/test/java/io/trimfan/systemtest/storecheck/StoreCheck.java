package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.BlackBoxCluster;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The black-box check behind bin/check-store. This package must use no code of the servers. */
@Command(
        name = "bin/check-store",
        description = "Injects feature store faults under load, and checks what the clients saw. Uses valkey-server if"
                + " it is on PATH, and otherwise redis-server.",
        showDefaultValues = true,
        sortOptions = false)
public final class StoreCheck implements Callable<Integer> {
    private static final int MAX_PRINTED_VIOLATION_COUNT = 3;

    @Option(names = "--seed", description = "Chooses the order, targets and durations of the faults.")
    private long seed = 1;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            description = "The faults to inject, each as often as it is listed.")
    private List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));

    @Option(names = "--store-replicas", paramLabel = "N", description = "Replicas of each of the 3 shards.")
    private int replicaCount = 1;

    @Option(
            names = "--plain-servers",
            arity = "0..1",
            paramLabel = "QUERY",
            description = "Use a Cluster of servers that 'trimfan store' does not run. QUERY is added to its URI, as in"
                    + " change_feed=log.")
    private String plainServerQuery;

    @Option(names = "--deadline-ms", paramLabel = "N", description = "The deadline of the scoring requests.")
    private int deadlineMillis = 1000;

    @Option(names = "--trimfan", paramLabel = "FILE", description = "The executable to check.")
    private Path executable = Path.of("bin/trimfan");

    @SuppressWarnings("UnusedVariable") // Only picocli reads it.
    @Option(names = "--help", usageHelp = true, description = "Print this help.")
    private boolean isHelpRequested;

    @Parameters(paramLabel = "CLUSTER_START_OPTION", description = "After --, options for 'cluster start'.")
    private List<String> clusterOptions = new ArrayList<>();

    private StoreCheck() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StoreCheck())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        if (replicaCount < 1) {
            System.err.printf("error: --store-replicas is %d, expected at least 1%n", replicaCount);
            return CommandLine.ExitCode.USAGE;
        }
        Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "store-check-");
        System.out.printf("Seed %d. Starting a cluster in %s%n", seed, directory);
        BlackBoxCluster cluster = new BlackBoxCluster(executable, directory);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopNodes));
        StoreServers servers = plainServerQuery != null
                ? new PlainServers(cluster, replicaCount, plainServerQuery)
                : new ShippedServers(cluster, replicaCount);

        SplittableRandom random = new SplittableRandom(seed);
        Collections.shuffle(kinds, random);
        StoreHistory history = new StoreHistory(System.nanoTime());
        List<Violation> violations =
                new ArrayList<>(new StoreScenario(cluster, servers, history, deadlineMillis, random)
                        .runSchedule(kinds, clusterOptions));
        HistoryReport report = new HistoryReport(history);
        report.printFigures();
        violations.addAll(report.findViolations());
        printViolations(violations);
        if (violations.isEmpty()) {
            System.out.println("PASSED");
            return 0;
        }
        cluster.writeJsonFile("violations.json", violations);
        System.out.println("FAILED. The history is in " + cluster.writeJsonFile("history.json", history));
        return 1;
    }

    private static void printViolations(List<Violation> violations) {
        for (StorePromise promise : StorePromise.values()) {
            List<String> messages = violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .map(Violation::message)
                    .toList();
            System.out.printf("%-16s %,d violations%n", promise, messages.size());
            messages.stream().limit(MAX_PRINTED_VIOLATION_COUNT).forEach(text -> System.out.println("    " + text));
        }
    }
}
