package io.trimfan.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Starts a full collection once half of the space that the last one left free in the serial collector's old generation
 * is used.
 *
 * <p>JDK 25 would instead expand that generation to the maximum heap size, so resident memory would grow with every
 * model version, and young collections would take the page faults. See journal/memory-growth.md.
 */
public final class OldGenerationCollector {
    private static final String SERIAL_POOL_NAME = "Tenured Gen";
    private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(10);

    private OldGenerationCollector() {}

    /** Starts a daemon thread that calls {@code fullCollection}, unless the JVM uses another collector. */
    public static void startThread(Runnable fullCollection) {
        startThread(fullCollection, MAX_CHECK_INTERVAL);
    }

    static void startThread(Runnable fullCollection, Duration maxCheckInterval) {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals(SERIAL_POOL_NAME)) {
                Thread.ofPlatform()
                        .name("old-generation")
                        .daemon()
                        .start(() -> runChecks(pool, fullCollection, maxCheckInterval));
            }
        }
    }

    private static void runChecks(MemoryPoolMXBean pool, Runnable fullCollection, Duration maxCheckInterval) {
        while (true) {
            // Replicas load the same versions at the same time. The random interval keeps their pauses apart.
            Uninterruptibles.sleepUninterruptibly(
                    Duration.ofNanos(ThreadLocalRandom.current().nextLong(maxCheckInterval.toNanos())));
            MemoryUsage collected = pool.getCollectionUsage();
            long capacityBytes = collected.getCommitted() == 0 ? collected.getInit() : collected.getCommitted();
            if (pool.getUsage().getUsed() > (collected.getUsed() + capacityBytes) / 2) {
                fullCollection.run();
            }
        }
    }
}
