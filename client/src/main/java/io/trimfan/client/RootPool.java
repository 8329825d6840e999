package io.trimfan.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Maps;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The current roots: follows a resolver, and selects the connection for each attempt. Thread-safe. */
final class RootPool implements AutoCloseable {
    private static final System.Logger LOGGER = System.getLogger(RootPool.class.getName());

    private final Supplier<Set<InetSocketAddress>> resolver;
    private final Function<InetSocketAddress, Root> rootFactory;
    private final ScheduledExecutorService discovery = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("trimfan-discovery").daemon().factory());
    private volatile List<Root> roots = List.of();

    RootPool(
            Supplier<Set<InetSocketAddress>> resolver,
            Duration interval,
            Function<InetSocketAddress, Root> rootFactory) {
        this.resolver = resolver;
        this.rootFactory = rootFactory;
        updateRoots(resolver.get());
        var _ = discovery.scheduleWithFixedDelay(
                this::discoverRoots, interval.toNanos(), interval.toNanos(), NANOSECONDS);
    }

    /**
     * Returns an available connection that is not in {@code used}, of another root if there is one. With none
     * available, a first attempt gets any connection, since that one may have recovered.
     *
     * @param acceptsAnyRoot whether an overloaded root, or one of {@code used}, is acceptable
     * @param timeoutNanos the time within which the root must be likely to answer
     * @param deadlineNanos the call's whole deadline, which selects the latency estimate
     */
    @Nullable
    RootConnection selectConnection(
            List<RootConnection> used, boolean acceptsAnyRoot, long timeoutNanos, long deadlineNanos) {
        Predicate<RootConnection> isUsable = connection -> connection.isAvailable()
                && !used.contains(connection)
                && connection.getRoot().isLikelyToAnswerWithin(timeoutNanos, deadlineNanos);
        RootConnection selected = selectAmong(
                root -> !root.isEjected()
                        && (acceptsAnyRoot || !root.isOverloaded())
                        && used.stream().noneMatch(connection -> connection.getRoot() == root),
                isUsable);
        if (selected == null && acceptsAnyRoot) {
            selected = selectAmong(_ -> true, isUsable);
        }
        if (selected == null && used.isEmpty()) {
            selected = selectAmong(_ -> true, connection -> !connection.isUnreachable());
            return selected != null ? selected : selectAmong(_ -> true, _ -> true);
        }
        return selected;
    }

    Set<InetSocketAddress> getAvailableRoots() {
        return roots.stream()
                .filter(root -> !root.isEjected() && root.hasConnection(RootConnection::isAvailable))
                .map(Root::getAddress)
                .collect(toUnmodifiableSet());
    }

    /**
     * Draws two roots, and takes each with a probability inverse to its cost. Always taking the cheaper one would
     * leave a root that was slow once without the traffic that corrects its estimate.
     */
    private @Nullable RootConnection selectAmong(
            Predicate<Root> rootFilter, Predicate<RootConnection> connectionFilter) {
        List<Root> candidates = new ArrayList<>(roots);
        candidates.removeIf(root -> !rootFilter.test(root) || !root.hasConnection(connectionFilter));
        if (candidates.isEmpty()) {
            return null;
        }
        RandomGenerator random = ThreadLocalRandom.current();
        Root selected = candidates.remove(random.nextInt(candidates.size()));
        if (!candidates.isEmpty()) {
            Root other = candidates.get(random.nextInt(candidates.size()));
            double cost = selected.computeCost(other);
            if (random.nextDouble() * (cost + other.computeCost(selected)) < cost) {
                selected = other;
            }
        }
        return selected.selectConnection(connectionFilter);
    }

    private void discoverRoots() {
        try {
            updateRoots(resolver.get());
        } catch (RuntimeException e) {
            LOGGER.log(System.Logger.Level.WARNING, "the resolver failed, so the roots stay the same", e);
        }
    }

    private synchronized void updateRoots(Set<InetSocketAddress> addresses) {
        // An empty answer is more likely a failure of discovery than of every root.
        if (addresses.isEmpty() || discovery.isShutdown()) {
            return;
        }
        Map<InetSocketAddress, Root> previous = new HashMap<>(Maps.uniqueIndex(roots, Root::getAddress));
        List<Root> current = new ArrayList<>();
        for (InetSocketAddress address : addresses) {
            Root root = previous.remove(address);
            if (root == null) {
                root = rootFactory.apply(address);
                if (!roots.isEmpty()) {
                    root.recordStart();
                }
            }
            current.add(root);
        }
        roots = List.copyOf(current);
        previous.values().forEach(root -> root.getConnections().forEach(RootConnection::drain));
    }

    @Override
    public synchronized void close() {
        discovery.shutdownNow();
        roots.forEach(root -> root.getConnections().forEach(RootConnection::close));
        roots = List.of();
    }
}
