package io.trimfan.client;

import io.trimfan.client.SimulatedBalancer.Environment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The policies that journal/slow-roots.md compares. */
enum BalancingPolicy {
    CURRENT,
    RELEASE_0_2,
    WITHOUT_HEDGES,
    WITHOUT_REPORTS,
    WITHOUT_PROBES,
    SUBSET_OF_30;

    SimulatedBalancer createBalancer(Environment environment) {
        return switch (this) {
            case CURRENT -> new SimulatedBalancer(environment);
            case RELEASE_0_2 -> new MeanLatencyBalancer(environment);
            case WITHOUT_HEDGES ->
                new SimulatedBalancer(environment) {
                    @Override
                    long getHedgeDelayNanos() {
                        return DEADLINE_NANOS;
                    }
                };
            case WITHOUT_REPORTS ->
                new SimulatedBalancer(environment) {
                    @Override
                    void recordReport(int index, long delayNanos) {}

                    @Override
                    void sendProbe(int index) {}
                };
            case WITHOUT_PROBES ->
                new SimulatedBalancer(environment) {
                    @Override
                    void sendProbe(int index) {}
                };
            case SUBSET_OF_30 -> new SubsetBalancer(environment);
        };
    }

    private static final class SubsetBalancer extends SimulatedBalancer {
        private final List<SimulatedRoot> subset;

        SubsetBalancer(Environment environment) {
            super(environment);
            List<SimulatedRoot> shuffled = new ArrayList<>(roots);
            Collections.shuffle(shuffled, environment.random());
            subset = shuffled.subList(0, Math.min(30, shuffled.size()));
        }

        @Override
        int selectRoot(int usedIndex) {
            return selectAmong(subset, usedIndex);
        }
    }

    /** Draws two roots, weighted by open calls and squared mean latency, and hedges above the mean plus four deviations. */
    private static final class MeanLatencyBalancer extends SimulatedBalancer {
        private static final class Estimate {
            double meanNanos;
            double deviationNanos;

            void addSample(long latencyNanos) {
                meanNanos = meanNanos == 0 ? (double) latencyNanos : meanNanos;
                deviationNanos += (Math.abs(latencyNanos - meanNanos) - deviationNanos) / 16;
                meanNanos += (latencyNanos - meanNanos) / 16;
            }
        }

        private final Estimate overall = new Estimate();
        private final List<Estimate> estimates =
                Stream.generate(Estimate::new).limit(roots.size()).toList();

        MeanLatencyBalancer(Environment environment) {
            super(environment);
        }

        @Override
        int selectRoot(int usedIndex) {
            RandomGenerator random = environment.random();
            int[] pair = random.ints(0, roots.size())
                    .filter(index -> index != usedIndex)
                    .distinct()
                    .limit(Math.min(2, roots.size() - (usedIndex < 0 ? 0 : 1)))
                    .toArray();
            int other = pair[pair.length - 1];
            double cost = computeCost(pair[0], other);
            return random.nextDouble() * (cost + computeCost(other, pair[0])) < cost ? other : pair[0];
        }

        private double computeCost(int index, int otherIndex) {
            double otherNanos = estimates.get(otherIndex).meanNanos;
            double ratio = otherNanos == 0 ? 1 : Math.clamp(estimates.get(index).meanNanos / otherNanos, 1, 5);
            return roots.get(index).getLoadFactor() * ratio * ratio;
        }

        @Override
        void recordLatency(int index, long latencyNanos, boolean isWinner) {
            estimates.get(index).addSample(latencyNanos);
            if (isWinner) {
                overall.addSample(latencyNanos);
            }
        }

        @Override
        long getHedgeDelayNanos() {
            // It checked every 10 ms.
            double delayNanos = Math.max(DEADLINE_NANOS / 3.0, overall.meanNanos + 4 * overall.deviationNanos);
            return (long) (Math.ceil(delayNanos / 1e7) * 1e7);
        }

        @Override
        boolean isHedgeLikelyToEnd(int index, long remainingNanos) {
            return estimates.get(index).meanNanos + estimates.get(index).deviationNanos < remainingNanos;
        }
    }
}
