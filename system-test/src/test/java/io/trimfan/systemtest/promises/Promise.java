package io.trimfan.systemtest.promises;

import java.util.List;

/** The promises of docs/guarantees.md that a client can observe. */
enum Promise {
    EXACT_SCORES,
    NO_ABSENT_FEATURE,
    NO_SILENT_PARTIAL,
    DEADLINE,
    BYTE_BOUND,
    ROLLOUT_AND_ROLLBACK,
    FRESH_ROWS,
    AVAILABILITY,
    DURABLE_REGISTRY,
    // Only the schedules check the following.
    PROMPT_CHANGES,
    NO_LOSS,
    RECOVERY;

    private static final int MAX_PRINTED_VIOLATION_COUNT = 3;

    record Violation(Promise promise, String message) {}

    /** Prints the number of violations of each of {@code promises}, and the first of them. */
    static void printViolations(List<Violation> violations, List<Promise> promises) {
        for (Promise promise : promises) {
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
