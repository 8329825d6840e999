package io.trimfan.storeserver.raft;

import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.RateLimiter;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.peer.PeerClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the other nodes. Their responses feed the vote guard, the read indexes and the list of members. Thread-safe. */
public final class PeerPoller {
    private static final Logger LOG = LoggerFactory.getLogger(PeerPoller.class);
    private static final Duration MAX_HEALTHY_AGE = Duration.ofSeconds(3);
    private static final Duration MAX_RECENT_AGE = Duration.ofSeconds(1);
    private static final double WARNINGS_PER_SECOND = 1.0 / 30;

    private final StoreNodeOptions options;
    private final PeerClient peers;
    private final ReplicaEvents events;
    private final ShardClock clock;
    private final MemberAddresses addresses;
    private final long creationNanos = System.nanoTime();

    private record Response(PeerState state, long arrivalNanos) {}

    private final Map<Integer, Response> responsesByNodeId = new ConcurrentHashMap<>();

    /** For each shard, the status with the highest applied index, whose list of that shard's members is the newest. */
    private final Map<Integer, NodeStatus> newestStatuses = new ConcurrentHashMap<>();

    private final Map<Integer, Long> healthyNanosByNodeId = new ConcurrentHashMap<>();
    private final Map<Integer, Boolean> lowOnSpaceByNodeId = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> ruleVersionsByNodeId = new ConcurrentHashMap<>();
    private final AtomicInteger roundCount = new AtomicInteger();
    private final RateLimiter warningLimiter = RateLimiter.create(WARNINGS_PER_SECOND);
    private volatile long leaderConfirmedNanos = System.nanoTime();
    private volatile List<UUID> initialDiskIds = List.of();

    public PeerPoller(StoreNodeOptions options, PeerClient peers, ReplicaEvents events, ShardClock clock) {
        this.options = options;
        this.peers = peers;
        this.events = events;
        this.clock = clock;
        addresses = new MemberAddresses(options);
    }

    /**
     * Polls this shard's voters, one voter of another shard, and the listeners that are not known to have the latest rule
     * version. Passes each response to {@code replica}, if one is open.
     */
    public void startRound(NodeIdentity identity, Supplier<PeerState> ownState, @Nullable RaftReplica replica) {
        byte[] pollBody = replica == null
                ? CleanRestart.POLL_BODY_WITHOUT_REPLICA
                : replica.getCleanRestart().getPollBody();
        long startNanos = System.nanoTime();
        Map<Integer, LogState> states = new ConcurrentHashMap<>();
        Map<Integer, NodeStatus> statuses = new ConcurrentHashMap<>();
        Consumer<PeerState> recorder = state -> {
            NodeStatus status = state.status();
            recordStatus(status, startNanos);
            ruleVersionsByNodeId.put(status.nodeId(), requireNonNullElse(state.ruleVersion(), 1));
            if (state.clockMillis() != null) {
                clock.recordSample(status.nodeId(), state.clockMillis(), startNanos, System.nanoTime());
            }
            lowOnSpaceByNodeId.put(status.nodeId(), state.lowOnSpace());
            if (status.shard() == identity.shard() && state.log() != null) {
                statuses.put(status.nodeId(), status);
                states.put(status.nodeId(), state.log());
                PollRound round = new PollRound(startNanos, new HashMap<>(states));
                if (round.findConfirmedLeader() != null) {
                    leaderConfirmedNanos = startNanos;
                }
                if (replica != null) {
                    replica.getCleanRestart().recordResponse(state);
                    replica.onRoundProgress(round, statuses);
                }
            }
        };
        clock.setVoterIds(listMembers(identity.shard())
                .filter(StoreMember::voter)
                .map(StoreMember::id)
                .toList());
        recorder.accept(ownState.get());
        List<StoreMember> targets = new ArrayList<>(listTargets(identity.shard()));
        listMembers(identity.shard())
                .filter(member -> !member.voter() && getRuleVersion(member) < ChangeRule.VERSION)
                .forEach(targets::add);
        // Only the leader hears from a voter that has moved to an address outside --members.
        listRecentStates()
                .flatMap(state -> state.status().selectVoters().stream())
                .filter(voter -> voter.shard() == identity.shard()
                        && voter.id() > options.initialVoters().size())
                .filter(voter -> voter.id() != identity.nodeId() && !targets.contains(voter))
                .forEachOrdered(targets::add);
        int otherShard = Math.floorMod(roundCount.incrementAndGet(), identity.shardCount());
        if (otherShard != identity.shard()) {
            List<StoreMember> voters = listTargets(otherShard);
            targets.add(voters.get(ThreadLocalRandom.current().nextInt(voters.size())));
        }
        for (StoreMember target : targets) {
            Tasks.EXECUTOR.execute(() -> fetchState(target, pollBody).ifPresent(state -> {
                UUID storeId = state.status().storeId();
                if (identity.storeId().equals(storeId)) {
                    recordAddress(target, state.status());
                }
                if (identity.storeId().equals(storeId) && state.status().nodeId() != identity.nodeId()) {
                    responsesByNodeId.put(state.status().nodeId(), new Response(state, System.nanoTime()));
                    if (!state.initialDiskIds().isEmpty()) {
                        initialDiskIds = state.initialDiskIds();
                    }
                    recorder.accept(state);
                } else if (storeId != null
                        && !state.diskId().equals(ownState.get().diskId())) {
                    events.peerRejections().increment();
                }
            }));
        }
    }

    /** Another node's {@code --members} may name an initial voter by an address that is not meant for this one. */
    private void recordAddress(StoreMember target, NodeStatus status) {
        if (target.id() > options.initialVoters().size()
                || options.initialVoters().contains(target)) {
            addresses.recordAddress(StoreMember.parse(status.nodeId(), status.shard(), target.formatAddress(), false));
        }
    }

    MemberAddresses getAddresses() {
        return addresses;
    }

    Stream<PeerState> listRecentStates() {
        return responsesByNodeId.values().stream()
                .filter(response -> System.nanoTime() - response.arrivalNanos < MAX_RECENT_AGE.toNanos())
                .map(Response::state);
    }

    /** Returns this shard's nodes that have responded within {@link #MAX_HEALTHY_AGE} with a log, or are loading one. */
    Set<Integer> collectExpectedLogIds() {
        return responsesByNodeId.values().stream()
                .filter(response -> System.nanoTime() - response.arrivalNanos < MAX_HEALTHY_AGE.toNanos())
                .map(Response::state)
                .filter(state -> state.status().shard() == options.self().shard() && state.hasOrLoadsLog())
                .map(state -> state.status().nodeId())
                .collect(Collectors.toSet());
    }

    /** Returns the states of this shard's other voters if all of them have just responded, and otherwise none. */
    List<PeerState> listOtherVoterStates() {
        List<PeerState> states = listRecentStates()
                .filter(state -> isOwnVoter(state.status().nodeId()))
                .toList();
        long otherVoterCount = listMembers(options.self().shard())
                .filter(member ->
                        member.voter() && member.id() != options.self().id())
                .count();
        return states.size() == otherVoterCount ? states : List.of();
    }

    /** Returns the last status of each other voter of this shard that has ever responded. */
    public Stream<NodeStatus> listOtherVoterStatuses() {
        return responsesByNodeId.values().stream()
                .map(response -> response.state.status())
                .filter(status -> isOwnVoter(status.nodeId()));
    }

    /** Returns how long a node has not responded to a poll, or null for this node and for none. */
    public @Nullable Long findSilenceMs(@Nullable Integer nodeId) {
        if (nodeId == null || nodeId == options.self().id()) {
            return null;
        }
        Response response = responsesByNodeId.get(nodeId);
        return TimeUnit.NANOSECONDS.toMillis(
                System.nanoTime() - (response == null ? creationNanos : response.arrivalNanos));
    }

    private boolean isOwnVoter(int nodeId) {
        return listMembers(options.self().shard()).anyMatch(member -> member.id() == nodeId && member.voter());
    }

    /** Returns the initial voters' disk IDs that another node of this store has reported, or an empty list. */
    public List<UUID> getInitialDiskIds() {
        return initialDiskIds;
    }

    private void recordStatus(NodeStatus status, long nanos) {
        newestStatuses.merge(
                status.shard(), status, (old, _) -> old.appliedIndex() > status.appliedIndex() ? old : status);
        if (status.voting() && status.writable()) {
            healthyNanosByNodeId.put(status.nodeId(), nanos);
        } else {
            healthyNanosByNodeId.remove(status.nodeId());
        }
    }

    /** The initial voters' addresses are always polled, since the known voters may all have been replaced. */
    private List<StoreMember> listTargets(int shard) {
        return Stream.concat(
                        options.getInitialVoters(shard).stream(),
                        listMembers(shard).filter(StoreMember::voter))
                .filter(member -> member.id() != options.self().id())
                .distinct()
                .toList();
    }

    private Stream<StoreMember> listMembers(int shard) {
        NodeStatus status = newestStatuses.get(shard);
        return (status == null ? options.initialVoters() : status.members())
                .stream().filter(member -> member.shard() == shard);
    }

    /** Blocks, and returns {@code ownState} and those of the initial voters and of the voters that they name, one per node. */
    public Collection<PeerState> fetchAllStates(PeerState ownState) {
        Map<UUID, PeerState> statesByDiskId = new HashMap<>(Map.of(ownState.diskId(), ownState));
        fetchStates(options.initialVoters(), statesByDiskId);
        fetchStates(
                statesByDiskId.values().stream()
                        .flatMap(state -> state.status().selectVoters().stream())
                        .filter(voter -> voter.id() > options.initialVoters().size())
                        .distinct()
                        .toList(),
                statesByDiskId);
        return statesByDiskId.values();
    }

    private void fetchStates(List<StoreMember> members, Map<UUID, PeerState> statesByDiskId) {
        members.stream()
                .filter(member -> member.id() != options.self().id())
                .map(member -> CompletableFuture.supplyAsync(
                        () -> fetchState(member, CleanRestart.POLL_BODY_WITHOUT_REPLICA), Tasks.EXECUTOR))
                .toList()
                .forEach(response -> response.join().ifPresent(state -> statesByDiskId.put(state.diskId(), state)));
    }

    private Optional<PeerState> fetchState(StoreMember member, byte[] pollBody) {
        try {
            return Optional.of(PeerState.fetch(peers, member, pollBody));
        } catch (TrimfanException e) {
            if (warningLimiter.tryAcquire()) {
                LOG.warn("Cannot poll node {}: {}", member.id(), e.getMessage());
            }
            return Optional.empty();
        }
    }

    public List<StoreMember> getMembersOfOtherShards() {
        return IntStream.range(0, options.getShardCount())
                .filter(shard -> shard != options.self().shard())
                .boxed()
                .flatMap(this::listMembers)
                .toList();
    }

    /** Whether {@code voter} has recently reported that it votes and follows the log. */
    public boolean isHealthy(StoreMember voter) {
        Long healthyNanos = healthyNanosByNodeId.get(voter.id());
        return healthyNanos != null && System.nanoTime() - healthyNanos < MAX_HEALTHY_AGE.toNanos();
    }

    /**
     * Returns why this shard refuses writes, or null. Full disks on a majority would end its reads too, which need a leader.
     * A single voter with a full disk is only a failed node.
     */
    public @Nullable String findSpaceShortage() {
        List<StoreMember> voters =
                listMembers(options.self().shard()).filter(StoreMember::voter).toList();
        List<Integer> nodeIds = voters.stream()
                .map(StoreMember::id)
                .filter(nodeId -> lowOnSpaceByNodeId.getOrDefault(nodeId, false))
                .toList();
        return nodeIds.size() > voters.size() / 2
                ? "the disks of nodes %s are almost full, so the shard refuses writes".formatted(nodeIds)
                : null;
    }

    /** Returns the latest rule version that {@code member} is known to apply. */
    int getRuleVersion(StoreMember member) {
        return ruleVersionsByNodeId.getOrDefault(member.id(), 1);
    }

    public ShardClock getClock() {
        return clock;
    }

    public boolean hasConfirmedLeaderSince(long nanos) {
        return leaderConfirmedNanos - nanos > 0;
    }
}
