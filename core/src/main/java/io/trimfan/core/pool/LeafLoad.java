package io.trimfan.core.pool;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * A leaf's work in one {@link #INTERVAL} in which it scored frames.
 *
 * @param utilization the CPU time of its serving threads, as a share of their time
 * @param scoringSecondsPerFrame the mean elapsed time, which includes any time for which the thread was not running
 */
public record LeafLoad(double framesPerSecond, double utilization, double scoringSecondsPerFrame) {
    public static final Duration INTERVAL = Duration.ofSeconds(10);

    public LeafLoad {
        checkArgument(
                framesPerSecond > 0 && utilization >= 0 && utilization <= 1 && scoringSecondsPerFrame >= 0,
                "framesPerSecond=%s, utilization=%s or scoringSecondsPerFrame=%s is out of range",
                framesPerSecond,
                utilization,
                scoringSecondsPerFrame);
    }
}
