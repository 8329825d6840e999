package io.trimfan.store.backend;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.MoveMark.Phase;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a move's pause that has held this process's writes for its timeout, as when the command was killed. Thread-safe. */
public final class PauseWatchdog {
    /** How long a paused writer of SQLite or Valkey waits before its next attempt. */
    public static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private static final Logger logger = LoggerFactory.getLogger(PauseWatchdog.class);

    private final MoveAccess store;

    /** Its holder accesses the fields below. */
    private final Semaphore checkPermit = new Semaphore(1);

    private MoveMark lastPause = MoveMark.NONE;
    private long lastPauseStartNanos;

    public PauseWatchdog(MoveAccess store) {
        this.store = store;
    }

    /** A writer calls this after each refusal by a paused shard. Never blocks. */
    public void reportPause(int shard) {
        long nowNanos = System.nanoTime();
        if (checkPermit.tryAcquire()) {
            Thread.startVirtualThread(() -> {
                try {
                    checkPause(store.readMark(shard), nowNanos);
                } catch (TrimfanException e) {
                    logger.warn("Cannot end the pause of the feature store's writes: {}", e.getMessage());
                } finally {
                    checkPermit.release();
                }
            });
        }
    }

    private void checkPause(MoveMark mark, long nowNanos) {
        if (mark.phase() != Phase.PAUSED) {
            return;
        }
        if (!mark.equals(lastPause)) {
            lastPause = mark;
            lastPauseStartNanos = nowNanos;
        } else if (StoreFutures.hasElapsed(lastPauseStartNanos, Duration.ofMillis(mark.pauseTimeoutMillis()))) {
            logger.warn(
                    "A move has paused the feature store's writes for {} ms, so this writer ends the pause",
                    mark.pauseTimeoutMillis());
            MoveProtocol.resolvePause(store, mark);
        }
    }
}
