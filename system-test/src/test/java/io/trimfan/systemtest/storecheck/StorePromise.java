package io.trimfan.systemtest.storecheck;

/** What docs/guarantees.md promises about the feature store. */
enum StorePromise {
    /** A new root finds the last acknowledged write or deletion of every entity. */
    NO_LOSS,
    /** No request uses a value that was superseded more than 30 s before it, or an absence more than 1 s before it. */
    NO_STALE_ROW,
    /** The root that acknowledged a change uses it at once. */
    OWN_WRITES,
    /** Without a fault, every root uses a change within 2 s. */
    PROMPT_CHANGES,
    /** A score comes from a write of its entity, and from the revision that the response names. */
    EXACT_SCORES,
    /** With at most one fault, 99.9% of the responses score every row that exists. */
    READS_CONTINUE,
    /** With at most one fault, writes to each entity stop for at most 10 s. */
    WRITES_RESUME,
    /** One failed server does not stop the writes to other shards. */
    SHARD_ISOLATION,
    /** After a fault, every copy returns without an operator. */
    RECOVERY;

    record Violation(StorePromise promise, String message) {}
}
