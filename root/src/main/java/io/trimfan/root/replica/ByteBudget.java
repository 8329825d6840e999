package io.trimfan.root.replica;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Keeps the bytes sent to one leaf within 1.1 times those that its model requires. Each request earns its required bytes and a
 * little more, and every frame is paid for. Hedges and reuse frames that are larger than plain ones need savings. Thread-safe.
 */
public final class ByteBudget {
    /** Frame headers are not charged. They take up to 6.3% of a 1 KB payload, which leaves this much. */
    private static final double ALLOWED_RATIO = 1.03;

    /** Bounds how long past savings count, and the debt of a fault. It lets every lane discover a silent replica. */
    private final int burstFrameCount;

    @GuardedBy("this")
    private double balanceBytes;

    ByteBudget(int laneCount) {
        burstFrameCount = 2 * laneCount + 2;
    }

    /** Returns the bytes that a request earns if it is first routed to this leaf. */
    public static double getAllowance(int requiredBytes) {
        return ALLOWED_RATIO * requiredBytes;
    }

    public synchronized boolean canSpend(double bytes) {
        return bytes <= Math.max(0, balanceBytes);
    }

    /** Like {@link #canSpend}, but allows a debt of a few frames of this size. */
    public synchronized boolean canBorrow(double bytes) {
        return balanceBytes - bytes >= -burstFrameCount * bytes;
    }

    /**
     * Adds {@code bytes}, which may be negative. Returns the part that exceeded the limit on savings, from which a later frame of
     * the same request may still be paid.
     */
    public synchronized double addBytes(double bytes, int requiredBytes) {
        double addedBytes = Math.min(bytes, Math.max(0, (double) burstFrameCount * requiredBytes - balanceBytes));
        balanceBytes += addedBytes;
        return bytes - addedBytes;
    }
}
