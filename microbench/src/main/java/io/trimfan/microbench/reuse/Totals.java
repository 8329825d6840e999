package io.trimfan.microbench.reuse;

/** What one root has exchanged with one leaf during an interval. */
final class Totals {
    static final String HEADER = "sent MB | received MB | one exchange | changes | mirror resets";

    /** The simulated leaf stands for one leaf of each partition. */
    private static final int PARTITION_COUNT = 40;

    long requestCount;
    long exchangeCount;
    long sentBytes;
    long receivedBytes;
    long changeCount;
    long resetCount;

    /** Returns the bytes and changes per request to all partitions. A frame takes one exchange or two. */
    String formatRow() {
        double scale = (double) PARTITION_COUNT / requestCount;
        return "%.2f | %.2f | %.1f%% | %,.0f | %d"
                .formatted(
                        sentBytes * scale / 1e6,
                        receivedBytes * scale / 1e6,
                        100 * (2 - (double) exchangeCount / requestCount),
                        changeCount * scale,
                        resetCount);
    }
}
