package io.trimfan.systemtest.simulation;

import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.FeedSource.Sink;
import io.trimfan.store.feed.FeedSource.Subscription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** One run of a store server that tracks keys. A row is only its revision, and 0 stands for no row. */
final class SimulatedStoreServer {
    record Change(long id, long revision) {}

    final String runId;
    final List<Change> history = new ArrayList<>();

    private final EventQueue events;
    private final RandomGenerator random;
    private final Map<Long, Long> revisionById = new HashMap<>();
    private final List<Connection> connections = new ArrayList<>();

    SimulatedStoreServer(EventQueue events, RandomGenerator random) {
        this.events = events;
        this.random = random;
        runId = Long.toHexString(random.nextLong());
    }

    long getRevision(long id) {
        return revisionById.getOrDefault(id, 0L);
    }

    void applyChange(Change change) {
        history.add(change);
        revisionById.put(change.id, change.revision);
        connections.forEach(connection ->
                connection.send(() -> connection.sink.onChanges(Scope.CANDIDATE, new long[] {change.id})));
    }

    /** Replaces the data without reporting the keys, as a full resynchronization does. */
    void loadSnapshot(List<Change> snapshot) {
        replaceData(snapshot);
        connections.forEach(connection -> connection.send(connection.sink::onReset));
    }

    void replaceData(List<Change> snapshot) {
        history.clear();
        history.addAll(snapshot);
        revisionById.clear();
        history.forEach(change -> revisionById.put(change.id, change.revision));
    }

    Subscription acceptSubscription(SimulatedProcess root, Sink sink) {
        Connection connection = new Connection(root, sink);
        connections.add(connection);
        return connection;
    }

    /** Loses the messages in flight. */
    void closeConnections() {
        List.copyOf(connections).forEach(Connection::close);
    }

    private final class Connection implements Subscription {
        private final SimulatedProcess root;
        private final Sink sink;
        private long lastArrivalNanos;
        private boolean open = true;

        Connection(SimulatedProcess root, Sink sink) {
            this.root = root;
            this.sink = sink;
        }

        @Override
        public CompletableFuture<String> synchronize() {
            CompletableFuture<String> reply = new CompletableFuture<>();
            events.scheduleAfterMillis(random.nextInt(5), () -> {
                send(() -> reply.complete(runId));
                root.runAt(lastArrivalNanos, () -> reply.completeExceptionally(new IOException("connection reset")));
            });
            return reply;
        }

        void send(Runnable message) {
            long departureNanos = Math.max(events.getNanoTime(), root.getReconnectNanos());
            lastArrivalNanos = Math.max(lastArrivalNanos, departureNanos + random.nextLong(5_000_000));
            root.runAt(lastArrivalNanos, () -> {
                if (open) {
                    message.run();
                }
            });
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public void close() {
            open = false;
            connections.remove(this);
        }
    }
}
