package io.trimfan.root.replica;

import java.util.concurrent.atomic.LongAdder;

/** Counts the bytes of a root's request frames, including those answered after their deadline. Thread-safe. */
public final class FrameCounters {
    /**
     * The bytes of the frames that were sent, and of those that were answered.
     *
     * @param overdueBytes the part of {@code answeredBytes} whose request had ended before the answer
     */
    public record Totals(long sentBytes, long answeredBytes, long overdueBytes) {
        public static final Totals ZERO = new Totals(0, 0, 0);

        public Totals subtractTotals(Totals other) {
            return new Totals(
                    sentBytes - other.sentBytes,
                    answeredBytes - other.answeredBytes,
                    overdueBytes - other.overdueBytes);
        }
    }

    private final LongAdder sentBytes = new LongAdder();
    private final LongAdder answeredBytes = new LongAdder();
    private final LongAdder overdueBytes = new LongAdder();

    public Totals getTotals() {
        return new Totals(sentBytes.sum(), answeredBytes.sum(), overdueBytes.sum());
    }

    void recordSend(int frameLength) {
        sentBytes.add(frameLength);
    }

    void recordAnswer(int frameLength, boolean overdue) {
        answeredBytes.add(frameLength);
        if (overdue) {
            overdueBytes.add(frameLength);
        }
    }
}
