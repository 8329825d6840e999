package io.trimfan.systemtest.simulation;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.reuse.CacheReport;
import io.trimfan.transport.Message;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** A simulated cluster with enough candidates for row reuse, which counts the answers that show its rare paths. */
final class ReuseFixture implements AutoCloseable {
    static final int CANDIDATES_PER_REQUEST = 40;
    /** Holds every row of a fixture with a few hundred candidates. */
    static final long LARGE_CACHE_BYTES = 2 << 20;
    /** A root with this cache has the revisions of 300 candidates, and the values of about 100. */
    static final long SMALL_ROOT_CACHE_BYTES = 150 << 10;

    private static final long FIRST_ID = 1000;

    final SimulatedCluster cluster;
    final List<Long> candidateIds;
    /** The answers that named missing rows together with evictions that the root had not seen. */
    int evictionRaceCount;
    /** The cache reports that reached a root after a later one of the same leaf. */
    int reorderedReportCount;
    /** The frames with a delta that were scored. */
    int scoredDeltaCount;
    /** The frames with a delta that were answered with missing rows. */
    int rejectedDeltaCount;

    /** The hashes of the rows that each leaf has reported as inserted. */
    final SetMultimap<String, Long> insertedHashesByLeaf = HashMultimap.create();

    private final Map<String, Long> journalEndByLink = new HashMap<>();
    private boolean hasChangeFeed;

    ReuseFixture(long seed, int candidateCount, long rootCacheBytes, long leafCacheBytes) {
        cluster = new SimulatedCluster(seed, 2);
        candidateIds = cluster.store.addedCandidateIds;
        LongStream.range(FIRST_ID, FIRST_ID + candidateCount).forEach(candidateIds::add);
        getCandidateGroups().forEach(cluster.store::backfillGroup);
        cluster.rootCacheBytes = rootCacheBytes;
        cluster.rowCacheBytes = leafCacheBytes;
        cluster.requestFactory = timeout ->
                new CheckedRequest(cluster, timeout, drawCandidateIds(CANDIDATES_PER_REQUEST), List.of(), false);
        List.copyOf(cluster.leaves.keySet()).forEach(this::restartLeaf);
        restartRoot(0);
        restartRoot(1);
    }

    /** Moves every leaf to a version that reads the features that match {@code filter}. */
    void deployVersions(Predicate<Feature> filter) {
        for (String model : SimulatedCluster.MODELS) {
            cluster.registry.startCanary(model, cluster.registry.publishVersion(model, filter), 100);
        }
        cluster.events.advanceMillis(2000);
    }

    long[] drawCandidateIds(int count) {
        return cluster.random
                .ints(count, 0, candidateIds.size())
                .mapToLong(candidateIds::get)
                .toArray();
    }

    void restartLeaf(String leafId) {
        cluster.getLeafProcess(leafId).crash();
        cluster.startLeaf(leafId);
        journalEndByLink.keySet().removeIf(link -> link.endsWith(leafId));
    }

    void restartRoot(int index) {
        cluster.restartRoot(index);
        SimulatedProcess root = cluster.roots.get(index).process();
        root.messageObserver = (leafId, message) -> countAnswer(root.name, leafId, message);
        if (hasChangeFeed) {
            subscribeRoot(cluster.roots.get(index));
        }
    }

    /** Subscribes the running roots, and those that are restarted later. */
    void enableChangeFeed() {
        hasChangeFeed = true;
        cluster.roots.forEach(this::subscribeRoot);
    }

    private void subscribeRoot(SimulatedCluster.Root root) {
        cluster.store.subscribe(root.process(), root.engine().getRowCache());
    }

    /** Gives each candidate a new revision, which a root without a change feed sees only when it next fetches the row. */
    void updateCandidates(long... ids) {
        GroupLayout layout = getDefaultLayout();
        Arrays.stream(ids).forEach(id -> cluster.store.writeGroup(layout, id));
    }

    void invalidateCandidates(long... ids) {
        cluster.roots.forEach(root -> root.engine().invalidateRows(Scope.CANDIDATE, ids));
    }

    /** Writes two candidates whose default groups differ, and have the same hash. Returns their IDs. */
    @CanIgnoreReturnValue
    long[] addCollidingCandidates() {
        GroupLayout layout = getDefaultLayout();
        List<long[]> pairs = CollidingRows.listPairs(layout);
        long[] ids = pairs.get(cluster.random.nextInt(pairs.size()));
        for (long id : ids) {
            getCandidateGroups().forEach(group -> cluster.store.writeGroup(GroupLayout.of(group), id));
            cluster.store.writeGroup(
                    layout, id, CollidingRows.createRow(layout, id).toValues());
            candidateIds.add(id);
        }
        return ids;
    }

    /** Sums a counter over the running leaves. */
    double sumLeafCounters(String name, String... tags) {
        return cluster.leaves.values().stream()
                .mapToDouble(leaf -> leaf.meters().counter(name, tags).count())
                .sum();
    }

    double countMissingRowAnswers() {
        return sumLeafCounters("trimfan.leaf.rejections", "reason", "ROW_NOT_CACHED");
    }

    double countValueLoads(String outcome) {
        return cluster.sumRootCounters("trimfan.root.value.loads", "outcome", outcome);
    }

    @Override
    public void close() {
        cluster.close();
    }

    private GroupLayout getDefaultLayout() {
        return GroupLayout.of(cluster.registry.getState().catalog().findGroup(Scope.CANDIDATE, Feature.DEFAULT_GROUP));
    }

    List<FeatureGroup> getCandidateGroups() {
        return cluster.registry.getState().catalog().getGroups(Scope.CANDIDATE);
    }

    private void countAnswer(String rootId, String leafId, Message message) {
        CacheReport report = switch (message) {
            case Message.ScoreReply reply -> reply.cacheReport();
            case Message.MissingRows missing -> missing.cacheReport();
            default -> null;
        };
        if (report == null) {
            return;
        }
        if (message instanceof Message.MissingRows
                && Arrays.stream(report.changes()).anyMatch(change -> change < 0)) {
            evictionRaceCount++;
        }
        Arrays.stream(report.changes())
                .filter(change -> change >= 0)
                .forEach(hash -> insertedHashesByLeaf.put(leafId, hash));
        if (report.baseReport() != null) {
            scoredDeltaCount += message instanceof Message.ScoreReply ? 1 : 0;
            rejectedDeltaCount += message instanceof Message.MissingRows ? 1 : 0;
        }
        long end = report.firstPosition() + report.changes().length;
        Long previousEnd = journalEndByLink.put(rootId + leafId, end);
        // The journal of another signature starts at a random position, which is far away.
        if (previousEnd != null && previousEnd > end && previousEnd - end < Integer.MAX_VALUE) {
            reorderedReportCount++;
        }
    }
}
