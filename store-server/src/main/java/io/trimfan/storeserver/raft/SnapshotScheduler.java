package io.trimfan.storeserver.raft;

import io.trimfan.storeserver.state.ShardStateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.function.CheckedRunnable;

/** Decides when a replica takes a snapshot, which bounds its log and the time that a restart takes. */
final class SnapshotScheduler {
    private static final long MAX_ENTRY_COUNT = 50_000;
    /** The space of deleted rows is freed two snapshots later, also in an idle shard. */
    private static final Duration MAX_INTERVAL = Duration.ofMinutes(10);

    private static final long MIN_ENTRY_COUNT = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A transfer counts as finished after this time without a chunk. */
    private static final Duration TRANSFER_IDLE_TIME = Duration.ofSeconds(3);

    /** A new snapshot restarts a transfer of the old one, so it waits for up to this much more log. */
    private static final long MAX_DEFERRED_BYTES = 4L << 30;

    private final ShardStateMachine stateMachine;
    private final RatisClient ratis;
    private final RaftSender sender;
    private final long snapshotBytes;
    private final Executor executor = Tasks.createSingleFlight("take a snapshot");
    private volatile long lastStartNanos = System.nanoTime();
    private boolean closed;

    SnapshotScheduler(ShardStateMachine stateMachine, RatisClient ratis, RaftSender sender, long snapshotBytes) {
        this.stateMachine = stateMachine;
        this.ratis = ratis;
        this.sender = sender;
        this.snapshotBytes = snapshotBytes;
    }

    /** Never blocks. */
    void takeSnapshotIfDue() {
        SnapshotInfo latest = stateMachine.getLatestSnapshot();
        long entryCount = stateMachine.getLastAppliedTermIndex().getIndex() - (latest == null ? 0 : latest.getIndex());
        long excessBytes = stateMachine.getBytesSinceCheckpoint() - snapshotBytes;
        boolean isOld = System.nanoTime() - lastStartNanos >= MAX_INTERVAL.toNanos();
        boolean isDue = sender.getTimeSinceSnapshotChunk().compareTo(TRANSFER_IDLE_TIME) < 0
                ? excessBytes >= MAX_DEFERRED_BYTES
                : entryCount >= MAX_ENTRY_COUNT || (entryCount >= MIN_ENTRY_COUNT && (excessBytes >= 0 || isOld));
        if (isDue) {
            executor.execute(() -> {
                lastStartNanos = System.nanoTime();
                if (runUnlessClosed(stateMachine::prepareSnapshot)) {
                    ratis.takeSnapshot(TIMEOUT);
                    var _ = runUnlessClosed(stateMachine::deleteObsoleteSnapshots);
                }
            });
        }
    }

    private synchronized boolean runUnlessClosed(CheckedRunnable<IOException> step) {
        try {
            if (!closed) {
                step.run();
            }
            return !closed;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits for a checkpoint in progress, whose directory the next replica will use. */
    synchronized void close() {
        closed = true;
    }
}
