package io.trimfan.core.pool;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;

/**
 * A leaf's work in one {@link #INTERVAL} in which it scored frames. The times per frame are elapsed times, so they include any for which
 * a thread was not running.
 *
 * @param utilization the CPU time of its serving threads, as a share of their time
 * @param queueSecondsPerFrame the mean wait for a busy thread
 */
public record LeafLoad(
        double framesPerSecond, double utilization, double scoringSecondsPerFrame, double queueSecondsPerFrame) {
    public static final Duration INTERVAL = Duration.ofSeconds(10);

    /** A mean wait of both this time and this many frames' scoring is more than batches and chance cause. */
    private static final double SATURATED_QUEUE_SECONDS = 0.01;

    private static final double SATURATED_QUEUE_LENGTH = 3;

    public LeafLoad {
        checkArgument(
                framesPerSecond > 0 && utilization >= 0 && utilization <= 1,
                "framesPerSecond=%s or utilization=%s is out of range",
                framesPerSecond,
                utilization);
    }

    /** Whether frames queue at the partition whose leaves have {@code loads}. A host's steal can cause that at any utilization. */
    public static boolean isSaturated(List<LeafLoad> loads) {
        double framesPerSecond = 0;
        double queueLength = 0;
        double scoringLength = 0;
        for (LeafLoad load : loads) {
            framesPerSecond += load.framesPerSecond;
            queueLength += load.framesPerSecond * load.queueSecondsPerFrame;
            scoringLength += load.framesPerSecond * load.scoringSecondsPerFrame;
        }
        return queueLength
                > Math.max(SATURATED_QUEUE_SECONDS * framesPerSecond, SATURATED_QUEUE_LENGTH * scoringLength);
    }
}
