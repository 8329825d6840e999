package io.trimfan.core.pool;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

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

    public LeafLoad {
        checkArgument(
                framesPerSecond > 0 && utilization >= 0 && utilization <= 1,
                "framesPerSecond=%s or utilization=%s is out of range",
                framesPerSecond,
                utilization);
    }
}
