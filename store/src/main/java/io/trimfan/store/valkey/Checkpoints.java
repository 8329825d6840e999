package io.trimfan.store.valkey;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A primary's replication offsets at known times of this process's clock. Thread-safe. */
final class Checkpoints {
    /** A replica that has reached {@code primary} has every write that was acknowledged before {@code requestNanos}. */
    record Checkpoint(ServerInfo primary, long requestNanos) {}

    @GuardedBy("this")
    private @Nullable Checkpoint latest;

    /** A restarted primary has a new replication ID, which its replicas lack until they have synchronized. */
    @GuardedBy("this")
    private @Nullable Checkpoint beforeRestart;

    /** Returns the checkpoints that a replica may have reached, the most recent first. */
    synchronized List<Checkpoint> getLatest() {
        return Stream.of(latest, beforeRestart).filter(Objects::nonNull).toList();
    }

    synchronized void recordPoll(ServerInfo primary, long requestNanos) {
        if (latest != null && !latest.primary.getReplicationId().equals(primary.getReplicationId())) {
            beforeRestart = latest;
        } else if (latest != null && !primary.hasReached(latest.primary)) {
            // A commit has overtaken this poll.
            return;
        }
        latest = new Checkpoint(primary, requestNanos);
    }

    /** Keeps a replica that lacks this process's own writes from being read. */
    synchronized void recordCommit(ServerInfo primary, long requestNanos) {
        recordPoll(primary, requestNanos);
        beforeRestart = null;
    }
}
