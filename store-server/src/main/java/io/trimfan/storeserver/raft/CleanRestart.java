package io.trimfan.storeserver.raft;

import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.storeserver.peer.PeerMethod;
import io.trimfan.storeserver.raft.StopWitness.Configuration;
import io.trimfan.storeserver.raft.StopWitness.Deposit;
import io.trimfan.storeserver.raft.StopWitness.Poll;
import io.trimfan.storeserver.raft.StopWitness.Reply;
import io.trimfan.storeserver.raft.StopWitness.StopRecord;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's messages to the {@link StopWitness} of another voter, and those to its own. Thread-safe. */
public final class CleanRestart {
    private static final Logger LOG = LoggerFactory.getLogger(CleanRestart.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    static final byte[] POLL_BODY_WITHOUT_REPLICA = Json.toBytes(Poll.WITHOUT_REPLICA);

    private record Witness(int nodeId, UUID token) {}

    private final int nodeId;
    private final RaftServer.Division division;
    private final VoteGuard guard;
    private final ShardPeers peers;
    private final byte[] pollBody;
    private final StopWitness ownWitness = new StopWitness();

    /** The voter that has responded last, which is the running one if the other is down. */
    private volatile @Nullable Witness witness;

    CleanRestart(int nodeId, RaftServer.Division division, VoteGuard guard, ShardPeers peers) {
        this.nodeId = nodeId;
        this.division = division;
        this.guard = guard;
        this.peers = peers;
        pollBody = Json.toBytes(new Poll(nodeId, UUID.randomUUID()));
    }

    /** Every poll whose response reaches the guard must have this body. */
    byte[] getPollBody() {
        return pollBody;
    }

    void recordResponse(PeerState state) {
        Reply reply = state.witnessReply();
        int responderId = state.status().nodeId();
        if (reply == null) {
            return;
        }
        if (reply.previousStop() != null) {
            guard.recordPreviousStop(reply.previousStop());
        }
        if (getConfiguration().voterSets().stream().allMatch(voterIds -> voterIds.contains(responderId))) {
            witness = new Witness(responderId, reply.token());
        }
    }

    /** Ends this replica's part in its shard, and leaves its final position with one other voter if it can. */
    void depositStopRecord(RaftReceiver receiver, Supplier<@Nullable LogState> stateSupplier) {
        guard.seal();
        // A leader or a candidate could still append entries of its own.
        LogState state = receiver.awaitIdle(TIMEOUT) && isFollower() ? stateSupplier.get() : null;
        StopRecord stop = state == null ? null : guard.createStopRecord(state);
        Witness target = witness;
        if (state == null || stop == null || target == null) {
            return;
        }
        try {
            byte[] body = Json.toBytes(new Deposit(nodeId, target.token, state.voterSets(), stop));
            peers.callNode(target.nodeId, PeerMethod.RECORD_STOP, body, TIMEOUT);
            LOG.info("Node {} has this node's final position, {}", target.nodeId, stop);
        } catch (TrimfanException e) {
            // No other witness may be tried, since this one may have the record.
            LOG.warn("The next start may need both other voters: {}", e.getMessage());
        }
    }

    private boolean isFollower() {
        synchronized (division) {
            return division.getInfo().isFollower();
        }
    }

    public @Nullable Reply handlePoll(byte[] body) {
        Poll poll = body.length == 0
                ? Poll.EARLIER_RELEASE
                : Json.parse(PeerState.MAPPER, body, Poll.class, "the poll of a store node");
        return ownWitness.handlePoll(poll, getConfiguration());
    }

    public byte[] handleDeposit(byte[] body) {
        Deposit deposit = Json.parse(PeerState.MAPPER, body, Deposit.class, "the position of a stopping node");
        if (!ownWitness.handleDeposit(deposit, getConfiguration())) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "node %d keeps no position of node %d, because its token or its voters %s are outdated",
                    nodeId,
                    deposit.nodeId(),
                    deposit.voterSets());
        }
        return new byte[0];
    }

    private Configuration getConfiguration() {
        RaftConfiguration configuration = division.getRaftConf();
        return new Configuration(configuration.getLogEntryIndex(), Membership.listVoterSets(configuration));
    }
}
