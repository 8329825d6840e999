package io.trimfan.storeserver.raft;

import io.trimfan.storeserver.state.ShardStateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.function.CheckedRunnable;

/** Decides when a replica takes a snapshot and purges its log, which bounds the log and the time that a restart takes. */
final class SnapshotScheduler {
    private static final long MAX_ENTRY_COUNT = 50_000;
    /** The space of deleted rows is freed two snapshots later, also in an idle shard. */
    private static final Duration MAX_INTERVAL = Duration.ofMinutes(10);

    private static final long MIN_ENTRY_COUNT = 8;

    private final RaftServer.Division division;
    private final ShardStateMachine stateMachine;
    private final RaftSender sender;
    private final long snapshotBytes;
    private final Executor executor = Tasks.createSingleFlight("take a snapshot or purge the log");
    private final Executor garbageExecutor = Tasks.createSingleFlight("collect the garbage of large rows");
    private volatile long lastStartNanos = System.nanoTime();
    private volatile long purgedIndex = RaftLog.INVALID_LOG_INDEX;
    private boolean closed;

    SnapshotScheduler(
            RaftServer.Division division, ShardStateMachine stateMachine, RaftSender sender, long snapshotBytes) {
        this.division = division;
        this.stateMachine = stateMachine;
        this.sender = sender;
        this.snapshotBytes = snapshotBytes;
    }

    /**
     * Takes a snapshot and purges the log, if either is due. Never blocks.
     *
     * @param isLowOnSpace whether to keep nothing for the members that are behind
     */
    void compactLog(boolean isLowOnSpace) {
        executor.execute(() -> {
            if (isSnapshotDue() && !computeRetention(isLowOnSpace).pinsSnapshot()) {
                takeSnapshot(isLowOnSpace);
            }
            // The log reaches back to the previous snapshot, so that the next leader also serves a follower that lags.
            long previousIndex = stateMachine.getPreviousSnapshotIndex();
            if (previousIndex > purgedIndex) {
                long index =
                        Math.min(previousIndex, computeRetention(isLowOnSpace).maxPurgeIndex());
                if (index > purgedIndex && runUnlessClosed(() -> purgeLog(index))) {
                    purgedIndex = index;
                }
            }
        });
    }

    private boolean isSnapshotDue() {
        SnapshotInfo latest = stateMachine.getLatestSnapshot();
        long entryCount = stateMachine.getLastAppliedTermIndex().getIndex() - (latest == null ? 0 : latest.getIndex());
        boolean isOld = System.nanoTime() - lastStartNanos >= MAX_INTERVAL.toNanos();
        return entryCount >= MAX_ENTRY_COUNT
                || (entryCount >= MIN_ENTRY_COUNT
                        && (stateMachine.getBytesSinceCheckpoint() >= snapshotBytes || isOld));
    }

    private void takeSnapshot(boolean isLowOnSpace) {
        lastStartNanos = System.nanoTime();
        if (runUnlessClosed(stateMachine::prepareSnapshot)) {
            // A transfer may have started during the checkpoint.
            if (!computeRetention(isLowOnSpace).pinsSnapshot()) {
                var _ = runUnlessClosed(stateMachine::publishSnapshot);
            }
            var _ = runUnlessClosed(stateMachine::deleteObsoleteSnapshots);
            // One round per snapshot, because only the next snapshot frees the files that a round has replaced.
            garbageExecutor.execute(stateMachine::collectGarbage);
        }
    }

    private void purgeLog(long index) {
        // The log's worker deletes the files, and reports its own failure.
        var _ = division.getRaftLog().purge(index);
    }

    private LogRetention computeRetention(boolean isLowOnSpace) {
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        return LogRetention.compute(
                isLowOnSpace ? List.of() : sender.describeMembers(),
                LogFiles.measureSegments(
                        division.getRaftStorage().getStorageDir().getCurrentDir()),
                snapshot == null
                        ? 0
                        : snapshot.getFiles().stream()
                                .mapToLong(FileInfo::getFileSize)
                                .sum());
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
