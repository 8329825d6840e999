package io.trimfan.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Runs a full collection once the serial collector's old generation has outgrown the size that the last one gave it.
 *
 * <p>JDK 25 expands that generation to the maximum heap size before it collects it, so a node's resident memory would
 * grow with every model version that it has held. See journal/memory-growth.md.
 */
public final class OldGenerationCollector {
    private static final String SERIAL_POOL_NAME = "Tenured Gen";
    private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(30);

    private OldGenerationCollector() {}

    /** Starts a daemon thread, unless the JVM uses another collector. */
    public static void startThread() {
        startThread(MAX_CHECK_INTERVAL);
    }

    static void startThread(Duration maxCheckInterval) {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals(SERIAL_POOL_NAME)) {
                Thread.ofPlatform().name("old-generation").daemon().start(() -> runChecks(pool, maxCheckInterval));
            }
        }
    }

    private static void runChecks(MemoryPoolMXBean pool, Duration maxCheckInterval) {
        while (true) {
            // Replicas load the same versions at the same time. The random interval keeps their pauses apart.
            Uninterruptibles.sleepUninterruptibly(
                    Duration.ofNanos(ThreadLocalRandom.current().nextLong(maxCheckInterval.toNanos())));
            MemoryUsage usage = pool.getUsage();
            if (usage.getCommitted()
                    > Math.max(usage.getInit(), pool.getCollectionUsage().getCommitted())) {
                System.gc();
            }
        }
    }
}
