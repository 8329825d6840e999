package io.trimfan.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.StealPeriod;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.bench.workload.Event;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StealRunnerTest {
    private static final Event.FractionRange TIME_FRACTION = new Event.FractionRange(0.2, 0.6);
    private static final List<String> ROOTS = List.of("r0", "r1");
    private static final List<String> LEAVES =
            IntStream.range(0, 60).mapToObj(index -> "leaf" + index).toList();

    @Test
    void eachPeriodDrawsOtherNodesOfEveryRole() {
        StealRunner runner = new StealRunner(
                createEvent(new Event.FractionRange(1 / 6.0, 1 / 3.0)),
                List.of(ROOTS, LEAVES),
                new SplittableRandom(1),
                (_, _) -> {});
        Multiset<String> victims = HashMultiset.create();
        for (int period = 0; period < 1000; period++) {
            Map<String, Double> fractionByNode = runner.drawVictims();
            assertThat(fractionByNode.keySet()).filteredOn(LEAVES::contains).hasSizeBetween(10, 20);
            assertThat(fractionByNode.values()).allMatch(fraction -> fraction >= 0.2 && fraction <= 0.6);
            victims.addAll(fractionByNode.keySet());
        }
        assertThat(Iterables.concat(ROOTS, LEAVES))
                .allSatisfy(id -> assertThat(victims.count(id)).isBetween(190, 310));
    }

    @Test
    void everyPauseEndsBeforeTheEventDoes() {
        List<Boolean> states = new CopyOnWriteArrayList<>();
        StealRunner runner = new StealRunner(
                createEvent(new Event.FractionRange(1, 1)),
                List.of(List.of("r0")),
                new SplittableRandom(1),
                (_, isPaused) -> states.add(isPaused));

        List<StealPeriod> periods = runner.runPeriods(new TrialClock(BenchClock.getSeconds(), 600));

        assertThat(periods).extracting(StealPeriod::endSecond).containsExactly(1.0, 1.5);
        assertThat(Lists.partition(states, 2)).containsOnly(List.of(true, false));
        assertThat(periods).anyMatch(period -> period.meanFraction() > 0);
    }

    private static Event.Steal createEvent(Event.FractionRange nodeFraction) {
        return new Event.Steal(0, 1.5, List.of(Event.Role.LEAF), nodeFraction, TIME_FRACTION, 1, 10);
    }
}
