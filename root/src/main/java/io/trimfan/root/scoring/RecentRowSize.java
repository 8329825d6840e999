package io.trimfan.root.scoring;

import java.util.concurrent.atomic.AtomicLong;

/** The mean row size of recent requests. It follows a rise at once, and a fall gradually. Thread-safe. */
public final class RecentRowSize {
    private static final long UNKNOWN = -1;

    private final AtomicLong byteCount = new AtomicLong(UNKNOWN);

    public void recordRequest(long meanRowBytes) {
        byteCount.accumulateAndGet(meanRowBytes, (recent, latest) -> Math.max(latest, (recent + latest) / 2));
    }

    public boolean isUnknown() {
        return byteCount.get() == UNKNOWN;
    }

    /** Returns {@code defaultByteCount} if no request has been recorded. */
    public long getBytesOrDefault(long defaultByteCount) {
        long recent = byteCount.get();
        return recent == UNKNOWN ? defaultByteCount : recent;
    }
}
