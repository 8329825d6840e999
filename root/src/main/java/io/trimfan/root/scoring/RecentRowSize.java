package io.trimfan.root.scoring;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/** The mean and the total row size of recent requests. Each follows a rise at once, and a fall gradually. Thread-safe. */
public final class RecentRowSize {
    private static final long UNKNOWN = -1;

    /** The mean of a few rows, such as one very large one, is no estimate for a request with many more. */
    private static final int MAX_EXTRAPOLATION_FACTOR = 2;

    @GuardedBy("this")
    private long meanBytes = UNKNOWN;

    @GuardedBy("this")
    private long totalBytes;

    public synchronized void recordRequest(long meanRowBytes, int rowCount) {
        meanBytes = updateEstimate(meanBytes, meanRowBytes);
        totalBytes = updateEstimate(totalBytes, meanRowBytes * rowCount);
    }

    public synchronized boolean isUnknown() {
        return meanBytes == UNKNOWN;
    }

    /** Returns the size of {@code rowCount} rows, which have {@code defaultRowBytes} each if no request has been recorded. */
    public synchronized long estimateBytes(int rowCount, long defaultRowBytes) {
        return isUnknown()
                ? rowCount * defaultRowBytes
                : Math.min(rowCount * meanBytes, MAX_EXTRAPOLATION_FACTOR * totalBytes);
    }

    /** Whether {@code rowCount} rows of the mean size exceed both {@code byteCount} and their estimate. */
    public synchronized boolean mayExceedEstimate(int rowCount, long byteCount) {
        return rowCount * meanBytes > Math.max(byteCount, estimateBytes(rowCount, 0));
    }

    private static long updateEstimate(long recent, long latest) {
        return Math.max(latest, (recent + latest) / 2);
    }
}
