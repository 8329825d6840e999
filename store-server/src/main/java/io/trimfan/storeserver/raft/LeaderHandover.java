package io.trimfan.storeserver.raft;

import io.trimfan.core.TrimfanException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the leadership to another voter when this node stops, holds up the writes, or cannot be reached. */
final class LeaderHandover {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHandover.class);
    static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);

    /** Ratis acknowledges nothing that the leader has not synced and applied, and a stalled leader still sends heartbeats. */
    private static final Duration MAX_LAG = Duration.ofSeconds(1);

    /** Heartbeats use the leader's own connections, but the followers' polls and writes need connections to it. */
    private static final Duration MAX_SILENCE = Duration.ofMillis(800);

    /** After a pause of their own, followers report a silence until their next poll. */
    private static final Duration MIN_REPORT_DURATION = Duration.ofMillis(500);

    private final RaftServer.Division division;
    private final RatisClient ratis;
    private final RaftSender sender;
    private final Executor executor = Tasks.createSingleFlight("hand over the leadership");

    private final LagTimer syncLag = new LagTimer();
    private final LagTimer applyLag = new LagTimer();
    private long reachableNanos = System.nanoTime();

    /** Times how long this node takes to reach an index that all other voters have reached. */
    private static final class LagTimer {
        private long awaitedIndex = RaftLog.INVALID_LOG_INDEX;
        private long awaitedSinceNanos;

        boolean detectLag(long ownIndex, LongStream otherIndexes) {
            long commonIndex = otherIndexes.min().orElse(RaftLog.INVALID_LOG_INDEX);
            if (ownIndex >= Math.min(awaitedIndex, commonIndex)) {
                awaitedIndex = commonIndex;
                awaitedSinceNanos = System.nanoTime();
            }
            return System.nanoTime() - awaitedSinceNanos > MAX_LAG.toNanos();
        }
    }

    LeaderHandover(RaftServer.Division division, RatisClient ratis, RaftSender sender) {
        this.division = division;
        this.ratis = ratis;
        this.sender = sender;
    }

    /**
     * Never blocks. One thread calls it periodically.
     *
     * @param voterStates the recent states of all other voters, or none
     */
    void checkFitness(long appliedIndex, List<PeerState> voterStates) {
        List<PeerState> followers = division.getInfo().isLeader() ? voterStates : List.of();
        if (syncLag.detectLag(
                division.getRaftLog().getFlushIndex(), listOtherVoters().mapToLong(FollowerInfo::getMatchIndex))) {
            executor.execute(() -> transferLeadership("its disk is slower than the other voters'"));
        }
        if (applyLag.detectLag(
                appliedIndex,
                followers.stream().mapToLong(state -> state.status().appliedIndex()))) {
            executor.execute(() -> transferLeadership("it applies the log later than the other voters"));
        }
        if (followers.isEmpty() || !followers.stream().allMatch(this::reportsSilence)) {
            reachableNanos = System.nanoTime();
        } else if (System.nanoTime() - reachableNanos > MIN_REPORT_DURATION.toNanos()) {
            executor.execute(() -> transferLeadership("no other voter can reach it"));
        }
    }

    private boolean reportsSilence(PeerState follower) {
        return Objects.equals(follower.status().leaderId(), ShardPeers.toNodeId(division.getId()))
                && follower.leaderSilenceMs() != null
                && follower.leaderSilenceMs() > MAX_SILENCE.toMillis();
    }

    /** Blocks briefly. Does nothing unless this node is the leader. */
    void transferLeadership(String reason) {
        listOtherVoters()
                .filter(voter -> voter.getLastRpcResponseTime().elapsedTimeMs() < TRANSFER_TIMEOUT.toMillis())
                .max(Comparator.comparingLong(FollowerInfo::getMatchIndex))
                .ifPresent(successor -> {
                    LOG.info("This node hands the leadership to node {}, because {}", successor.getId(), reason);
                    try {
                        ratis.transferLeadership(successor.getId(), TRANSFER_TIMEOUT);
                    } catch (TrimfanException e) {
                        LOG.warn("The handover was not confirmed: {}", e.getMessage());
                    }
                });
    }

    private Stream<FollowerInfo> listOtherVoters() {
        return sender.getFollowers().stream()
                .filter(follower -> division.getRaftConf().getPeer(follower.getId()) != null);
    }
}
