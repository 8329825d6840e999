package io.trimfan.storeserver.raft;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.storeserver.peer.PeerMethod;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sends Ratis's requests over the peer port. Ratis's own transports have no hook on the sending side, which the token,
 * the store ID and the guard on this node's own candidacy all need.
 */
final class RaftSender implements RaftServerRpc, ServerFactory {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** The last chunk's response follows the fsync and verification of the whole snapshot, whose estimated time is added. */
    private static final Duration LAST_CHUNK_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration SNAPSHOT_RETRY_INTERVAL = Duration.ofMillis(500);

    private final ShardPeers peers;
    private final VoteGuard guard;
    private final ReplicaVerifier verifier;
    private final Map<Integer, LogAppender> appendersByNodeId = new ConcurrentHashMap<>();
    private final FollowerCommits followerCommits = new FollowerCommits();

    /** The snapshot that each member is receiving, from its first chunk until the next append. */
    private final Map<Integer, Long> snapshotIndexesByNodeId = new ConcurrentHashMap<>();

    /** The members that have yet to respond to the last chunk of a snapshot. */
    private final Set<Integer> installingNodeIds = ConcurrentHashMap.newKeySet();

    private volatile @Nullable RaftServer raftServer;

    RaftSender(ShardPeers peers, VoteGuard guard, ReplicaVerifier verifier) {
        this.verifier = verifier;
        this.peers = peers;
        this.guard = guard;
    }

    /** Throws unless {@code guard} allows this node to vote for the candidate, which may be this node. */
    static void checkVote(VoteGuard guard, RequestVoteRequestProto request) throws IOException {
        LogPosition lastEntry = LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry()));
        if (!(request.getPreVote()
                ? guard.allowsPreVote(lastEntry)
                : guard.allowsVote(request.getCandidateTerm(), lastEntry))) {
            throw new IOException("the vote guard rejects a candidate with term=%d and %s"
                    .formatted(request.getCandidateTerm(), lastEntry));
        }
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        checkVote(guard, request);
        RatisInternals.removePromotedListeners(requireNonNull(raftServer)
                .getDivision(ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId()))
                .getRaftConf());
        return RequestVoteReplyProto.parseFrom(
                sendRequest(request.getServerRequest(), PeerMethod.REQUEST_VOTE, request.toByteArray(), TIMEOUT));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        LogAppender appender = requireNonNull(appendersByNodeId.get(getRecipientId(request.getServerRequest())));
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(
                sendRequest(request.getServerRequest(), PeerMethod.APPEND_ENTRIES, request.toByteArray(), TIMEOUT));
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            throw reportLaterTerm(appender, reply.getTerm());
        }
        snapshotIndexesByNodeId.remove(getRecipientId(request.getServerRequest()));
        followerCommits.recordCommitIndex(getRecipientId(request.getServerRequest()), reply.getFollowerCommit());
        FollowerInfo follower = appender.getFollower();
        RaftLog log = appender.getRaftLog();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // The follower's disk has lost entries. Ratis never goes back before the match index, which this resets.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        } else if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                && reply.getNextIndex() == log.getNextIndex()
                && request.getLeaderCommit() < log.getLastCommittedIndex()) {
            appender.triggerHeartbeat();
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        LogAppender appender = requireNonNull(appendersByNodeId.get(getRecipientId(request.getServerRequest())));
        long snapshotIndex = request.getSnapshotChunk().getTermIndex().getIndex();
        try {
            InstallSnapshotReplyProto reply = InstallSnapshotReplyProto.parseFrom(sendChunk(request));
            if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
                throw reportLaterTerm(appender, reply.getTerm());
            }
            snapshotIndexesByNodeId.put(getRecipientId(request.getServerRequest()), snapshotIndex);
            if (reply.getResult() != InstallSnapshotResult.ALREADY_INSTALLED) {
                return reply;
            }
            // Ratis would send all of the remaining chunks, unless the reply is a failure.
            appender.getFollower().setSnapshotIndex(snapshotIndex);
            return reply.toBuilder()
                    .setServerReply(reply.getServerReply().toBuilder().setSuccess(false))
                    .build();
        } catch (IOException e) {
            // Ratis starts again without a delay.
            LockSupport.parkNanos(SNAPSHOT_RETRY_INTERVAL.toNanos());
            throw e;
        }
    }

    private byte[] sendChunk(InstallSnapshotRequestProto request) throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        if (!request.getSnapshotChunk().getDone()) {
            return sendRequest(header, PeerMethod.INSTALL_SNAPSHOT, request.toByteArray(), TIMEOUT);
        }
        Duration timeout = LAST_CHUNK_TIMEOUT.plus(
                LogRetention.estimateSnapshotTime(request.getSnapshotChunk().getTotalSize()));
        installingNodeIds.add(getRecipientId(header));
        try {
            return sendRequest(header, PeerMethod.INSTALL_SNAPSHOT, request.toByteArray(), timeout);
        } finally {
            installingNodeIds.remove(getRecipientId(header));
        }
    }

    /**
     * Makes this leader step down, and returns the exception that keeps the reply from Ratis. Its appender would take the
     * server's lock to handle the reply, while the step-down holds that lock and waits 5 s for the appenders to end.
     */
    private static IOException reportLaterTerm(LogAppender appender, long term) {
        if (appender.isRunning()) {
            var _ = appender.getLeaderState().onFollowerTerm(appender.getFollower(), term);
        }
        return new IOException("node %s follows another leader, in term=%d".formatted(appender.getFollowerId(), term));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                sendRequest(request.getServerRequest(), PeerMethod.START_ELECTION, request.toByteArray(), TIMEOUT));
    }

    private byte[] sendRequest(RaftRpcRequestProto header, PeerMethod method, byte[] body, Duration timeout)
            throws IOException {
        try {
            return peers.callNode(getRecipientId(header), method, body, timeout);
        } catch (TrimfanException e) {
            if (e.getCode() == Code.DATA_LOSS) {
                verifier.verifySnapshot();
            }
            throw Thread.currentThread().isInterrupted()
                    ? new InterruptedIOException(e.getMessage())
                    : new IOException(e.getMessage());
        }
    }

    private static int getRecipientId(RaftRpcRequestProto header) {
        return ShardPeers.toNodeId(RaftPeerId.valueOf(header.getReplyId()));
    }

    /** Returns what this node knows of each other member, if it is the leader. */
    List<FollowerInfo> getFollowers() {
        return appendersByNodeId.values().stream()
                .filter(LogAppender::isRunning)
                .map(LogAppender::getFollower)
                .toList();
    }

    FollowerCommits getFollowerCommits() {
        return followerCommits;
    }

    /** Sends the commit index to the members that have every entry. The others get it with their next entries. */
    void sendHeartbeats() {
        for (LogAppender appender : appendersByNodeId.values()) {
            if (appender.isRunning()) {
                if (appender.hasAppendEntries()) {
                    appender.notifyLogAppender();
                } else {
                    appender.triggerHeartbeat();
                }
            }
        }
    }

    /**
     * Tells Ratis that the given members still follow this leader. It hears from a follower only after its fsync, and
     * would step down whenever two disks are slow at once.
     */
    void confirmFollowers(IntPredicate isFollowing) {
        getFollowers().stream()
                .filter(follower -> isFollowing.test(ShardPeers.toNodeId(follower.getId())))
                .forEach(FollowerInfo::updateLastRpcResponseTime);
    }

    /**
     * Makes Ratis check the progress of the members that are joining. It does so only when one of them responds or the
     * log is idle, which it never is, so one that has failed would block every later change of the members.
     *
     * <p>Ratis also counts a listener that has joined, and a member whose appender it has restarted, as still joining. When
     * a join fails, it stops sending to all of those.
     */
    void checkJoiningMembers() {
        for (LogAppender appender : appendersByNodeId.values()) {
            if (appender.isRunning() && appender.getLeaderState().isFollowerBootstrapping(appender.getFollower())) {
                if (isMember(appender)) {
                    RatisInternals.markCaughtUp(appender.getFollower());
                } else if (installingNodeIds.contains(ShardPeers.toNodeId(appender.getFollowerId()))) {
                    // The installation of a large snapshot outlasts Ratis's timeout for joining members.
                    appender.getFollower().updateLastRpcResponseTime();
                }
                appender.getLeaderState().onFollowerSuccessAppendEntries(appender.getFollower());
            }
        }
    }

    /**
     * Stops sending to former members, which could not join again otherwise. A leader that is elected while a listener
     * is being removed does not.
     */
    void removeFormerMembers() {
        for (LogAppender appender : appendersByNodeId.values()) {
            if (appender.isRunning()
                    && !appender.getLeaderState().isFollowerBootstrapping(appender.getFollower())
                    && !isMember(appender)) {
                // Ratis starts no new appender for a node that is not a member.
                appender.getLeaderState().restart(appender);
            }
        }
    }

    private static boolean isMember(LogAppender appender) {
        return appender.getServer()
                        .getRaftConf()
                        .getPeer(appender.getFollowerId(), RaftPeerRole.FOLLOWER, RaftPeerRole.LISTENER)
                != null;
    }

    /** Returns how far each other member is, including those that are joining, if this node is the leader. */
    List<LogRetention.Member> describeMembers() {
        return getFollowers().stream()
                .map(follower -> new LogRetention.Member(
                        follower.getNextIndex(),
                        snapshotIndexesByNodeId.get(ShardPeers.toNodeId(follower.getId())),
                        Duration.ofMillis(follower.getLastRpcResponseTime().elapsedTimeMs())))
                .toList();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        RaftConfiguration configuration = server.getRaftConf();
        // A leader creates its first appender before its first entry.
        if (!configuration.getCurrentPeers().containsAll(configuration.getPreviousPeers())
                && appendersByNodeId.values().stream()
                        .noneMatch(other -> other.getLeaderState().equals(state))) {
            RatisInternals.startInJointConfiguration(state, server.getRaftLog(), configuration.getPreviousPeers());
        }
        LogAppender appender = ServerFactory.super.newLogAppender(server, state, follower);
        snapshotIndexesByNodeId.remove(ShardPeers.toNodeId(follower.getId()));
        LogAppender previous = appendersByNodeId.put(ShardPeers.toNodeId(follower.getId()), appender);
        if (previous != null && previous.getLeaderState().equals(state)) {
            // Ratis replaces an appender that cannot read the log, and reports that in no other way.
            verifier.verifyLog(server.getRaftLog(), previous.getFollower().getNextIndex());
        }
        return appender;
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> newPeers) {
        newPeers.forEach(peer -> peers.addMember(peers.parsePeer(peer)));
    }

    /** The calls of this class throw only checked exceptions, so any other comes from reading the snapshot. */
    @Override
    public void handleException(RaftPeerId peerId, Exception cause, boolean reconnect) {
        if (cause instanceof RuntimeException) {
            verifier.verifySnapshot();
        }
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        raftServer = server;
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new PeerRpcType();
    }

    // The node owns the peer port and its connections, so the remaining methods have nothing to do.

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    @Override
    public void start() {}

    @Override
    public void close() {}
}
