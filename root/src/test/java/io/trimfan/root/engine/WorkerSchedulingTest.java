package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkerSchedulingTest {
    private final ManualScheduler scheduler = new ManualScheduler();
    private final List<String> events = new ArrayList<>();

    @Test
    void workerTakesRequestsWhileItsWorkOnThemDoesNotOverlap() {
        WorkerLoad load = new WorkerLoad(0);
        IntStream.range(0, 100).forEach(_ -> load.recordSends(1_000_000, 25_000));

        assertThat(load.tryAddRequest(0)).isTrue();
        assertThat(load.tryAddRequest(1_500_000)).isFalse();
        assertThat(load.tryAddRequest(2_000_000)).isTrue();
    }

    @Test
    void workerThatSendsLargeFramesTakesOneRequestAtATime() {
        WorkerLoad load = new WorkerLoad(0);
        IntStream.range(0, 100).forEach(_ -> load.recordSends(1_000_000, 250_000));

        assertThat(load.tryAddRequest(0)).isTrue();
        assertThat(load.tryAddRequest(5_000_000)).isFalse();

        load.removeRequest();
        assertThat(load.tryAddRequest(5_000_000)).isTrue();
    }

    @Test
    void workerIsFullWhileManyRequestsWaitForLeaves() {
        WorkerLoad load = new WorkerLoad(0);
        assertThat(LongStream.range(0, 10).map(MILLISECONDS::toNanos).filter(load::tryAddRequest))
                .hasSize(6);

        load.removeRequest();
        assertThat(load.tryAddRequest(MILLISECONDS.toNanos(10))).isTrue();
    }

    @Test
    void workerWithALargeRequestTakesNoOtherUntilItEnds() {
        WorkerLoad load = new WorkerLoad(0);
        load.addRequest(0);
        load.addLargeRows();
        load.addRequest(0);
        assertThat(load.tryAddRequest(MILLISECONDS.toNanos(100))).isFalse();

        load.removeLargeRows();
        load.removeRequest();
        assertThat(load.tryAddRequest(MILLISECONDS.toNanos(200))).isTrue();
        assertThat(load.tryAddRequest(MILLISECONDS.toNanos(210))).isTrue();
    }

    @Test
    void oneLargeRequestIsMoreLoadThanManySmallOnes() {
        WorkerLoad largeRowLoad = new WorkerLoad(0);
        largeRowLoad.addRequest(0);
        largeRowLoad.addLargeRows();
        WorkerLoad smallRowLoad = new WorkerLoad(0);
        LongStream.range(0, 10).forEach(smallRowLoad::addRequest);

        assertThat(WorkerLoad.LEAST_LOADED_FIRST.compare(smallRowLoad, largeRowLoad))
                .isNegative();
    }

    @Test
    void fanOutsStartAtOnceWithoutAnInterval() {
        FanOutBatcher batcher = createBatcher(0);
        batcher.addMember(createMember("a"));
        batcher.addMember(createMember("b"));

        assertThat(events).containsExactly("plan a", "send a", "plan b", "send b");
    }

    @Test
    void fanOutsWithinTheIntervalAllPlanBeforeAnySends() {
        FanOutBatcher batcher = createBatcher(1_000);
        Stream.of("a", "b", "c").map(this::createMember).forEach(batcher::addMember);
        assertThat(events).containsExactly("plan a", "send a");

        Iterables.getOnlyElement(scheduler.tasks).run();
        assertThat(events).containsExactly("plan a", "send a", "plan b", "plan c", "send b", "send c");
    }

    private FanOutBatcher createBatcher(long intervalNanos) {
        return new FanOutBatcher(scheduler, (_, _) -> {}, new SplittableRandom(1), intervalNanos);
    }

    private FanOutBatcher.Member createMember(String name) {
        return () -> {
            events.add("plan " + name);
            return () -> events.add("send " + name);
        };
    }

    private static final class ManualScheduler implements Scheduler {
        final List<Runnable> tasks = new ArrayList<>();

        @Override
        public long getNanoTime() {
            return 0;
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public ScheduledTask schedule(long delayNanos, Runnable task) {
            tasks.add(task);
            return () -> tasks.remove(task);
        }
    }
}
