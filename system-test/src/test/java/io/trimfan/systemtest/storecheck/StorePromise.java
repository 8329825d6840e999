package io.trimfan.systemtest.storecheck;

/** What docs/guarantees.md promises about the feature store. */
enum StorePromise {
    /** An audit finds the last acknowledged write or deletion of every entity. */
    NO_LOSS,
    /** No request uses a value that was superseded more than 30 s before it, or an absence more than 1 s before it. */
    NO_STALE_ROW,
    /** The root that acknowledged a change uses it at once. */
    OWN_WRITES,
    /** Without a fault, every root uses a change within 2 s. */
    PROMPT_CHANGES,
    /** A score comes from a write of its entity, and from the revision that the response names. */
    EXACT_SCORES,
    /** Updates, deletions and expiry give the result of event-time order, however the events are delivered. */
    EVENT_ORDER,
    /** While one node is faulty, every response scores every row that exists. Other shards are never affected. */
    READS_CONTINUE,
    /** While one node is faulty, writes stall for at most 3 s. Other shards are never affected. */
    WRITES_RESUME,
    /** One node's fault causes no gap in a root's change feed. */
    FEED_CONTINUES,
    /** The nodes report whether a shard is readable, writable and redundant. */
    TRUE_STATUS,
    /** After a fault, every replica returns without an operator. */
    RECOVERY;

    record Violation(StorePromise promise, String message) {}
}
