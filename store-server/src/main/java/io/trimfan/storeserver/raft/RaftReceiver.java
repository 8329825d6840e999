package io.trimfan.storeserver.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** Passes the requests of another node's {@link RaftSender} to Ratis, if the vote guard allows them. Its methods block. */
public final class RaftReceiver {
    private static final int MAX_REJECTED_APPEND_COUNT = 10;

    /** Below the election timeout. */
    private static final Duration BACKLOG_TIMEOUT = Duration.ofMillis(400);

    private final RaftServer.Division division;
    private final RaftServer server;
    private final VoteGuard guard;
    private final Semaphore writePermit = new Semaphore(1);
    private final Lock voteLock = new ReentrantLock();

    /** Guarded by {@link #voteLock}. */
    private final CandidateAliases aliases;

    private final Consumer<Throwable> failureListener;

    /** Guarded by {@link #writePermit}. */
    private int rejectedAppendCount;

    /** Guarded by {@link #writePermit}. */
    private final ApplyBacklog backlog;

    RaftReceiver(RaftServer.Division division, VoteGuard guard, Consumer<Throwable> failureListener) {
        this.failureListener = failureListener;
        this.division = division;
        this.guard = guard;
        server = division.getRaftServer();
        backlog = new ApplyBacklog(
                () -> division.getInfo().getLastAppliedIndex(),
                () -> division.getRaftLog().getLastCommittedIndex());
        aliases = new CandidateAliases(division);
    }

    public byte[] handleVoteRequest(byte[] body) throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(body);
        // Ratis discards the vote of a node that reports an empty log. The guard has made that vote safe.
        return requestVote(request).toBuilder().clearLastEntry().build().toByteArray();
    }

    /**
     * A candidate asks only the voters in its own log, which may have a promotion that this node's lacks. Ratis's listeners reject
     * every candidate, so one is a follower for the request.
     */
    private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        boolean isListener = false;
        voteLock.lock();
        try {
            RaftSender.checkVote(guard, request);
            synchronized (division) {
                isListener = division.getInfo().isListener();
                if (isListener) {
                    RatisInternals.setRole(division, RaftPeerRole.FOLLOWER);
                }
            }
            return server.requestVote(aliases.applyAlias(request, LogPosition.of(findLastEntry())));
        } finally {
            if (isListener) {
                restoreListenerRole();
            }
            voteLock.unlock();
        }
    }

    private void restoreListenerRole() {
        synchronized (division) {
            if (division.getInfo().isFollower()
                    && division.getRaftConf().getCurrentPeers().stream()
                            .noneMatch(voter -> voter.getId().equals(division.getId()))) {
                RatisInternals.setRole(division, RaftPeerRole.LISTENER);
            }
        }
    }

    /** Whether this node is a follower, and not just for a vote request. Never blocks. */
    boolean isFollower() {
        if (!voteLock.tryLock()) {
            return false;
        }
        try {
            return division.getInfo().isFollower();
        } finally {
            voteLock.unlock();
        }
    }

    public byte[] handleAppend(byte[] body) throws IOException {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(body);
        // A retry must not overtake the first attempt, since Ratis acknowledges entries that it has but has not synced.
        return runExclusively(() -> {
            checkLeader(request.getLeaderTerm());
            return appendWithinBacklog(request);
        });
    }

    /** A follower with a full backlog takes the request as a heartbeat, so that it keeps its leader and counts as responsive. */
    private byte[] appendWithinBacklog(AppendEntriesRequestProto request) throws IOException {
        if (request.getEntriesCount() == 0) {
            return appendEntries(request).toByteArray();
        }
        long firstIndex = request.getEntries(0).getIndex();
        boolean hasCapacity = backlog.awaitCapacity(BACKLOG_TIMEOUT);
        AppendEntriesReplyProto reply = appendEntries(
                hasCapacity ? request : request.toBuilder().clearEntries().build());
        if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
            return reply.toByteArray();
        }
        if (!hasCapacity) {
            // The reply to a heartbeat names the end of this log, which the leader would take as matching its own.
            return reply.toBuilder().setNextIndex(firstIndex).build().toByteArray();
        }
        backlog.recordAppend(firstIndex, firstIndex + request.getEntriesCount() - 1, request.getSerializedSize());
        return reply.toByteArray();
    }

    /**
     * Appends the entry of an {@link EntryRelay} if it directly follows this node's last one. The vote guard does not apply, since
     * the response commits nothing.
     */
    public byte[] handleRelayedEntry(byte[] body) throws IOException {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(body);
        return runExclusively(() -> {
            long term;
            synchronized (division) {
                // A follower can lead only a later term, in which Ratis rejects the request. So the log stays as
                // checked.
                if (!division.getInfo().isFollower()
                        || !TermIndex.valueOf(request.getPreviousLog()).equals(findLastEntry())) {
                    throw new IOException("this node is not a follower whose log ends before the relayed entry");
                }
                term = Math.max(division.getInfo().getCurrentTerm(), request.getLeaderTerm());
            }
            return appendEntries(request.toBuilder().setLeaderTerm(term).build())
                    .toByteArray();
        });
    }

    private @Nullable TermIndex findLastEntry() {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        return lastEntry == null && snapshot != null ? snapshot.getTermIndex() : lastEntry;
    }

    /** Ratis does not treat a log that rejects every entry, by one of its assertions, as failed. */
    private AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        try {
            AppendEntriesReplyProto reply = server.appendEntries(request);
            rejectedAppendCount = 0;
            return reply;
        } catch (IOException | RuntimeException e) {
            if (Throwables.getRootCause(e) instanceof IllegalStateException
                    && ++rejectedAppendCount >= MAX_REJECTED_APPEND_COUNT) {
                failureListener.accept(e);
            }
            throw e;
        }
    }

    public byte[] handleSnapshotChunk(byte[] body) throws IOException {
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(body);
        return runExclusively(() -> {
            checkLeader(request.getLeaderTerm());
            if (division.getStateMachine().getLifeCycleState() != LifeCycle.State.RUNNING) {
                throw new IOException("the previous snapshot is still loading");
            }
            if (request.getSnapshotChunk().getRequestIndex() == 0
                    && request.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
                // Ratis keeps the files of interrupted transfers.
                FileUtils.deleteFully(division.getRaftStorage().getStorageDir().getTmpDir());
            }
            TermIndex snapshotEntry =
                    TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
            if (division.getRaftLog().contains(snapshotEntry)
                    && !division.getInfo().isLeader()) {
                // Ratis skips the snapshot only if it knows that this entry is committed. Otherwise it installs the
                // snapshot
                // beneath the later entries, and its next append fails.
                var _ = division.getRaftLog()
                        .updateCommitIndex(snapshotEntry.getIndex(), request.getLeaderTerm(), false);
            }
            if (request.getSnapshotChunk().getRequestIndex() == 0
                    && division.getInfo().getLastAppliedIndex()
                            < division.getRaftLog().getLastCommittedIndex()) {
                // Applying an entry and receiving a chunk both write the members, through the same temporary file.
                throw new IOException("committed entries are still being applied");
            }
            return server.installSnapshot(request).toByteArray();
        });
    }

    public byte[] handleElectionStart(byte[] body) throws IOException {
        return server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(body))
                .toByteArray();
    }

    /** Returns whether every request that passed the guard before this call has ended. The guard is checked under these locks. */
    boolean awaitIdle(Duration timeout) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(writePermit, timeout)) {
            return false;
        }
        writePermit.release();
        if (!Uninterruptibles.tryLockUninterruptibly(voteLock, timeout)) {
            return false;
        }
        voteLock.unlock();
        return true;
    }

    private byte[] runExclusively(CheckedSupplier<byte[], IOException> handler) throws IOException {
        if (!writePermit.tryAcquire()) {
            throw new IOException("an earlier request is still being written");
        }
        try {
            return handler.get();
        } finally {
            writePermit.release();
        }
    }

    private void checkLeader(long leaderTerm) throws IOException {
        if (!guard.allowsLeader(leaderTerm)) {
            throw new IOException("the vote guard rejects a leader with term=" + leaderTerm);
        }
    }
}
