package io.trimfan.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.balance.ExcessDelay;
import io.trimfan.balance.PeerSample;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What a client knows of one root's speed: the root's own report, and the outcomes of the client's calls. Thread-safe. */
abstract class RootLoad implements PeerSample.Peer {
    // Every client probes every avoided root, and a host stays busy for much longer than this.
    private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);

    // The share of refusals is averaged over about this many calls.
    private static final int REFUSAL_WINDOW = 64;
    // A root that refuses has few open calls. Refusing 1 call in 16 doubles its cost.
    private static final double REFUSAL_COST_FACTOR = 16;
    private static final double OVERLOADED_REFUSAL_SHARE = 0.2;

    private final AtomicInteger openCallCount = new AtomicInteger();
    // The time of the latest report or probe.
    private final AtomicLong reportNanos;
    private volatile long reportedDelayNanos;
    // Covers the network, and roots that do not report.
    private volatile ExcessDelay observedDelay;
    private volatile double refusalShare;

    RootLoad(long nowNanos) {
        reportNanos = new AtomicLong(nowNanos);
        observedDelay = new ExcessDelay(nowNanos);
    }

    /** Asks the root for a report without a request. */
    abstract void requestReport();

    @Override
    public final long getDelayNanos(long nowNanos) {
        return Math.max(reportedDelayNanos, observedDelay.getDelayNanos(nowNanos));
    }

    @Override
    public final double getLoadFactor() {
        return (1 + openCallCount.get()) * (1 + REFUSAL_COST_FACTOR * refusalShare);
    }

    @Override
    public final void onAvoided(long nowNanos) {
        long lastNanos = reportNanos.get();
        if (nowNanos - lastNanos >= PROBE_INTERVAL_NANOS && reportNanos.compareAndSet(lastNanos, nowNanos)) {
            requestReport();
        }
    }

    final void addOpenCalls(int count) {
        openCallCount.addAndGet(count);
    }

    final void recordReport(long delayNanos, long nowNanos) {
        reportedDelayNanos = delayNanos;
        reportNanos.set(nowNanos);
    }

    /** See {@link ExcessDelay#recordResponse}. */
    final void recordLatency(long latencyNanos, long deadlineNanos, long nowNanos) {
        observedDelay.recordResponse(latencyNanos, deadlineNanos, nowNanos);
    }

    /** Records an error or a degraded response, which can be quick and must not attract traffic. */
    final void recordBadAnswer(long nowNanos) {
        observedDelay.recordFailure(nowNanos);
    }

    final synchronized void recordAdmission(boolean admitted) {
        refusalShare += ((admitted ? 0 : 1) - refusalShare) / REFUSAL_WINDOW;
    }

    /** Records that this root has returned. Earlier latencies and refusals probably describe another process. */
    final synchronized void recordRestart(long nowNanos) {
        observedDelay = new ExcessDelay(nowNanos);
        refusalShare = 0;
    }

    /** Returns whether this root has lately refused so much that another attempt would only add to its load. */
    final boolean isOverloaded() {
        return refusalShare > OVERLOADED_REFUSAL_SHARE;
    }
}
