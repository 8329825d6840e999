package io.trimfan.leaf;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays a leaf's readiness until every root that uses it can send to it. Otherwise a rolling restart could stop the
 * other replica first. Thread-safe.
 */
final class RootWait {
    /** A paused root never acknowledges. One that has not connected this long after the leaf's registration uses other replicas. */
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Logger logger = LoggerFactory.getLogger(RootWait.class);

    private final long deadlineNanos;
    private final long connectionDeadlineNanos;
    private volatile boolean acknowledged;

    /**
     * Starts waiting.
     *
     * @param registeredRootIds may block, and may throw {@link TrimfanException}
     * @param registrationNanos when the leaf registered its address for its partition
     */
    RootWait(
            RootConnections connections,
            Supplier<Collection<String>> registeredRootIds,
            long registrationNanos,
            Duration timeout) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        connectionDeadlineNanos = registrationNanos + timeout.toNanos();
        Thread.startVirtualThread(() -> pollRoots(connections, registeredRootIds));
    }

    boolean isDone() {
        return acknowledged || System.nanoTime() - deadlineNanos >= 0;
    }

    private void pollRoots(RootConnections connections, Supplier<Collection<String>> registeredRootIds) {
        String cause;
        do {
            try {
                Set<String> missingIds = connections.findMissingRoots(registeredRootIds.get());
                if (missingIds.isEmpty()
                        || (System.nanoTime() - connectionDeadlineNanos >= 0
                                && connections.haveConnectedRootsAcknowledged())) {
                    acknowledged = true;
                    return;
                }
                cause = "no acknowledgement from " + missingIds;
            } catch (TrimfanException e) {
                cause = e.getMessage();
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        } while (!isDone());
        logger.info("Reporting readiness after the timeout of the wait for roots: {}", cause);
    }
}
