package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.transport.ManualScheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FanOutBatcherTest {
    private final ManualScheduler scheduler = new ManualScheduler();
    private final WorkerLoad load = new WorkerLoad(0);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> events = new ArrayList<>();
    private final List<Long> waitMillis = new ArrayList<>();
    private final Set<Long> seeds = new HashSet<>();
    private FanOutBatcher batcher = createBatcher(15);
    private long nowMillis;
    private int frameCount = 40;
    private int frameBytes = 18_000;
    private long scoringMicros = 500;
    private int remainingMillis = 100;
    private int gatherMillis;
    private int fetchMillis;
    private int declinedCount;
    private double preemptedFraction;

    @ParameterizedTest
    @CsvSource({
        // The main job's rate, a higher one, and lower ones.
        "4, 40, 12, 4",
        "1, 40, 6, 7",
        "20, 40, 0, 1",
        "10, 4, 0, 1",
        // Few partitions have few messages to save.
        "3, 3, 3, 2"
    })
    void waitFollowsTheRateOfFrames(int gapMillis, int partitionCount, long expectedWaitMillis, int expectedSize) {
        frameCount = partitionCount;
        addRequests(20);
        runSteadyTraffic(gapMillis);

        assertThat(waitMillis.stream().mapToLong(Long::longValue).max()).hasValue(expectedWaitMillis);
        assertThat(Math.round((double) waitMillis.size() / seeds.size())).isEqualTo(expectedSize);
    }

    @Test
    void batchPlansEveryMemberWithOneSeedBeforeAnySends() {
        addRequests(2);
        runSteadyTraffic(4);
        scheduler.advanceToMillis(nowMillis += 15);
        events.clear();
        seeds.clear();

        addMember("a");
        addMember("b");

        assertThat(events).containsExactly("plan a", "plan b", "send a", "send b", "await a", "await b");
        assertThat(seeds).hasSize(1);
    }

    @Test
    void memberWithAShortDeadlineStartsItsBatchEarly() {
        addRequests(20);
        runSteadyTraffic(4);
        scheduler.advanceToMillis(nowMillis += 15);
        waitMillis.clear();

        addMember("long");
        remainingMillis = 48;
        addMember("short");
        scheduler.advanceToMillis(nowMillis + 50);

        assertThat(waitMillis).containsExactly(6L, 6L);
    }

    @Test
    void firstRequestAfterAPauseDoesNotWait() {
        addRequests(20);
        runSteadyTraffic(4);
        scheduler.advanceToMillis(nowMillis += 500);
        events.clear();

        addMember("a");

        assertThat(events).contains("send a");
    }

    @ParameterizedTest
    @CsvSource({
        // A single caller, large frames, a slow model, and the option's value 0.
        "1, 18000, 500, 15",
        "20, 250000, 500, 15",
        "20, 18000, 5000, 15",
        "20, 18000, 500, 0"
    })
    void noRequestWaitsInVain(int requestCount, int byteCount, long micros, int maxWaitMillis) {
        batcher = createBatcher(maxWaitMillis);
        addRequests(requestCount);
        frameBytes = byteCount;
        scoringMicros = micros;
        runSteadyTraffic(2);

        assertThat(waitMillis).hasSize(400).containsOnly(0L);
    }

    @ParameterizedTest
    @CsvSource({"60, 10", "80, 5", "100, 0"})
    void slowLeavesShortenTheWait(int leafMillis, long maxWaitMillis) {
        gatherMillis = leafMillis;
        addRequests(20);
        runSteadyTraffic(3);

        assertThat(waitMillis).contains(maxWaitMillis).allMatch(millis -> millis <= maxWaitMillis);
    }

    @Test
    void preemptedLeavesDoNotShrinkTheBatches() {
        preemptedFraction = 0.1;
        addRequests(20);
        runSteadyTraffic(4);

        assertThat(seeds).hasSizeBetween(100, 101);
    }

    @Test
    void requestsThatWentToOtherWorkersCountAsArrivals() {
        declinedCount = 3;
        addRequests(30);
        runSteadyTraffic(20);

        assertThat(waitMillis).containsOnly(12L);
    }

    @ParameterizedTest
    @CsvSource({"0, 12", "10, 2", "20, 0"})
    void slowFetchCountsAsWaiting(int millis, long expectedWaitMillis) {
        addRequests(20);
        runSteadyTraffic(4);
        scheduler.advanceToMillis(nowMillis += 15);
        waitMillis.clear();

        fetchMillis = millis;
        addMember("a");
        scheduler.advanceToMillis(nowMillis + 50);

        assertThat(waitMillis).containsExactly(expectedWaitMillis);
    }

    private void addRequests(int requestCount) {
        IntStream.range(0, requestCount).forEach(load::addRequest);
    }

    /** Leaves the records of the last 400 fan-outs. */
    private void runSteadyTraffic(int gapMillis) {
        for (int index = 0; index < 800; index++) {
            if (index == 400) {
                waitMillis.clear();
                seeds.clear();
            }
            scheduler.advanceToMillis(nowMillis += gapMillis);
            IntStream.range(0, declinedCount).forEach(_ -> load.tryAddRequest(scheduler.getNanoTime()));
            addMember("steady");
            recordCost();
        }
    }

    private void recordCost() {
        long scoringNanos = 0;
        for (int partition = 0; partition < frameCount; partition++) {
            long micros = scoringMicros + (random.nextDouble() < preemptedFraction ? 10_000 : 0);
            scoringNanos = Math.max(scoringNanos, batcher.getPolicy().recordScoring("p" + partition, micros * 1000));
        }
        batcher.getPolicy().recordCost(frameBytes, 0, scoringNanos, MILLISECONDS.toNanos(gatherMillis));
    }

    private void addMember(String name) {
        long readyNanos = scheduler.getNanoTime();
        FanOutBatcher.Member member = new FanOutBatcher.Member() {
            @Override
            public void planSends(long batchSeed) {
                events.add("plan " + name);
                seeds.add(batchSeed);
            }

            @Override
            public void sendFrames() {
                events.add("send " + name);
            }

            @Override
            public void awaitAnswers(long sentNanos) {
                events.add("await " + name);
                waitMillis.add(NANOSECONDS.toMillis(sentNanos - readyNanos));
            }
        };
        batcher.addMember(
                member,
                frameCount,
                readyNanos - MILLISECONDS.toNanos(fetchMillis),
                readyNanos + MILLISECONDS.toNanos(remainingMillis));
    }

    private FanOutBatcher createBatcher(int maxWaitMillis) {
        return new FanOutBatcher(
                new WorkerRuntime(scheduler, (_, _) -> {}),
                new SplittableRandom(1),
                new BatchPolicy(MILLISECONDS.toNanos(maxWaitMillis), 0),
                load,
                new RootMetrics(new SimpleMeterRegistry()));
    }
}
