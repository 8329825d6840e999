package io.trimfan.root.replica;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Limits the hedges to one leaf to a share of the bytes that its own requests require, which keeps the leaf's traffic
 * within 1.1 times those bytes. Thread-safe.
 *
 * <p>Ordinary stragglers spend the balance as fast as it accrues. A hedge away from a replica that has gone silent may
 * therefore overdraw it, by enough for every lane to discover the fault.
 */
final class HedgeBudget {
    /** Frame headers take up to 6% of a 1 KB payload, which leaves this much. */
    private static final double SHARE = 0.03;

    private final int burstFrameCount;

    @GuardedBy("this")
    private double balanceBytes;

    HedgeBudget(int laneCount) {
        burstFrameCount = 2 * laneCount + 2;
    }

    synchronized void recordFirstAttempt(int requiredBytes) {
        if (balanceBytes < (double) burstFrameCount * requiredBytes) {
            balanceBytes += SHARE * requiredBytes;
        }
    }

    synchronized boolean tryWithdraw(int bytes, boolean overdraftAllowed) {
        double minBalanceBytes = overdraftAllowed ? -(double) burstFrameCount * bytes : 0;
        if (balanceBytes - bytes < minBalanceBytes) {
            return false;
        }
        balanceBytes -= bytes;
        return true;
    }
}
