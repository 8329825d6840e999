package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.root.engine.AdmissionController.RequestPermit;
import io.trimfan.root.replica.FrameCounters;
import io.trimfan.root.scoring.ScoreQuery;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private static final long TIMEOUT_NANOS = ScoreQuery.DEFAULT_TIMEOUT.toNanos();
    private static final int CAPACITY_PER_SECOND = 1000;

    private long nowNanos;
    private final AdmissionController controller =
            new AdmissionController(() -> nowNanos, () -> FrameCounters.Totals.ZERO);
    private final Queue<RequestPermit> queue = new ArrayDeque<>();

    private record Outcome(int timelyCount, int refusedCount) {}

    @Test
    void overloadIsRefusedWhileThroughputStaysNearCapacity() {
        assertThat(offerLoad(500, 1000).refusedCount).isZero();

        Outcome overload = offerLoad(10_000, 10_000);
        assertThat(overload.timelyCount).isGreaterThan(85 * 10 * CAPACITY_PER_SECOND / 100);
        assertThat(overload.refusedCount).isGreaterThan(80_000);

        assertThat(offerLoad(500, 500).refusedCount).isLessThan(10);
        assertThat(offerLoad(500, 2000)).isEqualTo(new Outcome(1000, 0));
        assertThat(controller.getLimit()).isEqualTo(AdmissionController.MAX_LIMIT);
    }

    @Test
    void lullDoesNotLiftTheLimitAtOnce() {
        offerLoad(2000, 1000);
        offerLoad(300, 300);
        assertThat(controller.isOverloaded()).isFalse();

        assertThat(offerLoad(2000, 500).timelyCount).isGreaterThan(450);
    }

    @Test
    void admissionAboveTheLimitDoesNotEndOverload() {
        recordLatencies(100, TIMEOUT_NANOS);
        assertThat(controller.tryAdmit()).isNotNull();
        nowNanos += SECONDS.toNanos(1);
        assertThat(controller.tryAdmit()).isNotNull();

        assertThat(controller.isOverloaded()).isTrue();
    }

    @Test
    void backlogThatDrainsAfterAStallIsNotOverload() {
        List<RequestPermit> permits =
                Stream.generate(controller::tryAdmit).limit(200).toList();
        nowNanos += SECONDS.toNanos(1);
        for (RequestPermit permit : permits) {
            nowNanos += SECONDS.toNanos(1) / 200;
            permit.recordResponseLatency(nowNanos, TIMEOUT_NANOS);
        }

        assertThat(controller.isOverloaded()).isFalse();
    }

    @Test
    void limitFallsToOneRequestOnSlowLinkAndRecovers() {
        recordLatencies(100, TIMEOUT_NANOS);
        assertThat(controller.getLimit()).isEqualTo(1);

        recordLatencies(200, TIMEOUT_NANOS / 20);
        assertThat(controller.getLimit()).isEqualTo(AdmissionController.MAX_LIMIT);
    }

    @Test
    void stalledUploadDoesNotBlockOtherRequests() {
        recordLatencies(100, TIMEOUT_NANOS);
        assertThat(controller.tryAdmit()).isNotNull();
        assertThat(controller.tryAdmit()).isNull();

        offerLoad(500, 1500);
        assertThat(offerLoad(500, 1000)).isEqualTo(new Outcome(500, 0));
    }

    @Test
    void shortBurstIsNotRefused() {
        assertThat(offerLoad(80_000, 1).refusedCount).isZero();
        assertThat(offerLoad(800, 2000).refusedCount).isZero();
    }

    @Test
    void repeatedReleaseReturnsOneShare() {
        List<RequestPermit> permits = Stream.generate(controller::tryAdmit)
                .limit(AdmissionController.MAX_LIMIT)
                .toList();
        permits.getFirst().release();
        permits.getFirst().release();
        assertThat(controller.tryAdmit()).isNotNull();
        assertThat(controller.tryAdmit()).isNull();
    }

    private void recordLatencies(int sampleCount, long latencyNanos) {
        for (int index = 0; index < sampleCount; index++) {
            nowNanos += SECONDS.toNanos(1) / 50;
            RequestPermit permit = requireNonNull(controller.tryAdmit());
            permit.recordSize(900, 40);
            permit.recordResponseLatency(latencyNanos, TIMEOUT_NANOS);
        }
    }

    /** Drives a server that completes one request per millisecond, and drops expired ones at no cost. */
    private Outcome offerLoad(int requestsPerSecond, int durationMillis) {
        int offeredCount = 0;
        int timelyCount = 0;
        int refusedCount = 0;
        for (long millis = 1; millis <= durationMillis; millis++) {
            for (; offeredCount < millis * requestsPerSecond / 1000; offeredCount++) {
                RequestPermit permit = controller.tryAdmit();
                if (permit == null) {
                    refusedCount++;
                } else {
                    permit.recordSize(900, 40);
                    queue.add(permit);
                }
            }
            nowNanos += SECONDS.toNanos(1) / CAPACITY_PER_SECOND;
            while (!queue.isEmpty()) {
                RequestPermit permit = queue.remove();
                long latencyNanos = nowNanos - permit.getAdmissionNanos();
                permit.recordResponseLatency(latencyNanos, TIMEOUT_NANOS);
                if (latencyNanos < TIMEOUT_NANOS) {
                    // The last quarter of the timeout is needed for the slower partitions.
                    timelyCount += latencyNanos < TIMEOUT_NANOS * 3 / 4 ? 1 : 0;
                    break;
                }
            }
        }
        return new Outcome(timelyCount, refusedCount);
    }
}
