package io.trimfan.root.admission;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.scoring.ScoreQuery;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionControllerTest {
    private static final long TIMEOUT_NANOS = ScoreQuery.DEFAULT_TIMEOUT.toNanos();
    private static final int CAPACITY_PER_SECOND = 1000;
    private static final int CANDIDATE_COUNT = 900;
    private static final List<String> PARTITIONS = List.of("p0", "p1");
    private static final ScoreQuery QUERY = new ScoreQuery(
            1, new long[CANDIDATE_COUNT], InlineFeatures.NONE, ScoreQuery.DEFAULT_TIMEOUT, List.of(), List.of());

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
            recordAnswer(partition, nowNanos - permit.getAdmissionNanos());
            permit.release();
        }

        assertThat(controller.isOverloaded()).isFalse();
        assertThat(offerLoad(500, 1000).refusedCount).isZero();
    }

    @Test
    void rateFallsBelowTheThroughputOfASlowLinkAndRecovers() {
        offerLoad(500, 1000);
        int admittedCount = 0;
        for (int index = 1; index <= 50; index++) {
            RequestPermit permit = controller.tryAdmit();
            if (permit != null) {
                permit.start(QUERY, PARTITIONS, Catalog.EMPTY);
                permit.release();
                admittedCount += index > 10 ? 1 : 0;
            }
            nowNanos += TIMEOUT_NANOS;
            // The link is still carrying earlier frames.
            recordAnswer(partition, index * TIMEOUT_NANOS);
            recordAnswer(partition, index * TIMEOUT_NANOS);
        }
        assertThat(admittedCount).isBetween(1, 10);

        offerLoad(50, 2000);
        assertThat(offerLoad(50, 2000).refusedCount).isZero();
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
                permit.start(QUERY, PARTITIONS, Catalog.EMPTY);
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
                        permit.start(QUERY, PARTITIONS, Catalog.EMPTY);
                        permit.finishScoring();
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

    /** Every body is read after its deadline, and the root needs 150 ms to encode the responses of 120 ms. */
    @Test
    void apiThreadThatIsShortOfCpuIsOverload() {
        assertThatThrownBy(() -> {
                    for (int step = 0; step < 5; step++) {
                        List<RequestPermit> permits =
                                Stream.generate(controller::tryAdmit).limit(10).toList();
                        nowNanos += TIMEOUT_NANOS;
                        for (RequestPermit permit : permits) {
                            permit.acceptBody();
                            permit.start(QUERY, PARTITIONS, Catalog.EMPTY);
                            permit.finishScoring();
                        }
                        for (RequestPermit permit : permits) {
                            nowNanos += MILLISECONDS.toNanos(15);
                            permit.release();
                        }
                    }
                })
                .hasMessageContaining("overloaded");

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
        partition.recordExpiry(CANDIDATE_COUNT, MILLISECONDS.toNanos(400), nowNanos);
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
            recordAnswer(partition, MILLISECONDS.toNanos(2));
            timeOutRequests(10, 2 + 75 * window);
            assertThat(controller.isOverloaded()).isFalse();
        }
    }

    @Test
    void slowPartitionDoesNotLowerTheLimitOfAnotherBottleneck() {
        QueueMonitor slowPartition = controller.getPartitionQueue("p1");
        recordAnswer(slowPartition, MILLISECONDS.toNanos(2));
        offerLoad(2000, 1000);

        int timelyCount = 0;
        for (int step = 0; step < 100; step++) {
            recordAnswer(slowPartition, MILLISECONDS.toNanos(80));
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

    /** The thread finishes one request per millisecond, the newest first, so that some never wait. */
    @ParameterizedTest
    @CsvSource({"2, 100", "5, 40", "10, 30"})
    void backlogOfTheThreadsIsRefusedAtOnceAndStaysShort(int loadFactor, int maxDetectionMillis) {
        Deque<RequestPermit> waiting = new ArrayDeque<>();
        for (int millis = 1; millis <= 500; millis++) {
            for (int count = 0; count < loadFactor; count++) {
                RequestPermit permit = controller.tryAdmit();
                if (permit != null) {
                    permit.start(QUERY, PARTITIONS, Catalog.EMPTY);
                    waiting.push(permit);
                }
            }
            nowNanos += MILLISECONDS.toNanos(1);
            waiting.pop().release();
            assertThat(controller.isOverloaded() || millis < maxDetectionMillis).isTrue();
        }

        assertThat(waiting).hasSizeBetween(10, 30);
    }

    /** A request takes 2 ms, and one arrives every 5 ms. */
    @ParameterizedTest
    @ValueSource(ints = {20, 60, 100})
    void repeatedPausesOfTheThreadsCauseNoRefusal(int pauseMillis) {
        for (int millis = 0; millis < 5000; millis++) {
            if (millis % 5 == 0) {
                RequestPermit permit = startRequest();
                permit.setWaiting(true);
                queue.add(permit);
            }
            nowNanos += MILLISECONDS.toNanos(1);
            if (millis % 500 >= pauseMillis && millis % 2 == 0 && !queue.isEmpty()) {
                queue.remove().release();
            }
        }

        assertThat(controller.isOverloaded()).isFalse();
    }

    /** The delay does not grow, since other roots keep the queue full, and every tenth frame meets an idle thread. A quarter of the requests fail. */
    @ParameterizedTest
    @CsvSource({"75, 1000, true", "75, 200, false", "30, 5000, false"})
    void reportedQueueIsOverloadIfItIsLongAndLasts(int queueMillis, int durationMillis, boolean expectedOverload) {
        for (int index = 0; index < durationMillis / 5; index++) {
            nowNanos += MILLISECONDS.toNanos(5);
            var _ = controller.tryAdmit();
            long queueNanos = index % 10 == 0 ? 0 : MILLISECONDS.toNanos(queueMillis);
            partition.recordAnswer(CANDIDATE_COUNT, queueNanos, queueNanos, nowNanos);
            boolean hasExpiry = index % 4 == 1;
            if (hasExpiry) {
                partition.recordExpiry(CANDIDATE_COUNT, queueNanos, nowNanos);
            }
            controller.recordOutcome(false, hasExpiry ? List.of("p0") : List.of());
        }

        assertThat(controller.isOverloaded()).isEqualTo(expectedOverload);
    }

    @Test
    void limitOfAPartitionEndsWhenItStopsAnswering() {
        offerLoad(2000, 1000);
        assertThat(controller.isOverloaded()).isTrue();

        nowNanos += MILLISECONDS.toNanos(2200);

        assertThat(Stream.generate(this::startRequest).limit(100)).doesNotContainNull();
        assertThat(controller.isOverloaded()).isFalse();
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
    void onlyAStandingQueueInTheSocketsIsRefused() {
        for (long elapsedNanos = 0; elapsedNanos < SocketBacklog.MIN_DURATION_NANOS; ) {
            assertThat(controller.allowsSocketWait(TIMEOUT_NANOS / 2)).isTrue();
            elapsedNanos += MILLISECONDS.toNanos(10);
            nowNanos += MILLISECONDS.toNanos(10);
        }
        assertThat(controller.allowsSocketWait(TIMEOUT_NANOS / 2)).isFalse();
        assertThat(controller.allowsSocketWait(TIMEOUT_NANOS / 8)).isTrue();

        nowNanos += MILLISECONDS.toNanos(500);

        assertThat(controller.allowsSocketWait(MILLISECONDS.toNanos(500))).isTrue();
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
        assertThatThrownBy(() -> uploading.start(QUERY, PARTITIONS, Catalog.EMPTY))
                .hasMessageContaining("overloaded");
    }

    /** Fills one window with incomplete responses, during which the partition gives {@code answerCount} late answers. */
    private void timeOutRequests(int answerCount, int latencyMillis) {
        List<RequestPermit> permits =
                Stream.generate(this::startRequest).limit(4).toList();
        nowNanos += TIMEOUT_NANOS;
        for (int count = 0; count < answerCount; count++) {
            recordAnswer(partition, MILLISECONDS.toNanos(latencyMillis));
        }
        permits.forEach(RequestPermit::release);
    }

    private void recordAnswer(QueueMonitor monitor, long delayNanos) {
        monitor.recordAnswer(CANDIDATE_COUNT, delayNanos, /* queueNanos= */ 0, nowNanos);
    }

    private RequestPermit startRequest() {
        RequestPermit permit = requireNonNull(controller.tryAdmit());
        permit.start(QUERY, PARTITIONS, Catalog.EMPTY);
        permit.setWaiting(false);
        return permit;
    }

    /** Drives a partition that completes one request per millisecond, and drops expired ones at no cost. */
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
                    permit.start(QUERY, PARTITIONS, Catalog.EMPTY);
                    permit.setWaiting(false);
                    queue.add(permit);
                }
            }
            nowNanos += MILLISECONDS.toNanos(1000) / CAPACITY_PER_SECOND;
            while (!queue.isEmpty()) {
                RequestPermit permit = queue.remove();
                long latencyNanos = nowNanos - permit.getAdmissionNanos();
                if (latencyNanos < TIMEOUT_NANOS) {
                    partition.recordAnswer(CANDIDATE_COUNT, latencyNanos, latencyNanos, nowNanos);
                    permit.finishScoring();
                    // The last quarter of the timeout is needed for the slower partitions.
                    timelyCount += latencyNanos < TIMEOUT_NANOS * 3 / 4 ? 1 : 0;
                    break;
                }
                partition.recordExpiry(CANDIDATE_COUNT, latencyNanos, nowNanos);
                controller.recordOutcome(false, List.of("p0"));
                permit.release();
            }
        }
        return new Outcome(timelyCount, refusedCount);
    }
}
