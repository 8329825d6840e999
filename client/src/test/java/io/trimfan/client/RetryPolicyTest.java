package io.trimfan.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.client.RetryPolicy.CallClass;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetryPolicyTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int SMALL_BYTES = 800;

    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private final RetryPolicy policy = new RetryPolicy(() -> nowNanos);

    @Test
    void eachCauseHasItsOwnBudget() {
        for (int count = 0; count < 500; count++) {
            policy.recordRequest(SMALL_BYTES);
        }
        assertThat(acquireAll(RetryPolicy.Reason.REFUSED)).isEqualTo(1000);
        assertThat(acquireAll(RetryPolicy.Reason.SLOW)).isEqualTo(64 + 20);
        assertThat(acquireAll(RetryPolicy.Reason.BAD_ANSWER)).isEqualTo(16 + 10);
        assertThat(acquireAll(RetryPolicy.Reason.STALLED)).isEqualTo(256);
        assertThat(acquireAll(RetryPolicy.Reason.UNAVAILABLE)).isZero();
        assertThat(acquireAll(RetryPolicy.Reason.REFUSED)).isEqualTo(1000);

        for (int count = 0; count < 100; count++) {
            policy.recordRequest(SMALL_BYTES);
        }
        assertThat(acquireAll(RetryPolicy.Reason.SLOW)).isEqualTo(4);
        assertThat(acquireAll(RetryPolicy.Reason.BAD_ANSWER)).isEqualTo(2);
        assertThat(acquireAll(RetryPolicy.Reason.UNAVAILABLE)).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"10, 25, 40, true", "10, 25, 24, false", "20, 80, 60, false"})
    void onlyUnusualLatencyIsHedged(int minMillis, int maxMillis, int elapsedMillis, boolean expected) {
        new SplittableRandom(1)
                .longs(200, minMillis * MILLISECOND, maxMillis * MILLISECOND)
                .forEach(latencyNanos -> recordLatency(latencyNanos, 120 * MILLISECOND, Set.of(), SMALL_BYTES));
        assertThat(isUnusuallySlow(elapsedMillis * MILLISECOND, 120 * MILLISECOND, Set.of()))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"10, 25, 70, true", "10, 25, 10, false", "30, 90, 40, false", "30, 90, 200, true"})
    void hedgeNeedsTimeInWhichCallsHaveEnded(int minMillis, int maxMillis, int remainingMillis, boolean expected) {
        CallClass callClass = CallClass.of(Set.of(), 120 * MILLISECOND, SMALL_BYTES);
        new SplittableRandom(1)
                .longs(200, minMillis * MILLISECOND, maxMillis * MILLISECOND)
                .forEach(latencyNanos -> policy.recordLatency(callClass, latencyNanos));

        assertThat(policy.isHedgeLikelyToEnd(callClass, remainingMillis * MILLISECOND))
                .isEqualTo(expected);
    }

    @Test
    void equalLatencyWithTwoDeadlinesIsEstimatedExactlyForBoth() {
        List<CallClass> classes = List.of(
                CallClass.of(Set.of(), 120 * MILLISECOND, SMALL_BYTES),
                CallClass.of(Set.of(), 600 * MILLISECOND, SMALL_BYTES));
        for (int count = 0; count < 100; count++) {
            classes.forEach(callClass -> policy.recordLatency(callClass, 40 * MILLISECOND));
        }

        for (CallClass callClass : classes) {
            assertThat(policy.isHedgeLikelyToEnd(callClass, 39 * MILLISECOND)).isFalse();
            assertThat(policy.isHedgeLikelyToEnd(callClass, 41 * MILLISECOND)).isTrue();
        }
    }

    /** Other models' calls could pay for far more hedges, which all would go to this model's leaves. */
    @ParameterizedTest
    @ValueSource(ints = {10, 50})
    void fewCallsAreHedgedInTimeIfManyAreLate(int latePercent) {
        long deadlineNanos = 120 * MILLISECOND;
        for (int count = 0; count < 1000; count++) {
            recordLatency((count % 100 < latePercent ? 110 : 20) * MILLISECOND, deadlineNanos, Set.of(), SMALL_BYTES);
        }

        long hedgeCount = IntStream.range(0, 10_000)
                .filter(count ->
                        count % 100 < latePercent && isUnusuallySlow(80 * MILLISECOND, deadlineNanos, Set.of()))
                .count();

        assertThat(hedgeCount).isBetween(250L, 350L);
    }

    /** Calls with a deadline of 1 s take 330 ms, and alternate with other calls. */
    @ParameterizedTest
    @CsvSource({"5000, 330", "30000, 1", "30000, 9000", "120, 5"})
    void callsWithAnotherDeadlineDoNotChangeWhatIsSlow(int otherDeadlineMillis, int otherLatencyMillis) {
        long deadlineNanos = 1000 * MILLISECOND;
        for (int count = 0; count < 100; count++) {
            recordLatency(330 * MILLISECOND, deadlineNanos, Set.of(), SMALL_BYTES);
            recordLatency(otherLatencyMillis * MILLISECOND, otherDeadlineMillis * MILLISECOND, Set.of(), SMALL_BYTES);
        }

        assertThat(isUnusuallySlow(320 * MILLISECOND, deadlineNanos, Set.of())).isFalse();
        assertThat(isUnusuallySlow(340 * MILLISECOND, deadlineNanos, Set.of())).isTrue();
    }

    /** Every 20th request is slow. After a minute without hedges, all of those ask for one. */
    @ParameterizedTest
    @ValueSource(ints = {SMALL_BYTES, 8 * SMALL_BYTES, 40 * SMALL_BYTES})
    void hedgesOfAny30SecondsAddAtMostSixPercentOfTheBytes(int slowBytes) {
        long requestBytes = 0;
        long hedgedBytes = 0;
        for (int index = -6000; index < 3000; index++) {
            nowNanos += 10 * MILLISECOND;
            int byteCount = index % 20 == 0 ? slowBytes : SMALL_BYTES;
            policy.recordRequest(byteCount);
            if (index >= 0) {
                requestBytes += byteCount;
                hedgedBytes +=
                        index % 20 == 0 && policy.tryAcquireAttempt(RetryPolicy.Reason.SLOW, byteCount) ? byteCount : 0;
            }
        }

        assertThat((double) hedgedBytes / requestBytes).isBetween(0.02, 0.06);
    }

    @Test
    void clientWithFewCallsHedgesOnlyRequestsOfItsUsualSize() {
        for (int count = 0; count < 100; count++) {
            nowNanos += 1000 * MILLISECOND;
            policy.recordRequest(SMALL_BYTES);
        }

        assertThat(policy.tryAcquireAttempt(RetryPolicy.Reason.SLOW, 8 * SMALL_BYTES))
                .isFalse();
        assertThat(acquireAll(RetryPolicy.Reason.SLOW)).isEqualTo(64 + 4);
    }

    /** For 30 s, 100 calls per second go to a fast model, and 3 to a slow one. */
    @Test
    void hedgesAddAtMostTenPercentToTheCallsOfASlowerModel() {
        long deadlineNanos = 1000 * MILLISECOND;
        int slowCallCount = 0;
        int hedgeCount = 0;
        for (int index = 1; index <= 3090; index++) {
            nowNanos += 10 * MILLISECOND;
            boolean isSlowModel = index % 34 == 0;
            Set<String> models = Set.of(isSlowModel ? "slow" : "fast");
            long latencyNanos = (isSlowModel ? 400 : 5) * MILLISECOND;
            policy.recordRequest(SMALL_BYTES);
            if (isSlowModel) {
                slowCallCount++;
                if (isUnusuallySlow(latencyNanos - MILLISECOND, deadlineNanos, models)
                        && policy.tryAcquireAttempt(RetryPolicy.Reason.SLOW, SMALL_BYTES)) {
                    hedgeCount++;
                }
            }
            recordLatency(latencyNanos, deadlineNanos, models, SMALL_BYTES);
        }

        assertThat(hedgeCount).isLessThanOrEqualTo(slowCallCount / 10);
    }

    @Test
    void burstOfLargeRequestsDoesNotMakeTheirSizeUsual() {
        IntStream.range(0, 400).forEach(index -> policy.recordRequest(index < 300 ? SMALL_BYTES : 20 * SMALL_BYTES));

        assertThat(IntStream.range(0, 100)
                        .filter(_ -> policy.tryAcquireAttempt(RetryPolicy.Reason.SLOW, 20 * SMALL_BYTES))
                        .count())
                .isEqualTo(4);
    }

    /** 50 small calls take 5 ms, and are followed by 2 large ones per second. */
    @ParameterizedTest
    @CsvSource({"0, 5, false", "50, 5, true", "50, 100, false"})
    void largeRequestIsHedgedIfItsSizeDoesNotExplainItsDelay(int largeCallCount, int latencyMillis, boolean expected) {
        long deadlineNanos = 400 * MILLISECOND;
        int largeBytes = 50 * SMALL_BYTES;
        for (int index = -50; index < largeCallCount; index++) {
            nowNanos += 500 * MILLISECOND;
            int byteCount = index < 0 ? SMALL_BYTES : largeBytes;
            policy.recordRequest(byteCount);
            recordLatency((index < 0 ? 5 : latencyMillis) * MILLISECOND, deadlineNanos, Set.of(), byteCount);
        }

        RetryPolicy.Reason reason =
                policy.isSlowForSize(CallClass.of(Set.of(), deadlineNanos, largeBytes), 150 * MILLISECOND)
                        ? RetryPolicy.Reason.SLOW_FOR_SIZE
                        : RetryPolicy.Reason.SLOW;
        assertThat(policy.tryAcquireAttempt(reason, largeBytes)).isEqualTo(expected);
    }

    @Test
    @ExpectedToFail("K343: a burst that is most of a new client's calls has its usual size, and spends its savings")
    void hedgesAddAtMostTenPercentToTheFirstBurstOfANewClient() {
        IntStream.range(0, 106).forEach(index -> policy.recordRequest(index < 6 ? SMALL_BYTES : 20 * SMALL_BYTES));

        assertThat(IntStream.range(0, 100)
                        .filter(_ -> isUnusuallySlow(340 * MILLISECOND, 1000 * MILLISECOND, Set.of("slow"))
                                && policy.tryAcquireAttempt(RetryPolicy.Reason.SLOW, 20 * SMALL_BYTES))
                        .count())
                .isLessThanOrEqualTo(10);
    }

    private void recordLatency(long latencyNanos, long deadlineNanos, Set<String> targetNames, int byteCount) {
        policy.recordLatency(CallClass.of(targetNames, deadlineNanos, byteCount), latencyNanos);
    }

    private boolean isUnusuallySlow(long ageNanos, long deadlineNanos, Set<String> targetNames) {
        return ageNanos
                >= policy.drawSlowAgeNanos(
                        CallClass.of(targetNames, deadlineNanos, SMALL_BYTES), deadlineNanos, random);
    }

    private long acquireAll(RetryPolicy.Reason reason) {
        return IntStream.range(0, 1000)
                .filter(_ -> policy.tryAcquireAttempt(reason, SMALL_BYTES))
                .count();
    }
}
