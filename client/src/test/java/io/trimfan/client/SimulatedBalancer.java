package io.trimfan.client;

import io.trimfan.balance.PeerSample;
import io.trimfan.client.RetryPolicy.CallClass;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One client's decisions in the {@link BalancingModel}, made by the classes of the real client. Subclasses are the policies that it is compared with. */
class SimulatedBalancer {
    static final long DEADLINE_NANOS = 120_000_000;
    private static final int REQUEST_BYTES = 50_000;
    private static final CallClass CALL_CLASS = CallClass.of(Set.of(), DEADLINE_NANOS, REQUEST_BYTES);

    /** What a balancer gets from the model. {@code prober} sends a health check to the root with that index. */
    record Environment(int rootCount, LongSupplier clock, RandomGenerator random, IntConsumer prober) {}

    final class SimulatedRoot extends RootLoad {
        final int index;

        SimulatedRoot(int index) {
            super(0);
            this.index = index;
        }

        @Override
        void requestReport() {
            sendProbe(index);
        }
    }

    final Environment environment;
    final List<SimulatedRoot> roots;
    private final RetryPolicy policy;

    SimulatedBalancer(Environment environment) {
        this.environment = environment;
        roots = IntStream.range(0, environment.rootCount())
                .mapToObj(SimulatedRoot::new)
                .toList();
        policy = new RetryPolicy(environment.clock());
    }

    /** {@code usedIndex} is the root of the first attempt, or -1. */
    int selectRoot(int usedIndex) {
        return selectAmong(roots, usedIndex);
    }

    final int selectAmong(List<SimulatedRoot> candidates, int usedIndex) {
        return PeerSample.selectPeer(candidates, root -> root.index != usedIndex, getNanos(), environment.random())
                .index;
    }

    void sendProbe(int index) {
        environment.prober().accept(index);
    }

    void recordReport(int index, long delayNanos) {
        roots.get(index).recordReport(delayNanos, getNanos());
    }

    void recordLatency(int index, long latencyNanos, boolean isWinner) {
        roots.get(index).recordLatency(latencyNanos, DEADLINE_NANOS, getNanos());
        if (isWinner) {
            policy.recordLatency(CALL_CLASS, latencyNanos);
        }
    }

    long getHedgeDelayNanos() {
        return Math.max(DEADLINE_NANOS / 3, policy.drawSlowAgeNanos(CALL_CLASS, DEADLINE_NANOS, environment.random()));
    }

    boolean isHedgeLikelyToEnd(int index, long remainingNanos) {
        return policy.isHedgeLikelyToEnd(CALL_CLASS, remainingNanos);
    }

    final void recordRequest() {
        policy.recordRequest(REQUEST_BYTES);
    }

    final boolean tryAcquireHedge() {
        return policy.tryAcquireAttempt(RetryPolicy.Reason.SLOW, REQUEST_BYTES);
    }

    final long getNanos() {
        return environment.clock().getAsLong();
    }
}
