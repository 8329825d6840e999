package io.trimfan.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Maps;
import io.trimfan.balance.PeerSample;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The current roots: follows a resolver, and selects the connection for each attempt. Thread-safe. */
final class RootPool implements AutoCloseable {
    private static final System.Logger LOGGER = System.getLogger(RootPool.class.getName());

    interface RootFactory {
        /** Connects to one of {@code rootCount} roots. */
        Root createRoot(InetSocketAddress address, int rootCount);
    }

    private final Supplier<Set<InetSocketAddress>> resolver;
    private final RootFactory rootFactory;
    private final ScheduledExecutorService discovery = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("trimfan-discovery").daemon().factory());
    private volatile List<Root> roots = List.of();

    RootPool(Supplier<Set<InetSocketAddress>> resolver, Duration interval, RootFactory rootFactory) {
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
     */
    @Nullable
    RootConnection selectConnection(List<RootConnection> used, boolean acceptsAnyRoot) {
        Predicate<RootConnection> isUsable = connection -> connection.isAvailable() && !used.contains(connection);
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

    private @Nullable RootConnection selectAmong(
            Predicate<Root> rootFilter, Predicate<RootConnection> connectionFilter) {
        Root selected = PeerSample.selectPeer(
                roots,
                root -> rootFilter.test(root) && root.hasConnection(connectionFilter),
                System.nanoTime(),
                ThreadLocalRandom.current());
        return selected == null ? null : selected.selectConnection(connectionFilter);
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
            current.add(root == null ? rootFactory.createRoot(address, addresses.size()) : root);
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
