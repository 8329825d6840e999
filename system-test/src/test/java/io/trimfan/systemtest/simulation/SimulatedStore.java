package io.trimfan.systemtest.simulation;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.publisher.source.CandidateStore;
import io.trimfan.root.fetch.RowSource;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.feed.ChangeListener;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A feature store with random latency and a change feed, which remembers every revision for the checker. */
final class SimulatedStore implements RowSource {
    static final int ENTITY_COUNT = 24;
    private static final long FULL_QUEUE_NANOS = 200_000_000;

    record Write(Scope scope, long id, long nanos, Map<String, FeatureValue> values, Row row) {}

    private record Key(Scope scope, long id) {}

    private record Subscriber(SimulatedProcess process, ChangeListener listener) {}

    boolean available = true;
    /** Whether every fetch hangs. An unavailable store fails half of them at once. */
    boolean stalled;
    /** Whether only the fetches of candidates hang. */
    boolean areCandidatesStalled;
    /** Whether the fetches of candidates with odd IDs hang, as those of one shard would. */
    boolean isOddShardStalled;
    /** Whether every fetch fails at the time at which it would have been answered. */
    boolean failsAfterDelay;
    /** Whether any fetch has hung or failed. */
    boolean hasFailedFetch;
    /** Whether the feed is like that of the replicated store, and not like those of SQLite and Valkey. */
    boolean reportsChangedGroups = true;
    /** The time that the store's one thread takes for each fetch of a user. */
    long userFetchNanos;
    /** A latency of every fetch that does not depend on the load. */
    long fixedDelayNanos;
    /** A slower fetch fails after this time, but still occupies the store. */
    long fetchTimeoutNanos = Long.MAX_VALUE;
    /** The share of the fetches of users that time out while the backlog exceeds {@link #FULL_QUEUE_NANOS}. */
    double fullQueueFailureShare;

    /** The candidates that exist besides the first {@link #ENTITY_COUNT}. */
    final List<Long> addedCandidateIds = new ArrayList<>();

    private final EventQueue events;
    private long idleNanos;
    private final RandomGenerator random;
    private final RandomValues values;
    private CompletableFuture<Row[]> stalledFetch = new CompletableFuture<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<Write> writes = new ArrayList<>();
    private final Map<Key, Write> latestWrites = new HashMap<>();
    private final Map<Long, Long> replacementNanosByRevision = new HashMap<>();

    SimulatedStore(EventQueue events, RandomGenerator random) {
        this.events = events;
        this.random = random;
        values = new RandomValues(random.nextLong(), 0.5);
    }

    /** Queues work of other clients, which takes {@code backlogNanos}. */
    void addBacklog(long backlogNanos) {
        idleNanos = Math.max(idleNanos, events.getNanoTime()) + backlogNanos;
    }

    void restart() {
        available = true;
        stalledFetch.completeExceptionally(new IOException("the connection was reset"));
        stalledFetch = new CompletableFuture<>();
    }

    /** The feed proves nothing while the store is down. {@link SimulatedPrimary} has a feed with faults of its own. */
    void subscribe(SimulatedProcess process, ChangeListener listener) {
        subscribers.add(new Subscriber(process, listener));
        scheduleProof(process, listener);
    }

    private void scheduleProof(SimulatedProcess process, ChangeListener listener) {
        long fromNanos = process.getNanoTime();
        events.scheduleAfterMillis(500, () -> {
            long toNanos = process.getNanoTime();
            if (available && !stalled) {
                process.execute(() -> listener.onProof(0, fromNanos, toNanos));
            }
            if (!process.crashed) {
                scheduleProof(process, listener);
            }
        });
    }

    /** Returns a publisher's access. Its reads fail during an outage, and add no load. */
    CandidateStore connectPublisher(SimulatedProcess process) {
        return new CandidateStore() {
            @Override
            public StoreIdentity getIdentity() {
                return new StoreIdentity() {
                    @Override
                    public StoreAccess getAccess() {
                        return StoreAccess.READ_WRITE;
                    }

                    @Override
                    public String getStoreId() {
                        return "store";
                    }
                };
            }

            @Override
            public int getShardCount() {
                return 1;
            }

            @Override
            public void subscribe(ChangeListener listener) {
                SimulatedStore.this.subscribe(process, listener);
            }

            @Override
            public CompletableFuture<IdPage> listIds(int shard, String cursor) {
                return answerRead(new IdPage(
                        latestWrites.keySet().stream()
                                .filter(key -> key.scope == Scope.CANDIDATE)
                                .mapToLong(Key::id)
                                .sorted()
                                .toArray(),
                        null));
            }

            @Override
            public CompletableFuture<List<RowRead>> fetchRows(long[] ids) {
                return answerRead(Arrays.stream(ids)
                        .mapToObj(id -> latestWrites.get(new Key(Scope.CANDIDATE, id)))
                        .map(write -> RowRead.ofCurrent(write == null ? null : write.row))
                        .toList());
            }

            private <T> CompletableFuture<T> answerRead(T answer) {
                CompletableFuture<T> result = new CompletableFuture<>();
                process.schedule(
                        1_000_000,
                        available && !stalled && !areCandidatesStalled
                                ? () -> result.complete(answer)
                                : () -> result.completeExceptionally(new IOException("the store is down")));
                return result;
            }
        };
    }

    void backfillGroup(FeatureGroup group) {
        GroupLayout layout = GroupLayout.of(group);
        for (long id = 0; id < ENTITY_COUNT; id++) {
            writeGroup(layout, id);
        }
        if (group.scope() == Scope.CANDIDATE) {
            addedCandidateIds.forEach(id -> writeGroup(layout, id));
        }
    }

    void writeGroup(GroupLayout layout, long id) {
        writeGroup(layout, id, values.generateValues(layout.getFeatures()));
    }

    void writeGroup(GroupLayout layout, long id, Map<String, FeatureValue> groupValues) {
        Key key = new Key(layout.getGroup().scope(), id);
        Write previous = latestWrites.get(key);
        Map<String, FeatureValue> merged = new HashMap<>(previous == null ? Map.of() : previous.values);
        merged.putAll(groupValues);
        List<PackedGroup> groups = new ArrayList<>(previous == null ? List.of() : previous.row.copyGroups());
        groups.removeIf(group -> group.layout().equals(layout));
        groups.add(PackedGroup.of(layout, groupValues));
        Write write = new Write(key.scope, id, events.getNanoTime(), merged, Row.of(getNextRevision(), groups));
        writes.add(write);
        latestWrites.put(key, write);
        if (previous != null) {
            replacementNanosByRevision.put(previous.row.getRevision(), write.nanos);
        }
        EntityKey entityKey = new EntityKey(key.scope, id);
        RowTransition transition = previous != null && reportsChangedGroups
                ? new RowTransition(
                        entityKey,
                        previous.row.getRevision(),
                        write.row.getRevision(),
                        write.row.findChangedGroups(previous.row))
                : RowTransition.ofUnspecified(entityKey);
        subscribers.forEach(subscriber ->
                subscriber.process.execute(() -> subscriber.listener.onTransitions(key.scope, List.of(transition))));
    }

    private long getNextRevision() {
        return writes.size() + 1L;
    }

    long getCandidateRevision(long id) {
        return latestWrites.get(new Key(Scope.CANDIDATE, id)).row.getRevision();
    }

    Write getWrite(long revision) {
        return writes.get((int) revision - 1);
    }

    /** Returns how long ago a later write replaced {@code revision}, or 0 if none has. */
    long getStalenessNanos(long revision) {
        return events.getNanoTime() - replacementNanosByRevision.getOrDefault(revision, events.getNanoTime());
    }

    @Override
    public List<FetchPart<List<RowRead>>> startFetch(List<EntityKey> keys) {
        if (isOddShardStalled) {
            return FetchPart.startParts(
                    keys,
                    key -> key,
                    1,
                    (key, _) -> (key.scope() == Scope.CANDIDATE && key.id() % 2 == 1
                                    ? stallFetch()
                                    : fetchRows(key.scope(), new long[] {key.id()}))
                            .thenApply(rows -> List.of(RowRead.ofCurrent(rows[0]))));
        }
        return RowSource.ofScopes(this::fetchRows).startFetch(keys);
    }

    private CompletableFuture<Row[]> stallFetch() {
        hasFailedFetch = true;
        return stalledFetch;
    }

    private CompletableFuture<Row[]> fetchRows(Scope scope, long[] ids) {
        hasFailedFetch |= failsAfterDelay;
        if (areCandidatesStalled && scope == Scope.CANDIDATE) {
            return stallFetch();
        }
        if (stalled || !available) {
            hasFailedFetch = true;
            return stalled || random.nextBoolean()
                    ? stalledFetch
                    : CompletableFuture.failedFuture(new IOException("the store is down"));
        }
        Row[] rows = Arrays.stream(ids)
                .mapToObj(id -> latestWrites.get(new Key(scope, id)))
                .map(write -> write == null ? null : write.row)
                .toArray(Row[]::new);
        CompletableFuture<Row[]> result = new CompletableFuture<>();
        addBacklog(scope == Scope.USER ? userFetchNanos : 0);
        long answerNanos = idleNanos + fixedDelayNanos + 1_000_000L * random.nextInt(4);
        long latencyNanos = answerNanos - events.getNanoTime();
        boolean mayFail = fullQueueFailureShare > 0 && scope == Scope.USER && latencyNanos > FULL_QUEUE_NANOS;
        if (latencyNanos > fetchTimeoutNanos || (mayFail && random.nextDouble() < fullQueueFailureShare)) {
            hasFailedFetch = true;
            events.scheduleAt(
                    events.getNanoTime() + fetchTimeoutNanos,
                    () -> result.completeExceptionally(new IOException("the fetch timed out")));
        } else {
            events.scheduleAt(answerNanos, () -> result.complete(rows));
        }
        return failsAfterDelay
                ? result.thenCompose(_ -> CompletableFuture.failedFuture(new IOException("the fetch timed out")))
                : result;
    }
}
