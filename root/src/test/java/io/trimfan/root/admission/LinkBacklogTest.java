package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkBacklogTest {
    private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(120);
    private static final int FRAMES_PER_REQUEST = 40;
    private static final int DURATION_SECONDS = 20;

    private record Frame(int length, long answerNanos) {}

    private record Outcome(int admittedCount, int refusedCount, double meanWaitMillis) {}

    private final LinkBacklog backlog = new LinkBacklog(0);

    @ParameterizedTest
    @CsvSource({"350, 3000, 200", "350, 1000, 700", "2000, 10000, 400"})
    void saturatedLinkStaysBusyWithAShortQueue(int linkMegabytes, int requestKilobytes, int requestsPerSecond) {
        Outcome outcome = offerLoad(linkMegabytes, requestKilobytes, requestsPerSecond, /* leafMillis= */ 1);

        int capacity = DURATION_SECONDS * 1000 * linkMegabytes / requestKilobytes;
        assertThat(outcome.admittedCount).isGreaterThan(capacity * 9 / 10);
        assertThat(outcome.meanWaitMillis).isLessThan(25);
    }

    @ParameterizedTest
    @CsvSource({"350, 1000, 200, 1", "350, 10000, 5, 1", "2000, 10000, 80, 1", "2000, 1000, 400, 50"})
    void linkWithSpareCapacityCausesNoRefusal(
            int linkMegabytes, int requestKilobytes, int requestsPerSecond, int leafMillis) {
        assertThat(offerLoad(linkMegabytes, requestKilobytes, requestsPerSecond, leafMillis).refusedCount)
                .isZero();
    }

    @Test
    void onlyLastingExcessIsRefusedUntilTheLinkRecovers() {
        long excessNanos = LinkBacklog.MIN_EXCESS_NANOS;
        backlog.addBytes(5_000_001, 0);
        assertThat(backlog.tryAdmit(TIMEOUT_NANOS, false, excessNanos - 1)).isTrue();
        assertThat(backlog.tryAdmit(2 * TIMEOUT_NANOS, false, excessNanos)).isTrue();
        assertThat(backlog.tryAdmit(TIMEOUT_NANOS, false, excessNanos)).isFalse();

        backlog.addBytes(-1, excessNanos);
        assertThat(backlog.tryAdmit(TIMEOUT_NANOS, false, excessNanos)).isTrue();
        assertThat(backlog.isCongested(excessNanos + LinkBacklog.RECOVERY_NANOS - 1))
                .isTrue();
        assertThat(backlog.isCongested(excessNanos + LinkBacklog.RECOVERY_NANOS))
                .isFalse();
    }

    @Test
    void backlogOfLargeRowsRefusesOnlyLargeRequests() {
        assertThat(backlog.tryAdmit(TIMEOUT_NANOS, true, 0)).isTrue();
        backlog.addBytes(59_000_000, 0);

        assertThat(backlog.tryAdmit(TIMEOUT_NANOS, true, LinkBacklog.MIN_EXCESS_NANOS))
                .isFalse();
        assertThat(backlog.tryAdmit(TIMEOUT_NANOS, false, LinkBacklog.MIN_EXCESS_NANOS))
                .isTrue();
        assertThat(backlog.tryAdmit(TIMEOUT_NANOS, false, LinkBacklog.LARGE_REQUEST_NANOS))
                .isFalse();
    }

    /** Sends Poisson arrivals over a link of {@code linkMegabytes} per second, to leaves that answer after {@code leafMillis}. */
    private Outcome offerLoad(int linkMegabytes, int requestKilobytes, int requestsPerSecond, int leafMillis) {
        SplittableRandom random = new SplittableRandom(1);
        Queue<Frame> frames = new ArrayDeque<>();
        int frameLength = 1000 * requestKilobytes / FRAMES_PER_REQUEST;
        long leafNanos = MILLISECONDS.toNanos(leafMillis);
        long linkIdleNanos = 0;
        long waitSumNanos = 0;
        int admittedCount = 0;
        int refusedCount = 0;
        for (long nowNanos = 0;
                nowNanos < DURATION_SECONDS * 1e9;
                nowNanos += (long) (1e9 * random.nextExponential() / requestsPerSecond)) {
            while (!frames.isEmpty() && frames.peek().answerNanos <= nowNanos) {
                Frame frame = frames.remove();
                backlog.recordDelivery(frame.length, leafNanos, frame.answerNanos);
                backlog.addBytes(-frame.length, frame.answerNanos);
            }
            if (!backlog.tryAdmit(TIMEOUT_NANOS, false, nowNanos)) {
                // The first second measures the link.
                refusedCount += nowNanos > 1e9 ? 1 : 0;
                continue;
            }
            admittedCount++;
            linkIdleNanos = Math.max(linkIdleNanos, nowNanos);
            waitSumNanos += linkIdleNanos - nowNanos;
            for (int count = 0; count < FRAMES_PER_REQUEST; count++) {
                linkIdleNanos += 1000L * frameLength / linkMegabytes;
                frames.add(new Frame(frameLength, linkIdleNanos + leafNanos));
                backlog.recordSend(frameLength);
                backlog.addBytes(frameLength, nowNanos);
            }
        }
        return new Outcome(admittedCount, refusedCount, waitSumNanos / 1e6 / admittedCount);
    }
}
