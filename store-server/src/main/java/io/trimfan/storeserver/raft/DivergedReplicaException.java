package io.trimfan.storeserver.raft;

/** A replica has applied entries that its shard has lost. Its files are intact, so reopening it would not show that. */
public final class DivergedReplicaException extends RuntimeException {
    DivergedReplicaException(long appliedIndex, long leaderLastIndex) {
        super("this replica has applied index %d, but the log of a confirmed leader ends at %d"
                .formatted(appliedIndex, leaderLastIndex));
    }
}
