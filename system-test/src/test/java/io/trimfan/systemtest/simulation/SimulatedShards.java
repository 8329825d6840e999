package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.root.fetch.RowSource;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedSource;
import io.trimfan.store.feed.FeedSource.Sink;
import io.trimfan.store.feed.FeedSource.Subscription;
import io.trimfan.store.valkey.ValkeyKeys;
import io.trimfan.systemtest.simulation.SimulatedStoreServer.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A store of three shards with a replica each, of which the last starts without slots. It knows when each revision
 * stopped being the one that its primary has.
 */
final class SimulatedShards {
    static final int ENTITY_COUNT = 600;
    static final int SHARD_COUNT = 3;

    final List<Shard> shards = new ArrayList<>();
    long readRowCount;

    private final EventQueue events;
    private final RandomGenerator random;
    private final Shard[] holderById = new Shard[ENTITY_COUNT];
    private final long[] currentRevisions = new long[ENTITY_COUNT];
    private final Map<Change, Long> supersededNanos = new HashMap<>();
    private long revisionCount;
    private long generationCount;

    SimulatedShards(EventQueue events, RandomGenerator random) {
        this.events = events;
        this.random = random;
        int halfSlotCount = ChangeListener.SLOT_COUNT / 2;
        for (int index = 0; index < SHARD_COUNT; index++) {
            shards.add(new Shard(index, Math.min(index, 2) * halfSlotCount, Math.min(index + 1, 2) * halfSlotCount));
        }
        for (int id = 0; id < ENTITY_COUNT; id++) {
            holderById[id] = shards.get(getSlot(id) / halfSlotCount);
            writeRow(id);
        }
    }

    void writeRow(long id) {
        holderById[(int) id].applyChange(new Change(id, ++revisionCount));
        recordRevisions(LongStream.of(id));
    }

    void deleteRow(long id) {
        holderById[(int) id].applyChange(new Change(id, 0));
        recordRevisions(LongStream.of(id));
    }

    /** Returns how long before {@code nanos} the revision was superseded, which is negative if it was current then. */
    long getStalenessNanos(long id, long revision, long nanos) {
        return currentRevisions[(int) id] == revision ? -1 : nanos - supersededNanos.get(new Change(id, revision));
    }

    /** Moves the rows of a range of slots at once, and the slots themselves after {@code millis}. */
    void migrateSlots(Shard source, Shard target, long millis) {
        int firstSlot = Math.max(0, source.slots.nextSetBit(random.nextInt(ChangeListener.SLOT_COUNT)));
        BitSet moved = new BitSet();
        moved.set(firstSlot, firstSlot + 2000);
        moved.and(source.slots);
        moved.andNot(source.migratingSlots);
        source.migratingSlots.or(moved);
        source.updateRoles();
        for (int id = 0; id < ENTITY_COUNT; id++) {
            if (moved.get(getSlot(id))) {
                long revision = source.primary.getRevision(id);
                target.applyChange(new Change(id, revision));
                source.applyChange(new Change(id, 0));
                holderById[id] = target;
            }
        }
        events.scheduleAfterMillis(millis, () -> {
            source.migratingSlots.andNot(moved);
            source.slots.andNot(moved);
            target.slots.or(moved);
            source.updateRoles();
            target.updateRoles();
        });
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
            public List<FeedSource.Shard> getShards() {
                return shards.stream()
                        .filter(shard -> !shard.slots.isEmpty())
                        .map(shard -> shard.describe(root))
                        .toList();
            }

            @Override
            public CompletableFuture<Subscription> subscribe(HostAndPort address, Sink sink) {
                CompletableFuture<Subscription> result = new CompletableFuture<>();
                root.runAt(
                        Math.max(events.getNanoTime() + random.nextLong(20_000_000), root.getReconnectNanos()),
                        () -> result.complete(shards.stream()
                                .flatMap(shard -> Stream.of(shard.primary, shard.replica))
                                .filter(server -> server.address.equals(address))
                                .findFirst()
                                .orElseThrow()
                                .acceptSubscription(root, sink)));
                return result;
            }
        };
    }

    private void recordRevisions(LongStream ids) {
        ids.forEach(id -> {
            long revision = holderById[(int) id].primary.getRevision(id);
            if (revision != currentRevisions[(int) id]) {
                supersededNanos.put(new Change(id, currentRevisions[(int) id]), events.getNanoTime());
                currentRevisions[(int) id] = revision;
            }
        });
    }

    private static int getSlot(long id) {
        return ValkeyKeys.getSlot(Scope.CANDIDATE, id);
    }

    /** A primary and its replica. */
    final class Shard {
        private static final long PROOF_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

        SimulatedStoreServer primary;
        SimulatedStoreServer replica;

        private final BitSet slots = new BitSet();
        private final BitSet migratingSlots = new BitSet();
        private long generation;
        private long generationNanos;
        private long replicationResumeNanos;

        private Shard(int index, int firstSlot, int endSlot) {
            primary = startServer(HostAndPort.fromParts("store", 2 * index));
            replica = startServer(HostAndPort.fromParts("store", 2 * index + 1));
            slots.set(firstSlot, endSlot);
            startGeneration();
        }

        void stallReplication(long millis) {
            replicationResumeNanos = events.getNanoTime() + MILLISECONDS.toNanos(millis);
            events.scheduleAt(replicationResumeNanos, this::replicate);
        }

        void resynchronizeReplica() {
            replica.loadSnapshot(primary.history);
        }

        /** The primary crashes with the writes that its replica lacks, and restarts as a replica. */
        void failOver() {
            SimulatedStoreServer crashed = primary;
            crashed.closeConnections();
            primary = replica;
            replica = startServer(crashed.address);
            startGeneration();
        }

        /** The servers exchange roles, and keep their connections and data. */
        void switchRoles() {
            replicationResumeNanos = 0;
            replicate();
            SimulatedStoreServer demoted = primary;
            primary = replica;
            replica = demoted;
            startGeneration();
        }

        /** Discards the last changes, by a restart or, like SWAPDB, without any notification. */
        void restoreBackup(boolean restart) {
            List<Change> backup = List.copyOf(primary.history.subList(0, Math.max(0, primary.history.size() - 100)));
            if (restart) {
                primary.closeConnections();
                primary = startServer(primary.address);
            }
            primary.replaceData(backup);
            if (restart) {
                resynchronizeReplica();
            } else {
                replica.replaceData(backup);
            }
            startGeneration();
        }

        private void startGeneration() {
            generation = ++generationCount;
            generationNanos = events.getNanoTime();
            primary.replicationId = "replication-" + generation;
            replica.replicationId = primary.replicationId;
            if (!replica.history.equals(primary.history)) {
                resynchronizeReplica();
            }
            updateRoles();
            recordRevisions(LongStream.range(0, ENTITY_COUNT).filter(id -> holderById[(int) id] == this));
        }

        private void updateRoles() {
            primary.stableSlots = (BitSet) slots.clone();
            primary.stableSlots.andNot(migratingSlots);
            replica.stableSlots = new BitSet();
        }

        private void applyChange(Change change) {
            primary.applyChange(change);
            events.scheduleAfterMillis(random.nextInt(5), this::replicate);
        }

        private void replicate() {
            while (events.getNanoTime() >= replicationResumeNanos && replica.history.size() < primary.history.size()) {
                replica.applyChange(primary.history.get(replica.history.size()));
            }
        }

        private FeedSource.Shard describe(SimulatedProcess root) {
            long ageNanos = (events.getNanoTime() - generationNanos) % PROOF_INTERVAL_NANOS;
            FeedSource.Authority authority = events.getNanoTime() < root.getReconnectNanos()
                    ? null
                    : new FeedSource.Authority(primary.runId, generation, root.getNanoTime() - ageNanos);
            return new FeedSource.Shard(primary.address, List.of(replica.address), (BitSet) slots.clone(), authority);
        }

        private SimulatedStoreServer startServer(HostAndPort address) {
            return new SimulatedStoreServer(address, events, random);
        }
    }
}
