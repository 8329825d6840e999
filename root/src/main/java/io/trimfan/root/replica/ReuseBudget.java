package io.trimfan.root.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/**
 * Decides whether a connection may try row reuse. Keys make a frame larger than a plain one when the leaf lacks most
 * rows, so a trial must be paid for in advance: from the savings of earlier frames, or from 2% of plain frames' bytes.
 * Those occasional trials also warm a cold cache.
 */
public final class ReuseBudget {
    private static final double ALLOWED_RATIO = 1.02;
    /** The query hash, key, length and padding of a row that turns out not to be cached. */
    private static final int MAX_OVERHEAD_BYTES_PER_ROW = 27;
    /** Bounds how long past savings keep reuse on after the traffic has changed. */
    private static final int MAX_SAVED_FRAME_COUNT = 2;

    private double balanceBytes;

    /** Whether a payload is large enough, compared with its keys, for reuse to save much. */
    public static boolean canSaveBytes(int rowCount, int requiredBytes) {
        return rowCount * MAX_OVERHEAD_BYTES_PER_ROW <= requiredBytes / 3;
    }

    public boolean isReuseAffordable(int rowCount) {
        return balanceBytes >= rowCount * MAX_OVERHEAD_BYTES_PER_ROW;
    }

    /**
     * Turns a recorded transfer into a loss, because a plain frame had to follow it. Only the credit that it received is
     * taken back. Otherwise the savings that the cap discarded would be charged again, and keep reuse off for far longer.
     */
    public void recordFailure(int sentBytes, double creditBytes) {
        balanceBytes -= creditBytes + sentBytes;
    }

    /** Returns the change of the balance. */
    @CanIgnoreReturnValue
    public double recordTransfer(int sentBytes, int requiredBytes) {
        double creditBytes = Math.min(
                ALLOWED_RATIO * requiredBytes - sentBytes,
                Math.max(0, (double) MAX_SAVED_FRAME_COUNT * requiredBytes - balanceBytes));
        balanceBytes += creditBytes;
        return creditBytes;
    }
}
