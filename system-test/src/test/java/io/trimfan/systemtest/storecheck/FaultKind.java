package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.storecheck.StoreHistory.Severity;

/** The faults of a schedule. The seed chooses their order, targets and durations. */
enum FaultKind {
    KILL(Severity.SINGLE),
    OLD_DISK(Severity.SINGLE),
    EMPTY_DISK(Severity.SINGLE),
    /** An orderly restart, as in an upgrade. */
    RESTART(Severity.SINGLE),
    /** Up to 8 s, so it can end just before, during or just after a failover. */
    SHORT_PAUSE(Severity.SINGLE),
    /** A primary resumes with rows that are older than the bound on staleness. */
    LONG_PAUSE(Severity.SINGLE),
    FAILOVER(Severity.SINGLE),
    RESHARD(Severity.SINGLE),
    /** The source or the destination dies during the move, or on plain servers just after it. */
    RESHARD_AND_KILL(Severity.SINGLE),
    CLOSE_CONNECTIONS(Severity.SINGLE),
    /** A root starts while a whole shard is dead. */
    NEW_ROOT(Severity.SHARD),
    PAUSE_ROOT(Severity.ROOT),
    /** A replica that missed writes returns just as its primary dies. */
    LAGGING_REPLICA(Severity.SHARD),
    /** All servers of a shard die, and one of them may lose its disk. */
    KILL_SHARD(Severity.SHARD),
    KILL_STORE(Severity.STORE),
    RESTORE_SHARD(Severity.SHARD),
    RESTORE_STORE(Severity.STORE);

    private final Severity severity;

    FaultKind(Severity severity) {
        this.severity = severity;
    }

    Severity getSeverity() {
        return severity;
    }
}
