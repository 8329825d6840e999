package io.trimfan.storeserver.raft;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.peer.PeerMethod;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The members of a shard. A node that the leader does not list asks to be a listener, and the leader drops a listener
 * that stops responding, so only a change of the voters needs an operator. Thread-safe.
 */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final int MAX_LISTENER_COUNT = 32;
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LISTENER_TIMEOUT = Duration.ofSeconds(20);

    /**
     * A listener that is silent for longer cannot become a voter. It is also dropped before another joins, because Ratis
     * would wait for it.
     */
    private static final Duration MAX_SILENCE = Duration.ofSeconds(2);

    /** Writes wait during a transfer of the leadership, so none goes to a voter that may have just failed. */
    private static final Duration MAX_SUCCESSOR_SILENCE = Duration.ofMillis(500);

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final int MAX_VOTER_LAG = 1000;

    private final RaftServer.Division division;
    private final RatisClient ratis;
    private final RaftSender sender;
    private final ShardPeers peers;
    private final Executor joinExecutor = Tasks.createSingleFlight("join the shard as a listener");
    private final Executor removalExecutor = Tasks.createSingleFlight("remove a listener");

    Membership(RaftServer.Division division, RatisClient ratis, RaftSender sender, ShardPeers peers) {
        this.division = division;
        this.ratis = ratis;
        this.sender = sender;
        this.peers = peers;
    }

    /** Returns the members in this node's log, in order of ID. */
    List<StoreMember> listMembers() {
        RaftConfiguration configuration = division.getRaftConf();
        Map<Integer, StoreMember> membersById = new TreeMap<>();
        for (RaftPeerRole role : List.of(RaftPeerRole.LISTENER, RaftPeerRole.FOLLOWER)) {
            configuration
                    .getAllPeers(role)
                    .forEach(peer -> membersById.put(
                            ShardPeers.toNodeId(peer.getId()), peers.toMember(peer, role == RaftPeerRole.FOLLOWER)));
        }
        return List.copyOf(membersById.values());
    }

    List<Set<Integer>> listVoterSets() {
        return listVoterSets(division.getRaftConf());
    }

    static List<Set<Integer>> listVoterSets(RaftConfiguration configuration) {
        return Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
                .filter(voters -> !voters.isEmpty())
                .map(voters -> voters.stream()
                        .map(voter -> ShardPeers.toNodeId(voter.getId()))
                        .collect(Collectors.toSet()))
                .toList();
    }

    /** Asks the leader to add {@code self} as a listener, or to call it at its new address. Never blocks. */
    void requestJoin(StoreMember self, int leaderId) {
        joinExecutor.execute(
                () -> peers.callNode(leaderId, PeerMethod.ADD_LISTENER, Json.toBytes(self), CHANGE_TIMEOUT));
    }

    /**
     * Ratis adds the listener once it has caught up, even if this call has timed out by then. A member that does not
     * respond at its listed address only gets the new one.
     */
    public void addListener(StoreMember listener) {
        List<StoreMember> members = listMembers();
        for (StoreMember member : members) {
            if (member.id() != listener.id()
                    && MemberAddresses.haveSameAddress(member, listener)
                    && isResponsive(member.id())) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "node %d advertises %s, which is the address of node %d",
                        listener.id(),
                        listener.formatAddress(),
                        member.id());
            }
        }
        if (!isResponsive(listener.id())) {
            peers.moveMember(listener);
        }
        if (members.stream().anyMatch(member -> member.id() == listener.id())) {
            return;
        }
        if (members.stream().filter(member -> !member.voter()).count() >= MAX_LISTENER_COUNT) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED, "the shard has its limit of %d listeners", MAX_LISTENER_COUNT);
        }
        sender.removeFormerMembers();
        List<StoreMember> remaining = excludeListeners(members, MAX_SILENCE);
        if (remaining.size() < members.size()) {
            replaceMembers(members, remaining);
        }
        replaceMembers(
                remaining,
                Stream.concat(remaining.stream(), Stream.of(listener.withVoter(false)))
                        .toList());
    }

    /** Makes the listener {@code newId} a voter in place of {@code oldId}. Does nothing if that has happened. */
    public void replaceVoter(int oldId, int newId) {
        List<StoreMember> members = listMembers();
        List<Integer> voterIds =
                members.stream().filter(StoreMember::voter).map(StoreMember::id).toList();
        if (voterIds.contains(newId) && !voterIds.contains(oldId)) {
            return;
        }
        if (voterIds.contains(newId) || !voterIds.contains(oldId)) {
            throw invalidArgument(
                    "old=%d must be one of the shard's voters %s, and new=%d must not", oldId, voterIds, newId);
        }
        List<StoreMember> replaced = members.stream()
                .filter(member -> member.id() != oldId)
                .map(member -> member.id() == newId ? member.withVoter(true) : member)
                .toList();
        if (members.stream().noneMatch(member -> member.id() == newId) || !isCaughtUp(newId, MAX_SILENCE)) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION, "new=%d is not a listener that has caught up with this shard", newId);
        }
        if (!isCaughtUp(oldId, MAX_SUCCESSOR_SILENCE)) {
            replaceMembers(members, replaced);
            return;
        }
        // In a joint configuration, Ratis lets neither the new voter vote nor the old one lead. So an election needs
        // both of
        // the voters that stay, and only the old one may be the leader whose failure causes it.
        try {
            ratis.transferLeadership(ShardPeers.toPeerId(oldId), LeaderHandover.TRANSFER_TIMEOUT);
        } catch (TrimfanException e) {
            LOG.warn("Node {} has not taken the leadership for its replacement: {}", oldId, e.getMessage());
        }
        byte[] body = ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(oldId)
                .putInt(newId)
                .array();
        retryAfterTransfer(() -> {
            if (division.getInfo().isLeader()) {
                replaceMembers(members, replaced);
            } else {
                peers.callNode(oldId, PeerMethod.REPLACE_VOTER, body, CHANGE_TIMEOUT);
            }
        });
    }

    /** A leader refuses changes until a transfer has ended, and a new one until it has heard from the listener. */
    private static void retryAfterTransfer(Runnable change) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                change.run();
                return;
            } catch (TrimfanException e) {
                if (StoreFutures.hasElapsed(startNanos, RETRY_TIMEOUT)) {
                    throw new TrimfanException(
                            Code.UNAVAILABLE, e, "the replacement is unfinished, so repeat it: %s", e.getMessage());
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }

    private boolean isResponsive(int nodeId) {
        return nodeId == ShardPeers.toNodeId(division.getId())
                || sender.getFollowers().stream()
                        .anyMatch(follower -> ShardPeers.toNodeId(follower.getId()) == nodeId
                                && follower.getLastRpcResponseTime().elapsedTimeMs() < MAX_SILENCE.toMillis());
    }

    private boolean isCaughtUp(int nodeId, Duration maxSilence) {
        return sender.getFollowers().stream()
                .anyMatch(follower -> ShardPeers.toNodeId(follower.getId()) == nodeId
                        && follower.getLastRpcResponseTime().elapsedTimeMs() < maxSilence.toMillis()
                        && follower.getMatchIndex() + MAX_VOTER_LAG
                                >= division.getRaftLog().getLastCommittedIndex());
    }

    /** Never blocks, and does nothing unless this node is the leader. */
    void removeUnresponsiveListeners() {
        List<StoreMember> members = listMembers();
        List<StoreMember> remaining = excludeListeners(members, LISTENER_TIMEOUT);
        if (remaining.size() < members.size()) {
            removalExecutor.execute(() -> replaceMembers(members, remaining));
        }
    }

    /** Returns {@code members} without the listeners that have not responded for {@code timeout}. */
    private List<StoreMember> excludeListeners(List<StoreMember> members, Duration timeout) {
        Set<Integer> unresponsiveIds = sender.getFollowers().stream()
                .filter(follower -> follower.getLastRpcResponseTime().elapsedTimeMs() > timeout.toMillis())
                .map(follower -> ShardPeers.toNodeId(follower.getId()))
                .collect(Collectors.toSet());
        return members.stream()
                .filter(member -> member.voter() || !unresponsiveIds.contains(member.id()))
                .toList();
    }

    private void replaceMembers(List<StoreMember> expected, List<StoreMember> members) {
        ratis.replaceMembers(expected, members, CHANGE_TIMEOUT);
        LOG.info("The shard's members are now {}", members);
    }
}
