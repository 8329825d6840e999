package io.trimfan.root.warmup;

/** What goes wrong during a call of the warm-up. All roots of a cluster meet their first such fault together, as they do a rollout. */
enum WarmUpFault {
    NONE,
    /** The leaves reject a frame, and report that they lack the index's last batch. */
    LAGGING_LEAVES,

    SIGNATURE_MISMATCH,
    /** One replica of each partition gives notice of a pause, and rejects its frames. */
    PAUSED_REPLICA,
    /** Some replicas answer late enough for a hedge and a failover. */
    SLOW_REPLICA,
    /** Every leaf answers after the deadline. */
    STALLED_LEAVES,
    SLOW_STORE,
    /** One replica of each partition closes its connection. */
    CLOSED_CONNECTION,
    /** The leaves reject every resident frame. It comes last, because frames stay plain for a while. */
    MISSING_ROWS
}
