package io.trimfan.bench.fault;

import com.google.common.collect.Maps;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.StealPeriod;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.bench.workload.Event;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Carries out a {@link Event.Steal} event, by pausing and resuming processes many times per second. */
final class StealRunner {
    /** Pauses or resumes one node. Thread-safe. */
    @FunctionalInterface
    interface NodePauser {
        void setPaused(String nodeId, boolean isPaused);
    }

    private final Event.Steal event;
    private final List<List<String>> nodeIdsByRole;
    private final RandomGenerator random;
    private final NodePauser pauser;

    StealRunner(Event.Steal event, List<List<String>> nodeIdsByRole, RandomGenerator random, NodePauser pauser) {
        this.event = event;
        this.nodeIdsByRole = nodeIdsByRole;
        this.random = random;
        this.pauser = pauser;
    }

    /** Returns at the end of the event or the traffic, with every node resumed. */
    List<StealPeriod> runPeriods(TrialClock clock) {
        List<StealPeriod> periods = new ArrayList<>();
        double eventEnd = Math.min(event.atSeconds() + event.durationSeconds(), clock.getDurationSeconds());
        for (double start = event.atSeconds(); start < eventEnd && clock.isRunning(); start += event.periodSeconds()) {
            periods.add(runPeriod(start, Math.min(start + event.periodSeconds(), eventEnd), clock));
        }
        return periods;
    }

    /** Returns the share of its time that each drawn node is to lose. */
    Map<String, Double> drawVictims() {
        Map<String, Double> fractionByNode = new TreeMap<>();
        for (List<String> nodeIds : nodeIdsByRole) {
            List<String> shuffled = new ArrayList<>(nodeIds);
            Collections.shuffle(shuffled, random);
            // Random rounding keeps the mean for a role with few nodes.
            int count = (int) (event.nodeFraction().drawFraction(random) * nodeIds.size() + random.nextDouble());
            shuffled.stream()
                    .limit(count)
                    .forEach(id -> fractionByNode.put(id, event.timeFraction().drawFraction(random)));
        }
        return fractionByNode;
    }

    private StealPeriod runPeriod(double start, double end, TrialClock clock) {
        Map<String, CompletableFuture<Double>> pausedSecondsByNode = new TreeMap<>();
        drawVictims().forEach((id, fraction) -> {
            RandomGenerator pauseRandom = new SplittableRandom(random.nextLong());
            pausedSecondsByNode.put(
                    id,
                    CompletableFuture.supplyAsync(
                            () -> stealTime(id, fraction, end, clock, pauseRandom),
                            Thread.ofPlatform().name("steal").daemon()::start));
        });
        double actualEnd = clock.waitForSecond(end) ? end : BenchClock.getSeconds() - clock.getOrigin();
        Map<String, Double> fractionByNode = new TreeMap<>(
                Maps.transformValues(pausedSecondsByNode, seconds -> seconds.join() / (actualEnd - start)));
        int nodeCount = nodeIdsByRole.stream().mapToInt(List::size).sum();
        return new StealPeriod(
                start,
                actualEnd,
                fractionByNode,
                fractionByNode.values().stream().reduce(0.0, Double::sum) / nodeCount);
    }

    /** Returns the seconds for which the node was paused. A pause that lasts too long is followed by a longer run. */
    private double stealTime(String id, double fraction, double end, TrialClock clock, RandomGenerator pauseRandom) {
        double start = BenchClock.getSeconds() - clock.getOrigin();
        double pausedSeconds = 0;
        for (double second = start;
                clock.waitForSecond(Math.min(second, end)) && second < end;
                second = start + pausedSeconds / fraction) {
            double pausedAt = BenchClock.getSeconds();
            double duration = event.meanPauseMillis() / 1000 * pauseRandom.nextExponential();
            pauser.setPaused(id, true);
            try {
                BenchClock.sleepUntil(Math.min(pausedAt + duration, clock.getOrigin() + end));
            } finally {
                pauser.setPaused(id, false);
            }
            pausedSeconds += BenchClock.getSeconds() - pausedAt;
        }
        return pausedSeconds;
    }
}
