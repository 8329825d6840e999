package io.trimfan.root.replica;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/** Keeps the bytes that one root sends to one leaf within 1.1 times those that its model requires. Thread-safe. */
public final class ByteBudget {
    /*
     * A request is credited a little more than its plain frame costs, and a resident frame is no larger. A hedge is sent only
     * after its size has been reserved from the balance. So each root keeps the bound by itself, and the leaf spends on its stream
     * only what all roots have left. The reservation must also fit the savings of the last 30 s alone, so that a busy period
     * or an earlier version pays for no frames to a leaf that now requires few bytes.
     */

    /** With the header, which is 6.3% of the smallest payload that the bound covers, this stays under 1.1. */
    private static final double ALLOWED_RATIO = 1.03;

    static final int FRAME_HEADER_BYTES = 63;

    /** Steady state begins this long after a leaf's version has changed. */
    private static final int WINDOW_SECONDS = 30;

    /** Bounds a burst of other frames. */
    private final int maxBalanceFrameCount;

    private final TrafficClock clock;

    /** The credit less the sent bytes of each second in the window, as a ring. */
    @GuardedBy("this")
    private final long[] savedBytesBySecond = new long[WINDOW_SECONDS];

    @GuardedBy("this")
    private long windowSavedBytes;

    @GuardedBy("this")
    private long latestSecond;

    @GuardedBy("this")
    private double balanceBytes;

    @GuardedBy("this")
    private double reservedBytes;

    ByteBudget(int eventLoopCount, TrafficClock clock) {
        this.clock = clock;
        maxBalanceFrameCount = 2 * eventLoopCount + 2;
    }

    /** Opens the account of one attempt. Only a request's {@code firstRouting} to a partition is credited. */
    public Account openAccount(boolean firstRouting, long nowNanos) {
        clock.recordCall(nowNanos);
        return new Account(firstRouting);
    }

    /** Whether an attempt that is not credited could now reserve a frame of {@code payloadSize}. */
    public synchronized boolean hasSavings(long payloadSize) {
        return FRAME_HEADER_BYTES + payloadSize <= getAvailableBytes();
    }

    @GuardedBy("this")
    private double getAvailableBytes() {
        advanceWindow();
        return Math.max(0, Math.min(balanceBytes, (double) windowSavedBytes) - reservedBytes);
    }

    @GuardedBy("this")
    private void addToWindow(long savedBytes) {
        advanceWindow();
        savedBytesBySecond[(int) (latestSecond % WINDOW_SECONDS)] += savedBytes;
        windowSavedBytes += savedBytes;
    }

    @GuardedBy("this")
    private void advanceWindow() {
        long second = clock.getSecond();
        latestSecond = Math.max(latestSecond, second - WINDOW_SECONDS);
        while (latestSecond < second) {
            int index = (int) (++latestSecond % WINDOW_SECONDS);
            windowSavedBytes -= savedBytesBySecond[index];
            savedBytesBySecond[index] = 0;
        }
    }

    /** The bytes of one attempt, which are settled when it is closed. Only one thread accesses it. */
    public final class Account {
        private final boolean firstRouting;
        private int requiredBytes;
        private long sentBytes;
        private double reservationBytes;

        private Account(boolean firstRouting) {
            this.firstRouting = firstRouting;
        }

        public boolean isFirstRouting() {
            return firstRouting;
        }

        /** Reserves a further frame of {@code payloadSize} in place of any reserved so far, if the balance suffices. */
        public boolean tryReserveFrame(int frameRequiredBytes, long payloadSize) {
            double bytes = (double) (sentBytes + FRAME_HEADER_BYTES + payloadSize) - getAllowance(frameRequiredBytes);
            double addedBytes = Math.max(0, bytes) - reservationBytes;
            synchronized (ByteBudget.this) {
                if (addedBytes > getAvailableBytes()) {
                    return false;
                }
                reservedBytes += addedBytes;
            }
            reservationBytes += addedBytes;
            return true;
        }

        /** {@code frameRequiredBytes} must be exact or a lower bound. An estimate would pay for bytes that the bound does not allow. */
        public void recordFrame(int payloadSize, int frameRequiredBytes) {
            sentBytes += FRAME_HEADER_BYTES + payloadSize;
            recordRequiredBytes(frameRequiredBytes);
        }

        /** Raises the lower bound of the attempt's required bytes to {@code byteCount}. */
        public void recordRequiredBytes(int byteCount) {
            requiredBytes = Math.max(requiredBytes, byteCount);
        }

        public int getRequiredBytes() {
            return requiredBytes;
        }

        /** Call once. */
        public void close() {
            double netBytes = sentBytes == 0 ? 0 : getAllowance(requiredBytes) - (double) sentBytes;
            synchronized (ByteBudget.this) {
                // Reserved bytes do not count towards the limit, so that it does not bound the frames in flight.
                double limitBytes = (double) maxBalanceFrameCount * requiredBytes + reservedBytes;
                balanceBytes += Math.min(netBytes, Math.max(0, limitBytes - balanceBytes));
                addToWindow((long) Math.floor(netBytes));
                reservedBytes -= reservationBytes;
            }
        }

        private double getAllowance(int frameRequiredBytes) {
            return firstRouting ? ALLOWED_RATIO * frameRequiredBytes + FRAME_HEADER_BYTES : 0;
        }
    }
}
