package io.trimfan.root.admission;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.scoring.ScoreQuery;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionControllerTest {
    private static final long TIMEOUT_NANOS = ScoreQuery.DEFAULT_TIMEOUT.toNanos();
    private static final int CAPACITY_PER_SECOND = 1000;
    private static final ScoreQuery QUERY =
            new ScoreQuery(1, new long[900], InlineFeatures.NONE, ScoreQuery.DEFAULT_TIMEOUT, List.of(), List.of());

    private long nowNanos;
    private final AdmissionController controller = new AdmissionController(() -> nowNanos, new MemoryBudget(1 << 30));
    private final QueueMonitor partition = controller.getPartitionQueue("p0");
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
        assertThat(controller.getLimit()).isEqualTo(AdmissionController.MAX_REQUEST_COUNT);
    }

    @Test
    void lullDoesNotLiftTheLimitAtOnce() {
        offerLoad(2000, 1000);
        offerLoad(300, 300);

        assertThat(offerLoad(2000, 500).timelyCount).isGreaterThan(450);
    }

    @Test
    void backlogThatDrainsAfterAStallIsNotOverload() {
        offerLoad(500, 1000);
        List<RequestPermit> permits =
                Stream.generate(this::startRequest).limit(200).toList();
        nowNanos += MILLISECONDS.toNanos(1000);
        for (RequestPermit permit : permits) {
            nowNanos += MILLISECONDS.toNanos(5);
            partition.recordLatency(nowNanos - permit.getAdmissionNanos());
            permit.release();
        }

        assertThat(controller.isOverloaded()).isFalse();
        assertThat(offerLoad(500, 1000).refusedCount).isZero();
    }

    @Test
    void limitFallsToOneRequestOnSlowLinkAndRecovers() {
        offerLoad(500, 1000);
        for (int index = 1; index <= 100; index++) {
            RequestPermit permit = startRequest();
            nowNanos += TIMEOUT_NANOS;
            // The link is still carrying earlier frames.
            partition.recordLatency(index * TIMEOUT_NANOS);
            partition.recordLatency(index * TIMEOUT_NANOS);
            permit.release();
        }
        assertThat(controller.getLimit()).isEqualTo(1);

        offerLoad(50, 4000);
        assertThat(controller.getLimit()).isEqualTo(AdmissionController.MAX_REQUEST_COUNT);
    }

    @Test
    void stalledUploadsDoNotBlockOtherRequests() {
        assertThat(Stream.generate(controller::tryAdmit).limit(2 * AdmissionController.MAX_REQUEST_COUNT))
                .doesNotContainNull();

        assertThat(offerLoad(500, 1000)).isEqualTo(new Outcome(500, 0));
    }

    @Test
    void stalledUploadsDoNotProlongOverload() {
        offerLoad(2000, 1000);
        nowNanos += TIMEOUT_NANOS;
        queue.forEach(RequestPermit::release);
        queue.clear();
        assertThat(Stream.generate(controller::tryAdmit).limit(200)).doesNotContainNull();

        offerLoad(500, 1500);
        assertThat(offerLoad(500, 1000)).isEqualTo(new Outcome(500, 0));
    }

    @Test
    void bodiesThatArriveAfterTheirDeadlineAreNotOverload() {
        offerLoad(100, 500);
        for (int index = 0; index < 300; index++) {
            queue.add(requireNonNull(controller.tryAdmit()));
            nowNanos += MILLISECONDS.toNanos(10);
            if (queue.size() == 20) {
                RequestPermit permit = queue.remove();
                permit.acceptBody();
                permit.start(QUERY, 40, Catalog.EMPTY);
                permit.release();
            }
            assertThat(controller.isOverloaded()).isFalse();
        }
    }

    /** Scoring takes no time, and the root encodes one response per millisecond. */
    @Test
    void queueOfUnencodedResponsesIsOverload() {
        int timelyCount = 0;
        for (int millis = 0; millis < 3000; millis++) {
            Stream.generate(controller::tryAdmit)
                    .limit(2)
                    .filter(Objects::nonNull)
                    .forEach(permit -> {
                        permit.acceptBody();
                        permit.start(QUERY, 40, Catalog.EMPTY);
                        permit.finishScoring(true);
                        queue.add(permit);
                    });
            nowNanos += MILLISECONDS.toNanos(1);
            RequestPermit permit = queue.poll();
            if (permit != null) {
                permit.release();
                timelyCount += nowNanos - permit.getAdmissionNanos() < TIMEOUT_NANOS && millis >= 1000 ? 1 : 0;
            }
        }

        assertThat(timelyCount).isGreaterThan(2 * CAPACITY_PER_SECOND * 9 / 10);
    }

    /** Every body is read after its deadline, so no response is complete, and each waits 100 ms to be encoded. */
    @Test
    void apiThreadThatIsShortOfCpuIsOverload() {
        for (int step = 0; step < 5 && !controller.isOverloaded(); step++) {
            List<RequestPermit> permits =
                    Stream.generate(controller::tryAdmit).limit(10).toList();
            nowNanos += TIMEOUT_NANOS;
            for (RequestPermit permit : permits) {
                permit.acceptBody();
                permit.start(QUERY, 40, Catalog.EMPTY);
                permit.finishScoring(false);
            }
            nowNanos += MILLISECONDS.toNanos(100);
            permits.forEach(RequestPermit::release);
        }

        assertThat(controller.isOverloaded()).isTrue();
    }

    @Test
    void fewLateAnswersOfAFailingPartitionAreNotOverload() {
        for (int latencyMillis : new int[] {1, 75, 150, 200, 290}) {
            timeOutRequests(2, latencyMillis);
            assertThat(controller.isOverloaded()).isFalse();
        }
    }

    @Test
    void stallWhoseBacklogExpiresOnSlowPartitionIsNotOverload() {
        timeOutRequests(3, 1);
        timeOutRequests(3, 100);
        timeOutRequests(3, 100);
        timeOutRequests(3, 150);
        partition.recordExpiry(MILLISECONDS.toNanos(400));
        timeOutRequests(3, 120);
        timeOutRequests(3, 150);
        assertThat(controller.isOverloaded()).isFalse();
    }

    @Test
    void partitionThatRarelyAnswersIsOverloadedOnceItsDelayHasGrownForLonger() {
        for (int window = 0; window <= 10 && !controller.isOverloaded(); window++) {
            timeOutRequests(1, 75 * window);
        }
        assertThat(controller.isOverloaded()).isTrue();
    }

    @Test
    void growingDelayIsNotOverloadWhileOneReplicaAnswersQuickly() {
        for (int window = 0; window < 20; window++) {
            partition.recordLatency(MILLISECONDS.toNanos(2));
            timeOutRequests(10, 2 + 75 * window);
            assertThat(controller.isOverloaded()).isFalse();
        }
    }

    @Test
    void slowPartitionDoesNotLowerTheLimitOfAnotherBottleneck() {
        QueueMonitor slowPartition = controller.getPartitionQueue("p1");
        slowPartition.recordLatency(MILLISECONDS.toNanos(2));
        offerLoad(2000, 1000);

        int timelyCount = 0;
        for (int step = 0; step < 100; step++) {
            slowPartition.recordLatency(MILLISECONDS.toNanos(80));
            timelyCount += offerLoad(2000, 10).timelyCount;
        }

        assertThat(timelyCount).isGreaterThan(CAPACITY_PER_SECOND * 9 / 10);
        assertThat(controller.getLimit()).isGreaterThan(10);
    }

    @Test
    void congestedLinkRefusesRequestsAndHedgesButIsNotOverload() {
        RequestPermit permit = startRequest();
        controller.getLinkBacklog().addBytes(20_000_000, nowNanos);
        nowNanos += LinkBacklog.MIN_EXCESS_NANOS;

        assertThatThrownBy(() -> permit.acquireLink(false)).hasMessageContaining("network link");
        assertThat(controller.allowsHedges()).isFalse();
        assertThat(controller.isOverloaded()).isFalse();
        assertThat(Stream.generate(this::startRequest).limit(AdmissionController.MAX_REQUEST_COUNT))
                .doesNotContainNull();
    }

    /** New requests overtake those that have waited long, so every window has quick ones. */
    @ParameterizedTest
    @CsvSource({"2, false", "6, true"})
    void repeatedStarvationOfSomeRequestsIsOverload(int burstCount, boolean expectedOverload) {
        for (int burst = 0; burst < burstCount && !controller.isOverloaded(); burst++) {
            List<RequestPermit> permits =
                    Stream.generate(this::startRequest).limit(16).toList();
            nowNanos += TIMEOUT_NANOS * 7 / 8;
            for (int index = 0; index < permits.size(); index++) {
                boolean starved = index % 4 == 0;
                permits.get(index).recordWorkerWait(starved ? TIMEOUT_NANOS * 7 / 8 : 0);
                permits.get(index).finishScoring(!starved);
            }
        }

        assertThat(controller.isOverloaded()).isEqualTo(expectedOverload);
    }

    @Test
    void lateResponseIsRefusedOnlyUnderLoad() {
        RequestPermit lone = startRequest();
        nowNanos += TIMEOUT_NANOS + 1;
        lone.checkDeadline();
        lone.release();

        List<RequestPermit> permits = Stream.generate(this::startRequest)
                .limit(AdmissionController.MIN_LOADED_REQUEST_COUNT)
                .toList();
        nowNanos += TIMEOUT_NANOS;
        permits.forEach(RequestPermit::checkDeadline);
        nowNanos++;
        assertThat(permits)
                .allSatisfy(permit ->
                        assertThatThrownBy(permit::checkDeadline).hasMessageContaining("missed the deadline"));
    }

    @Test
    void shortBurstIsNotRefused() {
        assertThat(offerLoad(80_000, 1).refusedCount).isZero();
        assertThat(offerLoad(800, 2000).refusedCount).isZero();
    }

    @Test
    void repeatedReleaseReturnsOneShare() {
        RequestPermit uploading = requireNonNull(controller.tryAdmit());
        List<RequestPermit> permits = Stream.generate(this::startRequest)
                .limit(AdmissionController.MAX_REQUEST_COUNT)
                .toList();
        permits.getFirst().release();
        permits.getFirst().release();
        queue.add(startRequest());

        assertThat(controller.tryAdmit()).isNull();
        assertThatThrownBy(() -> uploading.start(QUERY, 40, Catalog.EMPTY)).hasMessageContaining("overloaded");
    }

    /** Fills one window with incomplete responses, during which the partition gives {@code answerCount} late answers. */
    private void timeOutRequests(int answerCount, int latencyMillis) {
        List<RequestPermit> permits =
                Stream.generate(this::startRequest).limit(4).toList();
        nowNanos += TIMEOUT_NANOS;
        for (int count = 0; count < answerCount; count++) {
            partition.recordLatency(MILLISECONDS.toNanos(latencyMillis));
        }
        permits.forEach(RequestPermit::release);
    }

    private RequestPermit startRequest() {
        RequestPermit permit = requireNonNull(controller.tryAdmit());
        permit.start(QUERY, 40, Catalog.EMPTY);
        return permit;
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
                    permit.start(QUERY, 40, Catalog.EMPTY);
                    queue.add(permit);
                }
            }
            nowNanos += MILLISECONDS.toNanos(1000) / CAPACITY_PER_SECOND;
            while (!queue.isEmpty()) {
                RequestPermit permit = queue.remove();
                long latencyNanos = nowNanos - permit.getAdmissionNanos();
                if (latencyNanos < TIMEOUT_NANOS) {
                    partition.recordLatency(latencyNanos);
                    permit.finishScoring(true);
                    // The last quarter of the timeout is needed for the slower partitions.
                    timelyCount += latencyNanos < TIMEOUT_NANOS * 3 / 4 ? 1 : 0;
                    break;
                }
                partition.recordExpiry(latencyNanos);
                permit.release();
            }
        }
        return new Outcome(timelyCount, refusedCount);
    }
}
