package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.AtomicDouble;
import java.util.ArrayList;
import java.util.List;

/**
 * Lowers the share of the calls of a leaf with a cold row cache, until its frames are as small as another replica's. That bounds
 * the extra bytes. Each connection has one, which only its worker's thread accesses. See journal/replica-subsets.md.
 */
public final class SlowStart {
    /** Where rows change quickly, a leaf with a small share would stay cold for ever. So the lowest share rises to 1 in this time. */
    static final long MAX_DURATION_NANOS = SECONDS.toNanos(120);

    // An excess is a leaf's extra bytes over its bytes with a warm cache. Under load it doubles, because a request that
    // does not avoid a cold leaf then prefers it to the busier replica.
    private static final double MAX_LEAF_EXCESS = 2;
    private static final double MAX_MEAN_EXCESS = 0.1;

    private static final double LIMIT_STEP_FACTOR = 0.9;

    /** Low enough to ignore the first frames to a restarted leaf, which follow the mirror of its previous cache. */
    private static final double SAMPLE_WEIGHT = 0.25;

    /** The recent size of all workers' frames to the leaf, over that of plain ones. */
    private final AtomicDouble sizeRatio;

    /** The lowest {@code sizeRatio} in the partition. */
    private double warmRatio = 1;

    private double meanRequiredBytes;
    private long startNanos;
    private boolean running;
    private double excess;
    private double share = 1;

    SlowStart(AtomicDouble sizeRatio) {
        this.sizeRatio = sizeRatio;
    }

    /** Updates the share of each leaf. Each of {@code partitions} lists the replicas that are serving. */
    static void updateShares(List<List<SlowStart>> partitions, long nowNanos) {
        List<SlowStart> allLeaves = new ArrayList<>();
        for (List<SlowStart> leaves : partitions) {
            double minRatio = Double.POSITIVE_INFINITY;
            for (SlowStart leaf : leaves) {
                minRatio = Math.min(minRatio, leaf.sizeRatio.get());
            }
            for (SlowStart leaf : leaves) {
                leaf.updateExcess(minRatio, nowNanos);
                allLeaves.add(leaf);
            }
        }
        double limit = MAX_LEAF_EXCESS;
        while (sumExcesses(allLeaves, limit) > MAX_MEAN_EXCESS * allLeaves.size()) {
            limit *= LIMIT_STEP_FACTOR;
        }
        for (SlowStart leaf : allLeaves) {
            leaf.share = leaf.excess <= limit ? 1 : Math.max(limit / leaf.excess, leaf.getMinShare(nowNanos));
        }
    }

    /** Records that an attempt with row reuse is expected to send {@code byteCount} in place of {@code requiredBytes}. */
    public void recordAttempt(long byteCount, int requiredBytes) {
        addSample((double) byteCount / requiredBytes, requiredBytes);
    }

    /** Records a frame that would be plain with a warm cache too. */
    public void recordPlainAttempt(int requiredBytes) {
        addSample(warmRatio, Math.max(1, requiredBytes));
    }

    /** Returns the fraction of its usual calls that the leaf should get. */
    public double getShare() {
        return share;
    }

    /** The leaf counts as cold until its frames prove otherwise. */
    void restart(long nowNanos) {
        startNanos = nowNanos;
        running = true;
        sizeRatio.set(1);
        share = 0;
    }

    /** Weighs by size, because a small request's ratio says little about the cache. */
    private void addSample(double ratio, int requiredBytes) {
        meanRequiredBytes += (meanRequiredBytes == 0 ? 1 : SAMPLE_WEIGHT) * (requiredBytes - meanRequiredBytes);
        double weight = SAMPLE_WEIGHT * requiredBytes / meanRequiredBytes;
        sizeRatio.lazySet(weight * ratio + (1 - weight) * sizeRatio.get());
    }

    private void updateExcess(double minRatio, long nowNanos) {
        warmRatio = minRatio;
        double currentExcess = sizeRatio.get() / minRatio - 1;
        running &= currentExcess > MAX_MEAN_EXCESS && getMinShare(nowNanos) < 1;
        excess = running ? currentExcess : 0;
    }

    private double getMinShare(long nowNanos) {
        return (double) (nowNanos - startNanos) / MAX_DURATION_NANOS;
    }

    private static double sumExcesses(List<SlowStart> leaves, double limit) {
        double sum = 0;
        for (SlowStart leaf : leaves) {
            sum += Math.min(leaf.excess, limit);
        }
        return sum;
    }
}
