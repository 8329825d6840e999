package io.trimfan.client;

import com.google.common.collect.Iterables;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One root's connections, load and latency. Thread-safe. */
final class Root {
    // A root that is cut off from its leaves or its store passes health checks, and answers quickly but without scores.
    private static final int STRIKES_FOR_EJECTION = 3;
    private static final Duration EJECTION_DURATION = Duration.ofSeconds(1);

    // Balancing compares latencies as if every call had this deadline, so that slow calls with long ones do not
    // dominate.
    private static final long REFERENCE_DEADLINE_NANOS = Duration.ofMillis(120).toNanos();

    // Bounded, so that a root that was very slow once gets enough requests to correct its estimate.
    private static final double MAX_LATENCY_RATIO = 5;

    // A new root is slower until traffic has compiled its code. Meanwhile, a quarter of the deadline does not count as
    // slow.
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(30);
    private static final int WARM_UP_DEADLINE_DIVISOR = 4;

    // The share of refusals is averaged over about this many calls.
    private static final int REFUSAL_WINDOW = 64;
    // A root that refuses has few open calls. Refusing 1 call in 16 doubles its cost.
    private static final double REFUSAL_COST_FACTOR = 16;
    private static final double OVERLOADED_REFUSAL_SHARE = 0.2;

    private final InetSocketAddress address;
    private final List<RootConnection> connections;
    private final LatencyByDeadline latency = new LatencyByDeadline();
    // A bad answer can be quick, and must not attract traffic, so here it counts as a whole deadline.
    private final LatencyEstimate balancingLatency = new LatencyEstimate();
    private final AtomicInteger strikeCount = new AtomicInteger();
    private volatile double refusalShare;
    private volatile long warmUpEndNanos = System.nanoTime();
    private volatile long ejectionEndNanos = System.nanoTime();

    Root(InetSocketAddress address, int connectionCount, Function<Root, RootConnection> connectionFactory) {
        this.address = address;
        connections = Stream.generate(() -> connectionFactory.apply(this))
                .limit(connectionCount)
                .toList();
        connections.forEach(RootConnection::connect);
    }

    InetSocketAddress getAddress() {
        return address;
    }

    List<RootConnection> getConnections() {
        return connections;
    }

    boolean hasConnection(Predicate<RootConnection> filter) {
        return Iterables.any(connections, filter::test);
    }

    /** Returns the connection with the fewest open calls among those that pass {@code filter}, or else any. */
    RootConnection selectConnection(Predicate<RootConnection> filter) {
        int offset = ThreadLocalRandom.current().nextInt(connections.size());
        RootConnection best = connections.get(offset);
        int minCallCount = Integer.MAX_VALUE;
        for (int index = 0; index < connections.size(); index++) {
            RootConnection connection = connections.get((offset + index) % connections.size());
            if (filter.test(connection) && connection.getOpenCallCount() < minCallCount) {
                best = connection;
                minCallCount = connection.getOpenCallCount();
            }
        }
        return best;
    }

    /** Returns the open calls, multiplied for refusals and for being slower than {@code other}. */
    double computeCost(Root other) {
        double cost = 1;
        for (RootConnection connection : connections) {
            cost += connection.getOpenCallCount();
        }
        cost *= 1 + REFUSAL_COST_FACTOR * refusalShare;
        long otherNanos = other.balancingLatency.getMeanNanos();
        if (otherNanos != 0 && System.nanoTime() - warmUpEndNanos < 0) {
            otherNanos = Math.max(otherNanos, REFERENCE_DEADLINE_NANOS / WARM_UP_DEADLINE_DIVISOR);
        }
        double latencyRatio = otherNanos == 0
                ? 1
                : Math.clamp((double) balancingLatency.getMeanNanos() / otherNanos, 1, MAX_LATENCY_RATIO);
        // Squared, because the share of late responses grows faster than the mean latency.
        return cost * latencyRatio * latencyRatio;
    }

    /** Records that this root has joined or returned. Earlier latencies and refusals probably describe another process. */
    synchronized void recordStart() {
        latency.clearSamples();
        balancingLatency.clearSamples();
        refusalShare = 0;
        warmUpEndNanos = System.nanoTime() + WARM_UP_DURATION.toNanos();
    }

    synchronized void recordAdmission(boolean admitted) {
        refusalShare += ((admitted ? 0 : 1) - refusalShare) / REFUSAL_WINDOW;
    }

    /** Returns whether this root has lately refused so much that another attempt would only add to its load. */
    boolean isOverloaded() {
        return refusalShare > OVERLOADED_REFUSAL_SHARE;
    }

    /** Returns whether most of this root's recent responses to calls with a deadline near {@code deadlineNanos} took
     * less than {@code timeoutNanos}. */
    boolean isLikelyToAnswerWithin(long timeoutNanos, long deadlineNanos) {
        return latency.getUpperBoundNanos(/* deviationFactor= */ 1, deadlineNanos) < timeoutNanos;
    }

    void recordLatency(long latencyNanos, long deadlineNanos) {
        latency.addSample(latencyNanos, deadlineNanos);
        balancingLatency.addSample(
                Math.round((double) latencyNanos * REFERENCE_DEADLINE_NANOS / Math.max(1, deadlineNanos)));
    }

    void recordBadAnswer(long latencyNanos, long deadlineNanos) {
        latency.addSample(latencyNanos, deadlineNanos);
        balancingLatency.addSample(REFERENCE_DEADLINE_NANOS);
    }

    /** Records that this root's response was degraded, and another root's response to the same request was better. */
    void addStrike() {
        if (strikeCount.incrementAndGet() >= STRIKES_FOR_EJECTION) {
            ejectionEndNanos = System.nanoTime() + EJECTION_DURATION.toNanos();
        }
    }

    void clearStrikes() {
        strikeCount.set(0);
    }

    boolean isEjected() {
        return System.nanoTime() - ejectionEndNanos < 0;
    }
}
