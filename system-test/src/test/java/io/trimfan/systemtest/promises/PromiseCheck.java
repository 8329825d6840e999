package io.trimfan.systemtest.promises;

import io.trimfan.systemtest.promises.Promise.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The black-box check behind bin/check-promises. It records what clients send and receive while nodes fail under load,
 * and then checks that history against each promise. This package must use no other trimfan code.
 */
public final class PromiseCheck {
    private static final int MAX_PRINTED_VIOLATION_COUNT = 3;

    private PromiseCheck() {}

    public static void main(String[] arguments) throws IOException {
        Options options = Options.parse(List.of(arguments));
        if (options == null) {
            System.err.println(Options.USAGE);
            System.exit(List.of(arguments).contains("--help") ? 0 : 2);
        }
        Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "promise-check-");
        System.out.println("Starting a cluster in " + directory);
        Cluster cluster = new Cluster(directory);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopNodes));

        History history = new History();
        List<Violation> violations = new ArrayList<>(new Scenario(cluster, history, options).runPhases());
        HistoryCheck check = new HistoryCheck(history, options.deadlineMillis());
        violations.addAll(check.findViolations());
        printViolations(violations);

        List<String> unobservedCases = check.findUnobservedCases();
        List<String> undetectedMutations = Mutation.ALL.parallelStream()
                .filter(mutation -> !mutation.isDetected(history))
                .map(Mutation::name)
                .toList();
        System.out.println("Expected cases that did not occur: " + unobservedCases);
        System.out.printf("Undetected mutations, of %d: %s%n", Mutation.ALL.size(), undetectedMutations);
        if (!violations.isEmpty() || !unobservedCases.isEmpty() || !undetectedMutations.isEmpty()) {
            System.out.println("FAILED. The history is in " + cluster.writeJsonFile("history.json", history));
            System.exit(1);
        }
        System.out.println("PASSED");
    }

    private static void printViolations(List<Violation> violations) {
        for (Promise promise : Promise.values()) {
            List<Violation> matches = violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .toList();
            System.out.printf("%-22s %,d violations%n", promise, matches.size());
            matches.stream()
                    .limit(MAX_PRINTED_VIOLATION_COUNT)
                    .forEach(violation -> System.out.println("    " + violation.message()));
        }
    }
}
