package io.trimfan.storeserver.raft;

import io.trimfan.core.TrimfanException;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the leadership to another voter when this node stops, or when its disk holds up the commits. */
final class LeaderHandover {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHandover.class);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);

    /** Ratis commits nothing that the leader has not synced, and a leader with a stalled disk still sends heartbeats. */
    private static final Duration MAX_SYNC_LAG = Duration.ofSeconds(1);

    private final RaftServer.Division division;
    private final RatisClient ratis;
    private final RaftSender sender;
    private final Executor executor = Tasks.createSingleFlight("hand over the leadership");

    /** An index that every other voter had synced at {@link #awaitedSinceNanos}. */
    private long awaitedIndex = RaftLog.INVALID_LOG_INDEX;

    private long awaitedSinceNanos;

    LeaderHandover(RaftServer.Division division, RatisClient ratis, RaftSender sender) {
        this.division = division;
        this.ratis = ratis;
        this.sender = sender;
    }

    /** Never blocks. One thread calls it periodically. */
    void checkDisk() {
        if (!division.getInfo().isLeader() || division.getRaftLog().getFlushIndex() >= awaitedIndex) {
            awaitedIndex = listOtherVoters()
                    .mapToLong(FollowerInfo::getMatchIndex)
                    .min()
                    .orElse(RaftLog.INVALID_LOG_INDEX);
            awaitedSinceNanos = System.nanoTime();
        } else if (System.nanoTime() - awaitedSinceNanos > MAX_SYNC_LAG.toNanos()) {
            executor.execute(() -> transferLeadership("its disk is slower than the other voters'"));
        }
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
