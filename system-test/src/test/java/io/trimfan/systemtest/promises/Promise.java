package io.trimfan.systemtest.promises;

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
    DURABLE_REGISTRY;

    record Violation(Promise promise, String message) {}
}
