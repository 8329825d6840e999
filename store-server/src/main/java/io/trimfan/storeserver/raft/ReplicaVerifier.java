package io.trimfan.storeserver.raft;

import io.trimfan.storeserver.state.ShardStateMachine;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Checks a leader's own files after it has failed to send them, which Ratis would retry forever. Damage fails the replica, so
 * that a voter with intact files becomes the leader. Its methods never block.
 */
final class ReplicaVerifier {
    /** More than one request to a follower holds. */
    private static final long MAX_VERIFIED_LOG_BYTES = 48 << 20;

    private final ShardStateMachine stateMachine;
    private final Consumer<Throwable> failureListener;
    private final Executor snapshotExecutor = Tasks.createSingleFlight("verify the snapshot");
    private final Executor logExecutor = Tasks.createSingleFlight("verify the log");

    ReplicaVerifier(ShardStateMachine stateMachine, Consumer<Throwable> failureListener) {
        this.stateMachine = stateMachine;
        this.failureListener = failureListener;
    }

    void verifySnapshot() {
        snapshotExecutor.execute(() -> {
            try {
                stateMachine.verifyLatestSnapshot();
            } catch (IOException e) {
                failureListener.accept(e);
            }
        });
    }

    void verifyLog(RaftLog log, long firstIndex) {
        logExecutor.execute(() -> {
            long lastIndex = log.getLastCommittedIndex();
            long index = Math.max(firstIndex, log.getStartIndex());
            try {
                for (long byteCount = 0; index <= lastIndex && byteCount < MAX_VERIFIED_LOG_BYTES; index++) {
                    LogEntryProto entry = log.get(index);
                    byteCount += entry == null ? 0 : entry.getSerializedSize();
                }
            } catch (IOException e) {
                // Otherwise a purge has deleted the segment meanwhile.
                if (index >= log.getStartIndex()) {
                    failureListener.accept(e);
                }
            }
        });
    }
}
