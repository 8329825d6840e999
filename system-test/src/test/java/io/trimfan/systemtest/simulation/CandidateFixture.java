package io.trimfan.systemtest.simulation;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** A simulated cluster with more candidates than one request has. */
final class CandidateFixture implements AutoCloseable {
    static final int CANDIDATES_PER_REQUEST = 40;
    /** Holds every row of a fixture with a few hundred candidates. */
    static final long LARGE_CACHE_BYTES = 2 << 20;
    /** A root with this cache has the revisions of 300 candidates, and the values of about 100. */
    static final long SMALL_ROOT_CACHE_BYTES = 150 << 10;

    private static final long FIRST_ID = 1000;

    final SimulatedCluster cluster;
    final List<Long> candidateIds;

    private boolean hasChangeFeed;

    CandidateFixture(long seed, int candidateCount, long rootCacheBytes) {
        cluster = new SimulatedCluster(seed, 2);
        candidateIds = cluster.store.addedCandidateIds;
        LongStream.range(FIRST_ID, FIRST_ID + candidateCount).forEach(candidateIds::add);
        getCandidateGroups().forEach(cluster.store::backfillGroup);
        cluster.rootCacheBytes = rootCacheBytes;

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
    }

    void restartRoot(int index) {
        cluster.restartRoot(index);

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

    /** Sums a counter over the running leaves. */
    double sumLeafCounters(String name, String... tags) {
        return cluster.leaves.values().stream()
                .mapToDouble(leaf -> leaf.meters().counter(name, tags).count())
                .sum();
    }

    @Override
    public void close() {
        cluster.close();
    }

    GroupLayout getDefaultLayout() {
        return GroupLayout.of(cluster.registry.getState().catalog().findGroup(Scope.CANDIDATE, Feature.DEFAULT_GROUP));
    }

    List<FeatureGroup> getCandidateGroups() {
        return cluster.registry.getState().catalog().getGroups(Scope.CANDIDATE);
    }
}
