package io.trimfan.storeserver.raft;

import com.google.common.annotations.VisibleForTesting;
import io.trimfan.storeserver.peer.PeerMethod;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.ProtoUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the end of this node's log to a voter that can be elected with it. In a joint configuration Ratis elects only a voter of
 * both sets, but the old or the new voter may have the longest log, which the vote guards require of a candidate.
 *
 * <p>This is safe without a leader, because the recipient only extends its log and nobody counts its response. The result is a
 * prefix of a former leader's log, which that leader could have sent.
 */
final class EntryRelay {
    private static final Logger LOG = LoggerFactory.getLogger(EntryRelay.class);

    /** Longer than an election, which makes the relay unnecessary. */
    private static final Duration MIN_LEADERLESS_DURATION = Duration.ofSeconds(2);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final RaftServer.Division division;
    private final Supplier<List<Set<Integer>>> voterSetSupplier;
    private final ShardPeers peers;
    private final PeerPoller monitor;
    private final Executor executor = Tasks.createSingleFlight("relay log entries");

    @VisibleForTesting
    record Recipient(int nodeId, LogPosition lastEntry) {}

    EntryRelay(
            RaftServer.Division division,
            Supplier<List<Set<Integer>>> voterSetSupplier,
            ShardPeers peers,
            PeerPoller monitor) {
        this.division = division;
        this.voterSetSupplier = voterSetSupplier;
        this.peers = peers;
        this.monitor = monitor;
    }

    /** Never blocks. One thread calls it periodically. */
    void relayEntriesIfNeeded() {
        List<Set<Integer>> voterSets = voterSetSupplier.get();
        int ownId = ShardPeers.toNodeId(division.getId());
        boolean isInOneSet = voterSets.size() == 2
                && voterSets.getFirst().contains(ownId) != voterSets.getLast().contains(ownId);
        if (!isInOneSet || hasRecentLeader()) {
            return;
        }
        monitor.listRecentStates()
                .<Recipient>mapMulti((state, recipients) -> {
                    int nodeId = state.status().nodeId();
                    if (state.log() != null && voterSets.stream().allMatch(voterIds -> voterIds.contains(nodeId))) {
                        recipients.accept(new Recipient(nodeId, state.log().lastEntry()));
                    }
                })
                .max(Comparator.comparing(Recipient::lastEntry))
                .ifPresent(recipient -> executor.execute(() -> sendEntries(recipient)));
    }

    @VisibleForTesting
    boolean hasRecentLeader() {
        return monitor.hasConfirmedLeaderSince(System.nanoTime() - MIN_LEADERLESS_DURATION.toNanos());
    }

    @VisibleForTesting
    void sendEntries(Recipient recipient) {
        RaftLog log = division.getRaftLog();
        TermIndex previous = TermIndex.valueOf(
                recipient.lastEntry().term(), recipient.lastEntry().index());
        if (!log.contains(previous)) {
            return;
        }
        // One reading, since a new leader may replace entries at any time.
        LogEntryHeader[] headers = log.getEntries(previous.getIndex(), log.getNextIndex());
        if (headers == null || headers.length < 2 || !headers[0].getTermIndex().equals(previous)) {
            return;
        }
        LOG.info(
                "The shard has no leader, so this node relays the entries after {} to node {}",
                previous,
                recipient.nodeId());
        for (int i = 1; i < headers.length && !hasRecentLeader(); i++) {
            LogEntryProto entry;
            try {
                entry = log.get(headers[i].getIndex());
            } catch (RaftLogIOException e) {
                throw new UncheckedIOException(e);
            }
            if (entry == null || entry.getTerm() != headers[i].getTerm()) {
                return;
            }
            AppendEntriesRequestProto request = AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(RaftRpcRequestProto.newBuilder()
                            .setRequestorId(division.getId().toByteString())
                            .setReplyId(ShardPeers.toPeerId(recipient.nodeId()).toByteString())
                            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                                    division.getMemberId().getGroupId())))
                    .setLeaderTerm(entry.getTerm())
                    .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                    .setPreviousLog(headers[i - 1].getTermIndex().toProto())
                    .addEntries(entry)
                    .build();
            peers.callNode(recipient.nodeId(), PeerMethod.RELAY_ENTRY, request.toByteArray(), TIMEOUT);
        }
    }
}
