package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The replicas of one partition that a root has taken out of its subset for being slow. All workers share it, so that they use the
 * same replicas. Thread-safe.
 */
final class SlowReplicas {
    /** Machines are slow for up to a minute. */
    static final long EXCLUSION_NANOS = SECONDS.toNanos(30);

    @GuardedBy("this")
    private final Map<String, Long> expiryNanosByLeafId = new HashMap<>();

    /** Returns whether {@code leafId} was added, which it is not if {@code maxCount} leaves are excluded already. */
    synchronized boolean tryExcludeLeaf(String leafId, int maxCount, long nowNanos) {
        return getLeafIds(nowNanos).size() < maxCount
                && expiryNanosByLeafId.putIfAbsent(leafId, nowNanos + EXCLUSION_NANOS) == null;
    }

    synchronized Set<String> getLeafIds(long nowNanos) {
        expiryNanosByLeafId.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
        return Set.copyOf(expiryNanosByLeafId.keySet());
    }
}
