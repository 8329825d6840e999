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
 * Delays a leaf's readiness until every registered root can send to it. Otherwise a rolling restart could stop the
 * other replica first. Thread-safe.
 */
final class RootWait {
    /** A root never acknowledges if it is paused or uses other replicas. */
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Logger logger = LoggerFactory.getLogger(RootWait.class);

    private final long deadlineNanos;
    private volatile boolean acknowledged;

    /** Starts waiting. {@code registeredRootIds} may block, and may throw {@link TrimfanException}. */
    RootWait(RootConnections connections, Supplier<Collection<String>> registeredRootIds, Duration timeout) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        Thread.startVirtualThread(() -> pollRoots(() -> connections.findMissingRoots(registeredRootIds.get())));
    }

    boolean isDone() {
        return acknowledged || System.nanoTime() - deadlineNanos >= 0;
    }

    private void pollRoots(Supplier<Set<String>> missingRootIds) {
        String cause;
        do {
            try {
                Set<String> missingIds = missingRootIds.get();
                if (missingIds.isEmpty()) {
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
