package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Distinguishes a fault of one shard from a fetch that a busy machine has delayed past one request's timeout. Thread-safe. */
final class FetchHealth {
    /** Longer than a busy host stalls a machine. */
    static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(500);

    /** Instances are compared by identity. */
    static final class Fetch {
        private final long startNanos;

        private Fetch(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    @GuardedBy("this")
    private final SequencedSet<Fetch> pendingFetches = new LinkedHashSet<>();

    @GuardedBy("this")
    private long faultEndNanos;

    @GuardedBy("this")
    private long lastFaultNanos;

    FetchHealth(long nowNanos) {
        faultEndNanos = nowNanos;
        lastFaultNanos = nowNanos;
    }

    synchronized Fetch startFetch(long nowNanos) {
        Fetch fetch = new Fetch(nowNanos);
        pendingFetches.add(fetch);
        return fetch;
    }

    synchronized void finishFetch(Fetch fetch, boolean failed, long nowNanos) {
        pendingFetches.remove(fetch);
        if (failed || nowNanos - fetch.startNanos >= MAX_DELAY_NANOS) {
            faultEndNanos = nowNanos + CacheEntry.MAX_AGE_NANOS;
            lastFaultNanos = nowNanos;
        } else if (fetch.startNanos - lastFaultNanos > 0) {
            // Otherwise one pause of this root would let every late fetch of the next 29 s use an outdated row.
            faultEndNanos = fetch.startNanos;
        }
    }

    /** Whether a fetch has failed, or exceeded {@link #MAX_DELAY_NANOS}, within the age that a cached row may have, and no later one has been quick. */
    synchronized boolean hasFault(long nowNanos) {
        return nowNanos - faultEndNanos < 0
                || (!pendingFetches.isEmpty() && nowNanos - pendingFetches.getFirst().startNanos >= MAX_DELAY_NANOS);
    }
}
