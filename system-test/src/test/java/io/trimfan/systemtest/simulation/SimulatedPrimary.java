package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.row.Row;
import io.trimfan.root.fetch.RowSource;
import io.trimfan.store.feed.FeedSource;
import io.trimfan.systemtest.simulation.SimulatedStoreServer.Change;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The server runs behind one address. It knows when each revision stopped being the one that the primary has. */
final class SimulatedPrimary {
    static final int ENTITY_COUNT = 600;

    private static final long PROOF_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
    private static final int LOST_CHANGE_COUNT = 100;

    SimulatedStoreServer server;
    long readRowCount;

    private final EventQueue events;
    private final RandomGenerator random;
    private final long[] currentRevisions = new long[ENTITY_COUNT];
    private final Map<Change, Long> supersededNanos = new HashMap<>();
    private long revisionCount;
    private long generation;
    private long generationNanos;

    SimulatedPrimary(EventQueue events, RandomGenerator random) {
        this.events = events;
        this.random = random;
        server = new SimulatedStoreServer(events, random);
        LongStream.range(0, ENTITY_COUNT).forEach(this::writeRow);
        startGeneration();
    }

    void writeRow(long id) {
        server.applyChange(new Change(id, ++revisionCount));
        recordRevision(id);
    }

    void deleteRow(long id) {
        server.applyChange(new Change(id, 0));
        recordRevision(id);
    }

    /** Leads the address to a new server that lacks the last changes. The old one keeps its connections. */
    void replaceServer() {
        List<Change> backup = copyOldHistory();
        server = new SimulatedStoreServer(events, random);
        server.replaceData(backup);
        startGeneration();
    }

    /** Discards the last changes without any notification, like SWAPDB. */
    void swapDatabase() {
        server.replaceData(copyOldHistory());
        startGeneration();
    }

    /** Discards the last changes within a generation, so that only the subscribers are told. */
    void reloadData() {
        server.loadSnapshot(copyOldHistory());
        LongStream.range(0, ENTITY_COUNT).forEach(this::recordRevision);
    }

    /** Returns how long before {@code nanos} the revision was superseded, which is negative if it was current then. */
    long getStalenessNanos(long id, long revision, long nanos) {
        return currentRevisions[(int) id] == revision ? -1 : nanos - supersededNanos.get(new Change(id, revision));
    }

    /** A fetch reads its rows some time after its start, and they arrive some time later. */
    RowSource createRowSource(SimulatedProcess root) {
        return RowSource.ofScopes((_, ids) -> {
            readRowCount += ids.length;
            CompletableFuture<Row[]> result = new CompletableFuture<>();
            events.scheduleAfterMillis(random.nextInt(10), () -> {
                Row[] rows = Arrays.stream(ids)
                        .map(id -> currentRevisions[(int) id])
                        .mapToObj(revision -> revision == 0 ? null : Row.of(revision, List.of()))
                        .toArray(Row[]::new);
                long arrivalNanos = events.getNanoTime() + MILLISECONDS.toNanos(random.nextInt(30));
                root.runAt(Math.max(arrivalNanos, root.getReconnectNanos()), () -> result.complete(rows));
            });
            return result;
        });
    }

    FeedSource createFeedSource(SimulatedProcess root) {
        return new FeedSource() {
            @Override
            public @Nullable Authority findAuthority() {
                long ageNanos = (events.getNanoTime() - generationNanos) % PROOF_INTERVAL_NANOS;
                return events.getNanoTime() < root.getReconnectNanos()
                        ? null
                        : new Authority(server.runId, generation, root.getNanoTime() - ageNanos);
            }

            @Override
            public CompletableFuture<Subscription> subscribe(Sink sink) {
                CompletableFuture<Subscription> result = new CompletableFuture<>();
                root.runAt(
                        Math.max(events.getNanoTime() + random.nextLong(20_000_000), root.getReconnectNanos()),
                        () -> result.complete(server.acceptSubscription(root, sink)));
                return result;
            }
        };
    }

    private List<Change> copyOldHistory() {
        return List.copyOf(server.history.subList(0, Math.max(0, server.history.size() - LOST_CHANGE_COUNT)));
    }

    private void startGeneration() {
        generation++;
        generationNanos = events.getNanoTime();
        LongStream.range(0, ENTITY_COUNT).forEach(this::recordRevision);
    }

    private void recordRevision(long id) {
        long revision = server.getRevision(id);
        if (revision != currentRevisions[(int) id]) {
            supersededNanos.put(new Change(id, currentRevisions[(int) id]), events.getNanoTime());
            currentRevisions[(int) id] = revision;
        }
    }
}
