package io.trimfan.storeserver.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.trimfan.store.backend.WriteFence;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.state.ShardReader;
import io.trimfan.storeserver.state.ShardReplica.ReadIndex;
import io.trimfan.storeserver.state.ShardStateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's replica from its opening until it fails or the node stops: a Ratis server and its collaborators. Thread-safe. */
public final class RaftReplica implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);
    private static final Duration MAX_READABLE_AGE = Duration.ofSeconds(30);
    private static final Duration MAX_WRITABLE_AGE = Duration.ofSeconds(3);

    /** An override first gives the voters that are up the time to respond. */
    private static final Duration OVERRIDE_DELAY = Duration.ofSeconds(2);

    /** Releases that lack this version acknowledge a write that only the leader knows to be committed. */
    private static final int MIN_RULE_VERSION_OF_PUBLISHED_COMMITS = 2;

    static {
        // ExitUtils replaces the process's handler when it is loaded, with one that would then only log.
        Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
        ExitUtils.disableSystemExit();
        Thread.setDefaultUncaughtExceptionHandler(handler);
    }

    private final StoreMember self;
    private final @Nullable String zone;
    private final NodeIdentity identity;
    private final PeerPoller monitor;
    private final VoteGuard guard;
    private final VoterListCheck voterListCheck = new VoterListCheck();
    private final ReadIndexTracker readIndexes;

    /** These need no leader, but cover only the acknowledged writes. Another replica may have exposed a later commit. */
    private final ReadIndexTracker acknowledgementReadIndexes = new ReadIndexTracker(() -> {});

    private final ShardPeers peers;
    private final ShardStateMachine stateMachine;
    private final RaftSender sender;
    private final RaftServer.Division division;
    private final RaftReceiver receiver;
    private final Proposals proposals;
    private final ForwardedEntries forwardedEntries;
    private final WriteForwarder forwarder;
    private final Membership membership;
    private final SnapshotScheduler snapshots;
    private final CleanRestart cleanRestart;
    private final LeaderHandover handover;
    private final EntryRelay relay;
    private final Executor evictionExecutor = Tasks.createSingleFlight("evict log segments");
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile @Nullable Long overrideNanos;

    /** Loads the snapshot and the log, and throws if they are damaged. */
    public RaftReplica(
            StoreNodeOptions options,
            NodeIdentity identity,
            boolean isCreationPending,
            Path raftDirectory,
            Path rowsDirectory,
            PeerClient client,
            PeerPoller monitor,
            ReplicaEvents events)
            throws IOException {
        this.identity = identity;
        this.monitor = monitor;
        self = options.self();
        zone = options.zone();
        guard = new VoteGuard(self.id(), options.voteGuard(), isCreationPending);
        readIndexes = new ReadIndexTracker(events::reportProgress);
        peers = new ShardPeers(identity, monitor.getAddresses(), client);
        MemberListFile memberListFile =
                new MemberListFile(raftDirectory.resolve(identity.storeId().toString()));
        memberListFile.repairOriginal();
        AppliedIndexFile appliedIndexFile =
                options.initialVoters().size() == 1 ? new AppliedIndexFile(raftDirectory) : null;
        StateMachineListener listener = new StateMachineListener(
                readIndexes, acknowledgementReadIndexes, appliedIndexFile, memberListFile, events, client, failure);
        stateMachine = new ShardStateMachine(rowsDirectory, options.rows(), listener);
        sender = new RaftSender(peers, guard, new ReplicaVerifier(stateMachine, listener::onFailure));
        division =
                RatisServers.startServer(options, identity, raftDirectory, stateMachine, sender, listener::onFailure);
        RatisClient ratis =
                new RatisClient(division.getRaftServer(), division.getMemberId().getGroupId());
        receiver = new RaftReceiver(division, guard, listener::onFailure);
        membership = new Membership(division, ratis, sender, peers);
        proposals = new Proposals(division.getInfo(), ratis, sender, stateMachine, membership, monitor);
        forwardedEntries = new ForwardedEntries(self.id(), peers, proposals);
        forwarder = new WriteForwarder(division.getInfo(), forwardedEntries, proposals);
        snapshots = new SnapshotScheduler(division, stateMachine, sender, options.snapshotBytes());
        cleanRestart = new CleanRestart(self.id(), division, guard, peers);
        handover = new LeaderHandover(division, ratis, sender);
        relay = new EntryRelay(division, membership::listVoterSets, peers, monitor);
    }

    private record StateMachineListener(
            ReadIndexTracker readIndexes,
            ReadIndexTracker acknowledgementReadIndexes,
            @Nullable AppliedIndexFile appliedIndexFile,
            MemberListFile memberListFile,
            ReplicaEvents events,
            PeerClient client,
            AtomicReference<@Nullable Throwable> failure)
            implements ShardStateMachine.Listener {
        @Override
        public void onApplied(long index) {
            try {
                if (appliedIndexFile != null) {
                    appliedIndexFile.recordIndex(index);
                }
            } catch (IOException e) {
                onFailure(e);
            }
            acknowledgementReadIndexes.recordAppliedIndex(index);
            readIndexes.recordAppliedIndex(index);
        }

        @Override
        public void onChanges(long changeCount) {
            events.changesApplied().increment((double) changeCount);
        }

        @Override
        public void onSnapshotInstalled() {
            LOG.info("Installed the leader's snapshot at index {}", readIndexes.getAppliedIndex());
            events.snapshotsInstalled().increment();
        }

        @Override
        public void onLeaderChanged(RaftPeerId leaderId) {
            LOG.info("Node {} is the leader", leaderId);
            client.abortCalls(WriteForwarder.METHODS);
        }

        @Override
        public void onMembersStored(LogEntryProto entry) {
            try {
                memberListFile.saveCopy(entry);
            } catch (IOException e) {
                onFailure(e);
            }
        }

        @Override
        public void onFailure(Throwable cause) {
            failure.compareAndSet(null, cause);
        }
    }

    /** Takes the responses so far to a poll that started after this replica was opened.  */
    public void onRoundProgress(PollRound round, Map<Integer, NodeStatus> statuses) {
        Long since = overrideNanos;
        boolean isOverridden = since != null && round.startNanos() - since > OVERRIDE_DELAY.toNanos();
        guard.recordRound(round, isOverridden, isOverridden ? monitor.collectExpectedLogIds() : Set.of());
        PollRound.Leader leader = round.findConfirmedLeader();
        NodeStatus ownStatus = statuses.get(self.id());
        // This node's state was read first, so the leader has every entry that it had applied, unless the voters lost
        // some.
        // A voter keeps its replica, which may then be the only copy.
        if (leader != null
                && ownStatus != null
                && ownStatus.selectVoters().stream().noneMatch(voter -> voter.id() == self.id())
                && ownStatus.appliedIndex() > leader.state().lastEntry().index()) {
            failure.compareAndSet(
                    null,
                    new DivergedReplicaException(
                            ownStatus.appliedIndex(), leader.state().lastEntry().index()));
        }
        if (failure.get() instanceof DivergedReplicaException) {
            return;
        }
        Long acknowledgedIndex = round.findAcknowledgedIndex();
        if (acknowledgedIndex != null) {
            acknowledgementReadIndexes.recordCommitIndex(acknowledgedIndex, round.startNanos());
        }
        if (leader == null) {
            return;
        }
        readIndexes.recordCommitIndex(leader.commitIndex(), round.startNanos());
        if (leader.nodeId() == self.id()) {
            sender.confirmFollowers(
                    Maps.filterValues(statuses, status -> Objects.equals(status.leaderId(), self.id()))::containsKey);
        }
        LogState ownState = round.states().get(self.id());
        if (ownState != null && voterListCheck.detectMismatch(ownState, leader.state())) {
            failure.compareAndSet(
                    null,
                    new IllegalStateException("this replica has the voters %s, but the leader has %s"
                            .formatted(ownState.voterSets(), leader.state().voterSets())));
        }
        NodeStatus leaderStatus = requireNonNull(statuses.get(leader.nodeId()));
        // The others take the address of an initial voter that is a voter from their own --members.
        if (leaderStatus.members().stream()
                .noneMatch(member -> member.id() == self.id()
                        && member.shard() == self.shard()
                        && ((member.voter() && self.voter()) || MemberAddresses.haveSameAddress(member, self)))) {
            leaderStatus.selectVoters().forEach(peers::addMember);
            membership.requestJoin(self, leader.nodeId());
        }
    }

    /** Does the periodic work, and throws if the replica must be reopened. One thread calls it every 200 ms. */
    public void maintainReplica(boolean isLowOnSpace) throws IOException {
        if (failure.get() != null) {
            throw new IOException("Ratis has stopped", failure.get());
        }
        checkState(division.getInfo().isAlive(), "Ratis has stopped");
        if (receiver.isFollower()
                && readIndexes.findReadIndex() != null
                && membership.listMembers().contains(self.withVoter(false))) {
            // Ratis takes the role of a listener only at its start.
            throw new IOException("this node has become a listener");
        }
        sender.sendHeartbeats();
        sender.checkJoiningMembers();
        sender.removeFormerMembers();
        RatisInternals.clearFailedTransfer(division);
        handover.checkFitness(readIndexes.getAppliedIndex(), monitor.listOtherVoterStates());
        membership.removeUnresponsiveListeners();
        relay.relayEntriesIfNeeded();
        snapshots.compactLog(isLowOnSpace);
        evictionExecutor.execute(() -> RatisInternals.evictSegments(division.getRaftLog()));
    }

    /** Returns null between the deletion of the log for a received snapshot and the loading of that snapshot. */
    public @Nullable LogState findLogState() {
        DivisionInfo info = division.getInfo();
        // Read first: a term that is too low can only keep a leader from being confirmed.
        long term = info.getCurrentTerm();
        Long commitIndex = info.isLeaderReady() ? division.getRaftLog().getLastCommittedIndex() : null;
        TermIndex lastLogEntry = division.getRaftLog().getLastEntryTermIndex();
        if (lastLogEntry == null && stateMachine.getLifeCycleState() != LifeCycle.State.RUNNING) {
            return null;
        }
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        LogPosition lastEntry = Comparators.max(
                LogPosition.of(lastLogEntry), LogPosition.of(snapshot == null ? null : snapshot.getTermIndex()));
        // A restart forgets the commit index, until a leader's read index restores it.
        boolean isCommitIndexKnown = readIndexes.findReadIndex() != null
                && stateMachine.getRuleVersion() >= MIN_RULE_VERSION_OF_PUBLISHED_COMMITS;
        RaftConfiguration configuration = division.getRaftConf();
        long knownCommitIndex = division.getRaftLog().getLastCommittedIndex();
        List<Set<Integer>> voterSets = membership.listVoterSets();
        boolean areVotersCommitted =
                configuration.getLogEntryIndex() <= knownCommitIndex && configuration.equals(division.getRaftConf());
        return new LogState(
                term,
                lastEntry,
                guard.allowsLeader(term),
                commitIndex,
                isCommitIndexKnown && areVotersCommitted ? knownCommitIndex : null,
                voterSets);
    }

    /** Returns the applied index, with the latest time at which it covered every acknowledged write. */
    public @Nullable ReadIndex findAcknowledgementReadIndex() {
        ReadIndex readIndex = readIndexes.findReadIndex();
        ReadIndex leaderless = acknowledgementReadIndexes.findReadIndex();
        return readIndex == null || leaderless == null || leaderless.nanos() - readIndex.nanos() <= 0
                ? readIndex
                : new ReadIndex(readIndex.index(), leaderless.nanos());
    }

    public NodeStatus getStatus(List<StoreMember> membersOfOtherShards, @Nullable String spaceShortage) {
        DivisionInfo info = division.getInfo();
        Long readIndexAgeMs = findAgeMs(findAcknowledgementReadIndex());
        Long leaderReadIndexAgeMs = findAgeMs(readIndexes.findReadIndex());
        boolean isImporting = stateMachine.isImporting();
        String moveDetail = stateMachine.getMoveMark().findUnreadableReason();
        boolean readable = !isImporting
                && moveDetail == null
                && readIndexAgeMs != null
                && readIndexAgeMs < MAX_READABLE_AGE.toMillis();
        boolean writable = leaderReadIndexAgeMs != null
                && Math.max(
                                leaderReadIndexAgeMs,
                                readIndexes.getTimeSinceApply().toMillis())
                        < MAX_WRITABLE_AGE.toMillis();
        List<StoreMember> members = membership.listMembers();
        boolean voting =
                guard.isOpen() && members.stream().anyMatch(member -> member.id() == self.id() && member.voter());
        RaftPeerId leader = info.getLeaderId();
        String detail = "";
        if (!guard.isOpen()) {
            Set<Integer> missingIds = guard.getMissingVoterIds();
            detail =
                    "the vote guard is waiting for " + (missingIds.isEmpty() ? "a voter's log" : "nodes " + missingIds);
        } else if (!writable) {
            detail = leader == null ? "no leader is known" : "not up to date with a leader that a majority confirms";
        } else if (spaceShortage != null) {
            detail = spaceShortage;
        } else if (moveDetail != null) {
            detail = moveDetail;
        } else if (isImporting) {
            detail = NodeStatus.UNFINISHED_IMPORT_DETAIL;
        } else if (stateMachine.isFenced()) {
            detail = WriteFence.MESSAGE;
        }
        return new NodeStatus(
                identity.storeId(),
                self.id(),
                self.shard(),
                identity.shardCount(),
                RaftRole.valueOf(info.getCurrentRole().name()),
                readable,
                writable && spaceShortage == null,
                voting,
                leader == null ? null : ShardPeers.toNodeId(leader),
                info.getCurrentTerm(),
                readIndexes.getAppliedIndex(),
                readIndexAgeMs,
                detail,
                Stream.concat(members.stream(), membersOfOtherShards.stream()).toList(),
                zone,
                stateMachine.getRuleVersion());
    }

    private static @Nullable Long findAgeMs(@Nullable ReadIndex readIndex) {
        return readIndex == null ? null : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readIndex.nanos());
    }

    public boolean isGuardWaiting() {
        return !guard.isOpen();
    }

    /** Makes the guard take its floors from the voters that respond now. */
    public void overrideGuard() {
        overrideNanos = System.nanoTime();
        guard.forgetStates();
    }

    public ShardReader openReader() {
        return stateMachine.openReader();
    }

    /** See {@link ShardStateMachine#readRowProperty}. */
    public double readRowProperty(String name) {
        return stateMachine.readRowProperty(name);
    }

    public ReadIndexTracker getReadIndexes() {
        return readIndexes;
    }

    public RaftReceiver getReceiver() {
        return receiver;
    }

    public Proposals getProposals() {
        return proposals;
    }

    public ForwardedEntries getForwardedEntries() {
        return forwardedEntries;
    }

    public WriteForwarder getForwarder() {
        return forwarder;
    }

    public Membership getMembership() {
        return membership;
    }

    public CleanRestart getCleanRestart() {
        return cleanRestart;
    }

    /** Hands the leadership over, and leaves this node's final position with another voter. Only {@link #close} may follow. */
    public void prepareStop() {
        handover.transferLeadership("it is stopping");
        if (failure.get() == null && division.getInfo().isAlive()) {
            cleanRestart.depositStopRecord(receiver, this::findLogState);
        }
    }

    @Override
    public void close() {
        forwarder.close();
        RatisServers.stopServer(division.getRaftServer(), stateMachine);
        snapshots.close();
    }
}
