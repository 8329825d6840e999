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

/** One root's connections, and whether it is ejected. Thread-safe. */
final class Root extends RootLoad {
    // A root that is cut off from its leaves or its store passes health checks, and answers quickly but without scores.
    private static final int STRIKES_FOR_EJECTION = 3;
    private static final Duration EJECTION_DURATION = Duration.ofSeconds(1);

    private final InetSocketAddress address;
    private final List<RootConnection> connections;
    private final AtomicInteger strikeCount = new AtomicInteger();
    private volatile long ejectionEndNanos = System.nanoTime();

    Root(InetSocketAddress address, int connectionCount, Function<Root, RootConnection> connectionFactory) {
        super(System.nanoTime());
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

    @Override
    void requestReport() {
        selectConnection(RootConnection::isAvailable).requestReport();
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
