package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What writes cost a warm cluster, with plain frames and with resident ones. Every score is checked against the values of the revision that its response names. */
@ExtendWith(QuietLogs.class)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class BackfillTest {
    private static final int CANDIDATE_COUNT = 100;

    @Parameter
    private boolean usesResidentRows;

    @AutoClose
    private final CandidateFixture fixture =
            new CandidateFixture(1, CANDIDATE_COUNT, CandidateFixture.LARGE_CACHE_BYTES);

    private final SimulatedCluster cluster = fixture.cluster;
    private final FeatureGroup group =
            cluster.registry.addGroup(Feature.of("quality", Scope.CANDIDATE, ValueType.INT32));

    @BeforeEach
    void warmUpCluster() {
        fixture.enableChangeFeed();
        fixture.deployVersions(feature -> !feature.group().equals(group.name()));
        if (usesResidentRows) {
            cluster.enableResidentRows();
        }
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        // Long enough for both roots to cache every user.
        runCompleteTraffic(15_000);
    }

    @Test
    void unreadGroupIsNotFetchedWhenTheFeedNamesIt() {
        double fetchedCount = cluster.sumRootCounters("trimfan.root.fetch.rows");

        cluster.store.backfillGroup(group);
        runCompleteTraffic(2500);

        assertLatestRevisions(cluster.results.getLast());
        assertThat(cluster.sumRootCounters("trimfan.root.fetch.rows") - fetchedCount)
                .as("background reads, of 200 rows that the two roots have cached")
                .isLessThan(50);
    }

    @Test
    void modelThatStartsToReadAGroupGetsItsLatestValues() {
        cluster.store.backfillGroup(group);
        fixture.candidateIds.forEach(fixture::invalidateCandidates);
        runCompleteTraffic(500);
        cluster.store.backfillGroup(group);

        String version = deployReader();

        assertThat(cluster.results.getLast().results().getLast().version()).isEqualTo(version);
        assertLatestRevisions(cluster.results.getLast());
    }

    @Test
    void hotRowDelaysNoRequest() {
        double missCount = cluster.sumRootCounters("trimfan.root.cache.misses");

        for (int millis = 0; millis < 4000; millis += 10) {
            cluster.events.scheduleAfterMillis(millis, () -> fixture.updateCandidates(fixture.candidateIds.getFirst()));
        }
        runCompleteTraffic(4000);

        assertThat(cluster.sumRootCounters("trimfan.root.cache.misses")).isEqualTo(missCount);
    }

    @Test
    void rolloutOnAGroupThatIsBeingRewrittenFailsNoRequest() {
        cluster.store.backfillGroup(group);
        // A fetch that spans a leaf's announcement has rows whose new group is stale.
        cluster.store.userFetchNanos = MILLISECONDS.toNanos(8);
        // The first partition is sent to first.
        cluster.getLeafProcess("p0-1").crash();
        for (int rollout = 0; rollout < 12; rollout++) {
            boolean readsGroup = rollout % 2 == 0;
            fixture.candidateIds.forEach(fixture::invalidateCandidates);
            runCompleteTraffic(300);
            fixture.candidateIds.stream()
                    .filter(id -> id % 2 == 0)
                    .forEach(id -> cluster.store.writeGroup(GroupLayout.of(group), id));
            cluster.events.advanceMillis(500);
            cluster.registry.promoteCanary("click");
            cluster.registry.startCanary(
                    "click",
                    cluster.registry.publishVersion(
                            "click", feature -> readsGroup || !feature.group().equals(group.name())),
                    100);
            for (int millis = 0; millis < 400; millis += 10) {
                cluster.events.scheduleAfterMillis(millis, () -> {
                    SimulatedCluster.Root root = cluster.roots.getFirst();
                    root.engine()
                            .invalidateRows(
                                    Scope.USER,
                                    LongStream.range(0, SimulatedStore.ENTITY_COUNT)
                                            .toArray());
                    cluster.sendRequest(root, ScoreQuery.DEFAULT_TIMEOUT);
                });
            }
            cluster.events.advanceMillis(1000);
        }

        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
    }

    /** A publisher has the group, so with resident rows even that partition scores. */
    @Test
    void readerOfASkippedGroupFailsOnlyItsOwnPartitionWhileTheStoreIsDown() {
        cluster.store.backfillGroup(group);
        cluster.events.advanceMillis(500);
        cluster.store.available = false;
        cluster.registry.promoteCanary("share");
        cluster.registry.startCanary("share", cluster.registry.publishVersion("share", _ -> true), 100);
        cluster.events.advanceMillis(2000);

        assertThat(cluster.runTraffic(1000)).isNotEmpty().allSatisfy(result -> {
            assertThat(result.missingPartitions()).isEmpty();
            assertThat(result.results())
                    .allSatisfy(partition -> assertThat(partition.unscored().isEmpty())
                            .as("whether %s scored every candidate", partition.partition())
                            .isEqualTo(
                                    usesResidentRows || !partition.partition().equals("p2")));
        });
    }

    /** Moves partition p2 to a version that reads the group, and returns that version. */
    private String deployReader() {
        cluster.registry.promoteCanary("share");
        String version = cluster.registry.publishVersion("share", _ -> true);
        cluster.registry.startCanary("share", version, 100);
        runCompleteTraffic(5000);
        return version;
    }

    private void runCompleteTraffic(long millis) {
        List<ScoreResult> results = cluster.runTraffic(millis);
        assertThat(results).isNotEmpty().allMatch(CheckedRequest::isComplete);
    }

    private void assertLatestRevisions(ScoreResult result) {
        FetchedRows candidates = result.snapshot().candidates();
        for (int index = 0; index < candidates.getCount(); index++) {
            assertThat(candidates.getRevision(index))
                    .isEqualTo(cluster.store.getCandidateRevision(candidates.ids()[index]));
        }
    }
}
