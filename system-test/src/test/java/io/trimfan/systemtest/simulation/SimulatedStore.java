package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A feature store with random latency and a change feed, which remembers every revision for the checker. */
final class SimulatedStore implements RowSource {
    static final int ENTITY_COUNT = 24;

    /** The feed names an expired row this much later. */
    static final long EXPIRY_REPORT_MILLIS = 10_000;

    private static final long FULL_QUEUE_NANOS = 200_000_000;

    record Write(Scope scope, long id, long nanos, Map<String, FeatureValue> values, Row row) {}

    /** A candidate's row from {@code startNanos} on, or null for none. {@code expiredGroup} is null unless its TTL has ended the previous state. */
    record CandidateState(long startNanos, Row row, String expiredGroup) {
        /** A cached row that has skipped a group's write has neither its values nor its TTL, so only the feed tells of its expiry. */
        boolean isExpiryOfSkippedGroup(Row cachedRow) {
            return expiredGroup != null
                    && cachedRow != null
                    && cachedRow.getStaleGroups().contains(expiredGroup);
        }
    }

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
    private CompletableFuture<List<RowRead>> stalledFetch = new CompletableFuture<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final Set<Subscriber> subscribersWithGap = new HashSet<>();
    private final Table<Key, String, Long> expiryNanosByGroup = HashBasedTable.create();
    private final Set<Key> deletedKeys = new HashSet<>();
    private final Map<Long, List<CandidateState>> statesByCandidate = new TreeMap<>();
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
            boolean hasGap = subscribersWithGap.remove(new Subscriber(process, listener));
            if (available && !stalled && process.storeReachable && !hasGap) {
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
                        .mapToObj(id -> readRow(new Key(Scope.CANDIDATE, id)))
                        .toList());
            }

            private <T> CompletableFuture<T> answerRead(T answer) {
                CompletableFuture<T> result = new CompletableFuture<>();
                process.schedule(
                        1_000_000,
                        available && !stalled && !areCandidatesStalled && process.storeReachable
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
        writeGroup(PackedGroup.of(layout, groupValues), id, groupValues);
    }

    /** Writes a group without its retired feature {@code omittedName}. */
    void writeGroupWithout(GroupLayout layout, long id, String omittedName) {
        Map<String, FeatureValue> groupValues = new HashMap<>(values.generateValues(layout.getFeatures()));
        groupValues.remove(omittedName);
        GroupWriter writer = new GroupWriter(layout, Set.of(omittedName));
        groupValues.forEach((name, value) -> writer.setValue(layout.indexOf(name), value));
        writeGroup(writer.finish(), id, groupValues);
    }

    /** Writes a candidate's group, which expires after {@code ttlMillis}. The feed reports that only 10 s later. */
    void writeExpiringGroup(GroupLayout layout, long id, long ttlMillis) {
        Key key = new Key(Scope.CANDIDATE, id);
        writeGroup(layout, id);
        long expiryNanos = events.getNanoTime() + MILLISECONDS.toNanos(ttlMillis);
        expiryNanosByGroup.put(key, layout.getGroup().name(), expiryNanos);
        events.scheduleAt(expiryNanos, () -> {
            if (expiryNanosByGroup.row(key).remove(layout.getGroup().name(), expiryNanos)) {
                setLatestWrite(
                        key,
                        createWrite(key, layout.getGroup(), List.of(), Map.of()),
                        layout.getGroup().name());
                events.scheduleAfterMillis(
                        EXPIRY_REPORT_MILLIS,
                        () -> reportTransition(RowTransition.ofUnspecified(new EntityKey(key.scope, id))));
            }
        });
    }

    void deleteCandidate(long id) {
        Key key = new Key(Scope.CANDIDATE, id);
        expiryNanosByGroup.row(key).clear();
        deletedKeys.add(key);
        setLatestWrite(key, null, null);
        reportTransition(RowTransition.ofUnspecified(new EntityKey(key.scope, id)));
    }

    /** Returns what restores the present candidates, except those with a TTL. A restore leaves a gap in every feed. */
    Runnable createBackup() {
        Map<Key, Write> backup = new HashMap<>(latestWrites);
        backup.keySet().removeAll(expiryNanosByGroup.rowKeySet());
        return () -> {
            expiryNanosByGroup.clear();
            deletedKeys.clear();
            for (long id : List.copyOf(statesByCandidate.keySet())) {
                Key key = new Key(Scope.CANDIDATE, id);
                if (!Objects.equals(backup.get(key), latestWrites.get(key))) {
                    setLatestWrite(key, backup.get(key), null);
                }
            }
            subscribersWithGap.addAll(subscribers);
        };
    }

    /** Returns every state that a candidate has had, oldest first. The first is its absence. */
    List<CandidateState> getCandidateStates(long id) {
        return statesByCandidate.computeIfAbsent(id, _ -> new ArrayList<>(List.of(new CandidateState(0, null, null))));
    }

    private void writeGroup(PackedGroup packed, long id, Map<String, FeatureValue> groupValues) {
        FeatureGroup group = packed.layout().getGroup();
        Key key = new Key(group.scope(), id);
        Write previous = latestWrites.get(key);
        Write write = createWrite(key, group, List.of(packed), groupValues);
        expiryNanosByGroup.remove(key, group.name());
        deletedKeys.remove(key);
        setLatestWrite(key, write, null);
        EntityKey entityKey = new EntityKey(key.scope, id);
        reportTransition(
                previous != null && reportsChangedGroups
                        ? new RowTransition(
                                entityKey,
                                previous.row.getRevision(),
                                write.row.getRevision(),
                                write.row.findChangedGroups(previous.row))
                        : RowTransition.ofUnspecified(entityKey));
    }

    /** Returns the entity's next revision, which has {@code replacement} instead of {@code group}, or null if it has no group. */
    private Write createWrite(
            Key key, FeatureGroup group, List<PackedGroup> replacement, Map<String, FeatureValue> groupValues) {
        Write previous = latestWrites.get(key);
        Map<String, FeatureValue> merged = new HashMap<>(previous == null ? Map.of() : previous.values);
        group.features().forEach(feature -> merged.remove(feature.name()));
        merged.putAll(groupValues);
        List<PackedGroup> groups = new ArrayList<>(previous == null ? List.of() : previous.row.copyGroups());
        groups.removeIf(packed -> packed.layout().getGroup().name().equals(group.name()));
        groups.addAll(replacement);
        if (groups.isEmpty()) {
            return null;
        }
        writes.add(new Write(key.scope, key.id, events.getNanoTime(), merged, Row.of(getNextRevision(), groups)));
        return writes.getLast();
    }

    private void setLatestWrite(Key key, Write write, String expiredGroup) {
        Write previous = write == null ? latestWrites.remove(key) : latestWrites.put(key, write);
        if (previous != null) {
            replacementNanosByRevision.put(previous.row.getRevision(), events.getNanoTime());
        }
        if (write != null) {
            replacementNanosByRevision.remove(write.row.getRevision());
        }
        if (key.scope == Scope.CANDIDATE) {
            getCandidateStates(key.id)
                    .add(new CandidateState(events.getNanoTime(), write == null ? null : write.row, expiredGroup));
        }
    }

    private void reportTransition(RowTransition transition) {
        for (Subscriber subscriber : subscribers) {
            if (subscriber.process.storeReachable) {
                subscriber.process.execute(
                        () -> subscriber.listener.onTransitions(transition.key().scope(), List.of(transition)));
            } else {
                subscribersWithGap.add(subscriber);
            }
        }
    }

    private RowRead readRow(Key key) {
        Write write = latestWrites.get(key);
        long ttlMillis = expiryNanosByGroup.row(key).values().stream()
                .mapToLong(nanos -> NANOSECONDS.toMillis(nanos - events.getNanoTime()))
                .min()
                .orElse(deletedKeys.contains(key) ? DAYS.toMillis(1) : StoredEntity.NEVER);
        return new RowRead(write == null ? null : write.row, 0, false, ttlMillis, null);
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

    /** Returns for how long {@code revision} of {@code row} has been outdated. A skipped group's expiry counts from the feed's report. */
    long getRowStalenessNanos(long id, long revision, Row row) {
        long nanos = getStalenessNanos(revision);
        boolean hasExpired = getCandidateStates(id).stream()
                .anyMatch(state ->
                        state.isExpiryOfSkippedGroup(row) && events.getNanoTime() - state.startNanos() == nanos);
        return hasExpired ? nanos - MILLISECONDS.toNanos(EXPIRY_REPORT_MILLIS) : nanos;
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
                    (key, _) -> key.scope() == Scope.CANDIDATE && key.id() % 2 == 1
                            ? stallFetch()
                            : fetchRows(key.scope(), new long[] {key.id()}));
        }
        return FetchPart.startPartsByScope(keys, this::fetchRows);
    }

    private CompletableFuture<List<RowRead>> stallFetch() {
        hasFailedFetch = true;
        return stalledFetch;
    }

    private CompletableFuture<List<RowRead>> fetchRows(Scope scope, long[] ids) {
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
        List<RowRead> rows =
                Arrays.stream(ids).mapToObj(id -> readRow(new Key(scope, id))).toList();
        CompletableFuture<List<RowRead>> result = new CompletableFuture<>();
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
