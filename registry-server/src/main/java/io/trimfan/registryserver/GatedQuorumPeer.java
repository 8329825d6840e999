package io.trimfan.registryserver;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.registry.admin.CreationRequest;
import io.trimfan.registryserver.VotingGate.Decision;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper peer whose every election passes the {@link VotingGate} until it has synchronized with a leader. One check
 * at start-up would not do: the leader can fail between the check and the synchronization.
 */
final class GatedQuorumPeer extends QuorumPeer {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatedQuorumPeer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(4);
    private static final long BACKOFF_STEP_MILLIS = 20;
    private static final long MAX_BACKOFF_MILLIS = 3000;

    /** ZooKeeper's election ignores the vote of a peer with this zxid, but lets it find an established leader. */
    private static final long NON_VOTING_ZXID = -1;

    private final RegistryOptions options;
    private final StatusExchange statusExchange;
    private final QuorumOverride override;
    private final CompletableFuture<GatedQuorumPeer> started = new CompletableFuture<>();
    private final AtomicLong electionCount = new AtomicLong();
    private volatile long electionZxid; // Other threads must not read the database, which synchronization replaces.
    private volatile MemberLogStatus clusterStatus;
    private volatile long creationMillis;
    private volatile boolean isVerified;
    private volatile boolean mayVote;
    private volatile long backoffMillis;
    private String loggedWaitReason = "";
    private List<Integer> loggedConflictingIds = List.of();

    GatedQuorumPeer(RegistryOptions options, StatusExchange statusExchange, QuorumOverride override)
            throws SaslException {
        this.options = options;
        this.statusExchange = statusExchange;
        this.override = override;
        clusterStatus = MemberLogStatus.createEmpty(options.id());
    }

    /** Completes once the database is loaded and the client port is open. */
    CompletableFuture<GatedQuorumPeer> getStartFuture() {
        return started;
    }

    boolean isServing() {
        return getPeerState() != ServerState.LOOKING && getZabState() == ZabState.BROADCAST;
    }

    long getElectionCount() {
        return electionCount.get();
    }

    MemberStatus getMemberStatus() {
        try {
            return new MemberStatus(
                    options.id(), getCurrentEpoch(), electionZxid, isVerified, isServing(), override.isPresent());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    MemberLogStatus getClusterStatus() {
        return clusterStatus;
    }

    LogOrigin getOrigin() {
        return new LogOrigin(options.id(), creationMillis, new CreationRequest(options.dataDirectory()).isPresent());
    }

    /** The arguments describe what a quorum serves. */
    void recordCommittedCluster(MemberLogStatus status, long servedCreationMillis) throws IOException {
        creationMillis = servedCreationMillis;
        new CommittedClusterFile(options.dataDirectory()).writeRecord(status.cluster());
        clusterStatus = status.withCommitted(true);
    }

    @Override
    public void setTxnFactory(FileTxnSnapLog defaultLog) {
        try {
            defaultLog.close();
            super.setTxnFactory(new SyncedSnapshotLog(options.dataDirectory()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void setZKDatabase(ZKDatabase defaultDatabase) {
        super.setZKDatabase(new QuotaFreeDatabase(getTxnFactory()));
    }

    @Override
    protected Leader makeLeader(FileTxnSnapLog log) throws IOException, X509Exception {
        return options.credentials().isEnabled()
                ? new Leader(this, new WriteGuardedLeaderServer(log, this, getZkDb()))
                : super.makeLeader(log);
    }

    @Override
    public long getLastLoggedZxid() {
        return isVerified || mayVote || getPeerState() != ServerState.LOOKING
                ? super.getLastLoggedZxid()
                : NON_VOTING_ZXID;
    }

    @Override
    public void setZabState(ZabState state) {
        if (state == ZabState.BROADCAST) {
            isVerified = true;
            backoffMillis = 0;
            LOGGER.info("Member {} is {}", options.id(), getServerState());
        }
        super.setZabState(state);
    }

    @Override
    protected Election makeLEStrategy() {
        readLogPosition();
        started.complete(this);
        delayRepeatedElection();
        electionCount.incrementAndGet();
        Election election = super.makeLEStrategy();
        return isVerified
                ? election
                : new Election() {
                    @Override
                    public Vote lookForLeader() throws InterruptedException {
                        return runGatedElections(election);
                    }

                    @Override
                    public void shutdown() {
                        election.shutdown();
                    }
                };
    }

    private void readLogPosition() {
        electionZxid = super.getLastLoggedZxid();
        creationMillis = LogOrigin.readCreationMillis(getZkDb().getDataTree());
        MemberLogStatus logged =
                MemberLogStatus.readStatus(options.id(), getZkDb().getDataTree());
        try {
            clusterStatus = logged.withCommitted(
                    new CommittedClusterFile(options.dataDirectory()).containsRecord(logged.cluster()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * A superseded log may be from a lost disk. It could win an election, or share zxids with other changes, so the member
     * continues as an empty one.
     */
    private void archiveLog() {
        Path archiveDirectory =
                options.dataDirectory().resolve("superseded-" + Instant.now().toEpochMilli());
        LOGGER.warn(
                "Moving the log of {} to {}, because a quorum has another epoch, or its cluster is unused",
                clusterStatus.cluster(),
                archiveDirectory);
        try {
            Path logDirectory = getTxnFactory().getSnapDir().toPath();
            getTxnFactory().close();
            Files.move(logDirectory, archiveDirectory);
            super.setTxnFactory(new SyncedSnapshotLog(options.dataDirectory()));
            super.setZKDatabase(new QuotaFreeDatabase(getTxnFactory()));
            initConfigInZKDatabase();
            getZkDb().loadDataBase();
            setCurrentEpoch(0);
            setAcceptedEpoch(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        readLogPosition();
    }

    /**
     * ZooKeeper starts the next election at once when a synchronization fails. With a full disk every one fails, and the
     * leader would send its data to this member hundreds of times per second.
     */
    private void delayRepeatedElection() {
        long delayMillis = backoffMillis;
        backoffMillis = Math.min(2 * delayMillis + BACKOFF_STEP_MILLIS, MAX_BACKOFF_MILLIS);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMillis));
    }

    private Vote runGatedElections(Election election) throws InterruptedException {
        while (true) {
            Decision decision = evaluateGate();
            if (decision != Decision.WAIT) {
                mayVote = decision != Decision.FOLLOW;
                Vote vote = runElection(election);
                if (vote != null) {
                    recordDecision(decision);
                    return vote;
                }
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private Decision evaluateGate() {
        MemberStatus self = getMemberStatus();
        List<MemberStatus> reachable = new ArrayList<>();
        List<MemberLogStatus> clusters = new ArrayList<>();
        List<LogOrigin> origins = new ArrayList<>();
        List<Integer> unreachableIds = new ArrayList<>();
        List<MemberLogStatus> servingClusters = new ArrayList<>();
        for (int memberId = 1; memberId <= options.members().size(); memberId++) {
            MemberStatus status = memberId == self.id() ? self : statusExchange.fetchStatus(memberId);
            MemberLogStatus cluster = memberId == self.id() || status == null
                    ? clusterStatus
                    : statusExchange.fetchClusterStatus(memberId);
            LogOrigin origin =
                    memberId == self.id() || status == null ? getOrigin() : statusExchange.fetchOrigin(memberId);
            if (status == null || cluster == null || origin == null) {
                unreachableIds.add(memberId);
            } else {
                reachable.add(status);
                clusters.add(cluster);
                origins.add(origin);
                if (status.serving()) {
                    servingClusters.add(cluster);
                }
            }
        }
        if (clusterStatus.isReplacedBy(servingClusters, options.members().size())
                || clusterStatus.isSupersededBy(clusters, options.members().size())) {
            archiveLog();
            return Decision.WAIT;
        }
        if (servingClusters.stream().anyMatch(clusterStatus::mayDivergeFrom)
                || isBlockedByOtherCluster(reachable, clusters, origins)) {
            return Decision.WAIT;
        }
        boolean mayCreate = origins.stream().anyMatch(LogOrigin::creationRequested)
                && clusters.stream().noneMatch(MemberLogStatus::hasCluster);
        Decision decision =
                VotingGate.makeDecision(self, reachable, options.members().size(), mayCreate);
        if (decision == Decision.WAIT && !mayCreate) {
            logWaitReason(reachable, unreachableIds);
        }
        return decision;
    }

    private void logWaitReason(List<MemberStatus> reachable, List<Integer> unreachableIds) {
        List<Integer> emptyIds = reachable.stream()
                .filter(member -> !member.hasLog())
                .map(MemberStatus::id)
                .toList();
        String reason = "";
        if (!unreachableIds.isEmpty()) {
            reason =
                    "waiting for members %s, which may have later changes. If they are lost, see 'trimfan admin force-quorum --help'"
                            .formatted(unreachableIds);
        } else if (emptyIds.size() == reachable.size()) {
            reason =
                    "every data directory is empty. Mount the members' volumes, or for a new registry run 'trimfan admin create-registry'";
        } else if (reachable.size() - emptyIds.size() <= reachable.size() / 2) {
            reason =
                    "members %s have empty data directories. Mount their volumes, or if those are lost, see 'trimfan admin force-quorum --help'"
                            .formatted(emptyIds);
        }
        if (!reason.isEmpty() && !reason.equals(loggedWaitReason)) {
            loggedWaitReason = reason;
            LOGGER.info("No leader: {}", reason);
        }
    }

    /** A member of another cluster, or with an unrelated log, may lead or win the election, unless this member's log has a leader. */
    private boolean isBlockedByOtherCluster(
            List<MemberStatus> reachable, List<MemberLogStatus> clusters, List<LogOrigin> origins) {
        LogOrigin ownOrigin = getOrigin();
        List<Integer> conflictingIds = Stream.concat(
                        clusters.stream().filter(clusterStatus::conflictsWith).map(MemberLogStatus::id),
                        origins.stream()
                                .filter(other -> clusterStatus.hasContent() && ownOrigin.isUnrelatedTo(other))
                                .map(LogOrigin::id))
                .distinct()
                .toList();
        List<Integer> servingIds = reachable.stream()
                .filter(MemberStatus::serving)
                .map(MemberStatus::id)
                .toList();
        if (conflictingIds.isEmpty() || (!servingIds.isEmpty() && Collections.disjoint(servingIds, conflictingIds))) {
            return false;
        }
        if (!conflictingIds.equals(loggedConflictingIds)) {
            loggedConflictingIds = conflictingIds;
            LOGGER.warn(
                    "Not joining: this member has cluster {}, and members {} have another, or another restore of it. Restart the members that have"
                            + " the wrong one with their own volumes, or with empty data directories",
                    clusterStatus.cluster().clusterId(),
                    conflictingIds);
        }
        return true;
    }

    /** Returns null after {@link #ELECTION_TIMEOUT}, when the gate's decision may be out of date. */
    private static @Nullable Vote runElection(Election election) throws InterruptedException {
        FutureTask<Vote> result = new FutureTask<>(election::lookForLeader);
        Thread thread = Thread.ofPlatform().name("registry-election").start(result);
        try {
            thread.join(ELECTION_TIMEOUT);
        } finally {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
        }
        return result.state() == Future.State.SUCCESS ? result.resultNow() : null;
    }

    /** Runs before this member acknowledges the elected leader. */
    private void recordDecision(Decision decision) {
        if (decision == Decision.VOTE_AFTER_POSSIBLE_LOSS || decision == Decision.VOTE_BY_OVERRIDE) {
            try {
                new LossMarker(options.dataDirectory()).createFile();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        if (decision == Decision.VOTE_BY_OVERRIDE) {
            // An unreachable member or a missing disk may have led an epoch that no voter saw. Reusing its zxids would
            // corrupt that
            // member if it returned, so the next leader's epoch skips ahead to the time in minutes.
            try {
                setAcceptedEpoch(Math.max(
                        getAcceptedEpoch(), Instant.EPOCH.until(Instant.now()).toMinutes()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
