package io.trimfan.root.engine;

import io.trimfan.root.fetch.RequiredGroups;
import io.trimfan.root.fetch.GroupDemand;
import io.trimfan.root.fetch.RowCache;
import java.util.function.BiConsumer;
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
    private static final RequiredGroups NO_GROUPS = new RequiredGroups(List.of(), List.of(), 0);

    private final List<Integer> fetchSizes = new ArrayList<>();
    private final ManualScheduler scheduler = new ManualScheduler();
    private final WorkerLoad load = new WorkerLoad(0);
    private final List<String> events = new ArrayList<>();
    private final List<Long> waitMillis = new ArrayList<>();
    private final Set<Long> seeds = new HashSet<>();
    private FanOutBatcher batcher = createBatcher(15);
    private long nowMillis;
    private long nextUserId;
    private int frameCount = 40;
    private int frameBytes = 18_000;
    private long scoringMicros = 500;
    private int remainingMillis = 100;
    private int gatherMillis;
    private int concurrencyLimit = 1024;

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
    void batchFetchesInOneCallAndLeavesWhenEveryFetchHasEnded() {
        prepareBatchesOfThree();

        addMember("cached");
        addMember("slow", (slot, member) -> scheduler.schedule(MILLISECONDS.toNanos(2), () -> slot.fillSlot(member)));
        addMember("failed", (slot, _) -> scheduler.schedule(MILLISECONDS.toNanos(3), slot::releaseSlot));
        scheduler.advanceToMillis(nowMillis + 50);

        assertThat(fetchSizes).containsExactly(3);
        assertThat(waitMillis).containsExactly(3L, 3L);
        assertThat(seeds).hasSize(1);
    }

    @Test
    void stalledFetchDelaysTheOthersByHalfAWindow() {
        prepareBatchesOfThree();

        addMember("cached");
        addMember("slow", (slot, member) -> scheduler.schedule(MILLISECONDS.toNanos(20), () -> slot.fillSlot(member)));
        addMember("stalled", (_, _) -> {});
        scheduler.advanceToMillis(nowMillis + 50);

        assertThat(waitMillis).containsExactly(6L, 20L);
    }

    @Test
    void bothWaitsTogetherStayWithinTheOption() {
        prepareBatchesOfThree();

        addMember("cached");
        addMember("stalled", (_, _) -> {});
        scheduler.advanceToMillis(nowMillis + 50);

        assertThat(waitMillis).containsExactly(15L);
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

    @Test
    void batchTakesAQuarterOfTheConcurrencyLimit() {
        concurrencyLimit = 8;
        addRequests(8);
        runSteadyTraffic(1);

        assertThat(seeds).hasSize(200);
    }

    @Test
    void slowLeavesShortenTheWait() {
        gatherMillis = 60;
        addRequests(20);
        runSteadyTraffic(3);

        assertThat(waitMillis).contains(5L).allMatch(millis -> millis <= 5);
    }

    private void prepareBatchesOfThree() {
        addRequests(3);
        runSteadyTraffic(4);
        scheduler.advanceToMillis(nowMillis += 15);
        fetchSizes.clear();
        waitMillis.clear();
        seeds.clear();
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
            addMember("steady");
            batcher.recordCost(frameBytes, scoringMicros * 1000, MILLISECONDS.toNanos(gatherMillis));
        }
    }

    private void addMember(String name) {
        addMember(name, FanOutBatcher.Slot::fillSlot);
    }

    /** {@code fetcher} ends the request's fetch, at once or later. */
    private void addMember(String name, BiConsumer<FanOutBatcher.Slot, FanOutBatcher.Member> fetcher) {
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
        batcher.addRequest((fetches, slot) -> {
            var _ = fetches.lookUpRequest(nextUserId++, new long[0], NO_GROUPS, GroupDemand.REQUIRED_GROUPS, 0);
            fetcher.accept(slot, member);
        }, frameCount, readyNanos + MILLISECONDS.toNanos(remainingMillis));
    }

    private FanOutBatcher createBatcher(int maxWaitMillis) {
        return new FanOutBatcher(
                new WorkerRuntime(scheduler, (_, _) -> {}),
                new RowCache(
                        keys -> {
                            fetchSizes.add(keys.size());
                            return List.of();
                        },
                        1 << 20,
                        scheduler,
                        new SimpleMeterRegistry()),
                new SplittableRandom(1),
                new BatchPolicy(MILLISECONDS.toNanos(maxWaitMillis), () -> concurrencyLimit, 0),
                load,
                new RootMetrics(new SimpleMeterRegistry()));
    }
}
