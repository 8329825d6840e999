package io.trimfan.publisher;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.publisher.source.CandidateStore;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.feed.ChangeListener;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A sharded store with a change feed, which remembers when each revision stopped being current. */
final class SimulatedStore implements StoreIdentity {
    static final int SHARD_COUNT = 2;
    static final long NEVER = Long.MAX_VALUE;
    static final Feature CLICKS = createFeature("clicks", ValueType.INT64, "counts");
    static final Feature SHARES =
            createFeature("shares", ValueType.INT64, "counts").asNullable();
    static final Feature EMBEDDING =
            createFeature("embedding", ValueType.FLOAT32, "content").withDimension(16);
    static final Feature TAGS =
            createFeature("tags", ValueType.INT64, "content").asList();
    static final Feature QUALITY = createFeature("quality", ValueType.FLOAT32, "added");
    static final GroupLayout COUNTS = createLayout(CLICKS, SHARES);
    static final GroupLayout CONTENT = createLayout(EMBEDDING, TAGS);
    static final GroupLayout ADDED = createLayout(QUALITY);

    /** One revision. It expires as a whole at {@code expiryNanos}, without a feed entry. */
    record Version(long id, Row row, long expiryNanos) {}

    final TreeMap<Long, Version> currentVersions = new TreeMap<>();
    final Map<Long, Version> versionByRevision;
    final boolean[] isShardDown;
    long maxFetchNanos = MILLISECONDS.toNanos(20);
    long fetchedRowCount;

    /** The store whose copy the registry records this one to be. */
    String sourceId = "";

    private final String storeId;
    private final int shardCount;
    private final SimulatedNetwork network;
    private final RandomValues values;
    private final Map<Long, Long> replacementNanosByRevision = new HashMap<>();
    private final List<Feed> feeds = new ArrayList<>();

    SimulatedStore(SimulatedNetwork network) {
        this(network, "store", SHARD_COUNT, new HashMap<>());
    }

    private SimulatedStore(
            SimulatedNetwork network, String storeId, int shardCount, Map<Long, Version> versionByRevision) {
        this.storeId = storeId;
        this.shardCount = shardCount;
        this.versionByRevision = versionByRevision;
        isShardDown = new boolean[shardCount];
        this.network = network;
        values = new RandomValues(network.random.nextLong(), 0.3);
    }

    SimulatedStore createCopy(String copyId, int copyShardCount) {
        SimulatedStore copy = new SimulatedStore(network, copyId, copyShardCount, versionByRevision);
        copy.currentVersions.putAll(currentVersions);
        return copy;
    }

    @Override
    public StoreAccess getAccess() {
        return StoreAccess.READ_WRITE;
    }

    @Override
    public String getStoreId() {
        return storeId;
    }

    @Override
    public boolean hasSameRows(String otherId) {
        return otherId.equals(storeId) || (!sourceId.isEmpty() && otherId.equals(sourceId));
    }

    int computeShard(long id) {
        return new EntityKey(Scope.CANDIDATE, id).computeShard(shardCount);
    }

    /** Replaces or adds the groups of {@code layouts}. */
    void writeGroups(long id, long expiryNanos, GroupLayout... layouts) {
        Version previous = findLiveVersion(id);
        List<PackedGroup> groups = new ArrayList<>(previous == null ? List.of() : previous.row.copyGroups());
        for (GroupLayout layout : layouts) {
            groups.removeIf(group -> group.layout().equals(layout));
            groups.add(PackedGroup.of(layout, values.generateValues(layout.getFeatures())));
        }
        Version version = new Version(id, Row.of(network.random.nextLong(1, Long.MAX_VALUE), groups), expiryNanos);
        versionByRevision.put(version.row.getRevision(), version);
        setVersion(id, version);
        reportChange(id);
    }

    void deleteEntity(long id) {
        setVersion(id, null);
        reportChange(id);
    }

    /** Brings back the rows of a backup. The feed has a gap instead of entries. */
    void restoreBackup(Map<Long, Version> backup) {
        List.copyOf(currentVersions.keySet()).forEach(id -> setVersion(id, null));
        backup.forEach(this::setVersion);
        feeds.forEach(Feed::dropChanges);
    }

    /** Makes the feeds of {@code node} lose what they have not reported yet. */
    void interruptFeed(Node node) {
        feeds.stream().filter(feed -> feed.node == node).forEach(Feed::dropChanges);
    }

    Version findLiveVersion(long id) {
        Version version = currentVersions.get(id);
        return version == null || version.expiryNanos <= network.getNanoTime() ? null : version;
    }

    /** Returns the last time at which the revision was current, apart from expiry. */
    long getReplacementNanos(long revision) {
        return replacementNanosByRevision.getOrDefault(revision, NEVER);
    }

    CandidateStore connect(Node node) {
        return new CandidateStore() {
            @Override
            public int getShardCount() {
                return shardCount;
            }

            @Override
            public StoreIdentity getIdentity() {
                return SimulatedStore.this;
            }

            @Override
            public void subscribe(ChangeListener listener) {
                for (int shard = 0; shard < shardCount; shard++) {
                    feeds.add(new Feed(node, shard, listener));
                    feeds.getLast().pollChanges();
                }
            }

            @Override
            public CompletableFuture<IdPage> listIds(int shard, String cursor) {
                return submitRead(node, shard, () -> {
                    Long lastId = IdPage.parseLastId(cursor);
                    long[] ids = (lastId == null ? currentVersions : currentVersions.tailMap(lastId, false))
                            .keySet().stream()
                                    .mapToLong(Long::longValue)
                                    .filter(id -> computeShard(id) == shard)
                                    .limit(100)
                                    .toArray();
                    return new IdPage(ids, ids.length == 0 ? null : Long.toString(ids[ids.length - 1]));
                });
            }

            @Override
            public CompletableFuture<List<RowRead>> fetchRows(long[] ids) {
                return submitRead(
                        node,
                        computeShard(ids[0]),
                        () -> LongStream.of(ids).mapToObj(id -> readRow(id)).toList());
            }
        };
    }

    private RowRead readRow(long id) {
        fetchedRowCount++;
        Version version = findLiveVersion(id);
        return version == null
                ? RowRead.ofCurrent(null)
                : new RowRead(
                        version.row,
                        0,
                        false,
                        version.expiryNanos == NEVER
                                ? StoredEntity.NEVER
                                : NANOSECONDS.toMillis(version.expiryNanos - network.getNanoTime()),
                        null);
    }

    /** The read and its reply are apart in time, so replies overtake each other. During an outage some never come. */
    private <T> CompletableFuture<T> submitRead(Node node, int shard, Supplier<T> reader) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        network.scheduleAfter(network.random.nextLong(maxFetchNanos / 2), () -> {
            if (isReachable(node, shard)) {
                T result = reader.get();
                node.schedule(network.random.nextLong(maxFetchNanos / 2), () -> reply.complete(result));
            } else if (network.random.nextInt(4) > 0) {
                reply.completeExceptionally(new IOException("the shard is unreachable"));
            }
        });
        return reply;
    }

    private boolean isReachable(Node node, int shard) {
        return !isShardDown[shard] && !node.isolatedFromStore;
    }

    private void setVersion(long id, Version version) {
        Version previous = version == null ? currentVersions.remove(id) : currentVersions.put(id, version);
        if (previous != null) {
            replacementNanosByRevision.put(previous.row.getRevision(), network.getNanoTime());
        }
        if (version != null) {
            replacementNanosByRevision.remove(version.row.getRevision());
        }
    }

    private void reportChange(long id) {
        feeds.removeIf(feed -> feed.node.crashed);
        feeds.stream().filter(feed -> feed.shard == computeShard(id)).forEach(feed -> feed.changedIds.add(id));
    }

    private static Feature createFeature(String name, ValueType type, String group) {
        return Feature.of(name, Scope.CANDIDATE, type).withGroup(group);
    }

    private static GroupLayout createLayout(Feature... features) {
        return GroupLayout.of(new FeatureGroup(Scope.CANDIDATE, features[0].group(), List.of(features)));
    }

    private final class Feed {
        final Node node;
        final int shard;
        final ChangeListener listener;
        final List<Long> changedIds = new ArrayList<>();
        long startNanos;

        Feed(Node node, int shard, ChangeListener listener) {
            this.node = node;
            this.shard = shard;
            this.listener = listener;
            startNanos = node.getNanoTime();
        }

        void dropChanges() {
            changedIds.clear();
            startNanos = node.getNanoTime() + 1;
        }

        void pollChanges() {
            node.schedule(MILLISECONDS.toNanos(network.random.nextLong(150, 250)), this::pollChanges);
            if (isReachable(node, shard) && node.getNanoTime() >= startNanos) {
                listener.onChanges(
                        Scope.CANDIDATE,
                        changedIds.stream().mapToLong(Long::longValue).toArray());
                changedIds.clear();
                listener.onProof(shard, startNanos, node.getNanoTime());
            }
        }
    }
}
