package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.systemtest.simulation.OpenLoopClient.Outcome;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Two clients ask for equally many candidates. One has rows of 16 KiB, whose frames take the root about 25 ms per request. */
@ExtendWith(QuietLogs.class)
class MixedRowSizeTest {
    private static final int CANDIDATE_COUNT = 16;
    private static final long FIRST_LARGE_ROW_ID = 1000;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    private final OpenLoopClient smallRowClient = new OpenLoopClient(cluster);
    private final OpenLoopClient largeRowClient = new OpenLoopClient(cluster);

    @BeforeEach
    void deployModelThatReadsLargeRows() {
        Feature list =
                Feature.of("viewer_ids", Scope.CANDIDATE, ValueType.INT64).asList();
        GroupLayout layout = GroupLayout.of(cluster.registry.addGroup(list));
        long[] largeRowIds = LongStream.range(FIRST_LARGE_ROW_ID, FIRST_LARGE_ROW_ID + CANDIDATE_COUNT)
                .toArray();
        LongStream.of(largeRowIds).forEach(cluster.store.addedCandidateIds::add);
        cluster.registry.getState().catalog().getGroups(Scope.CANDIDATE).forEach(cluster.store::backfillGroup);
        Map<String, FeatureValue> values =
                Map.of(list.name(), FeatureValue.ofLongs(layout.getFeatures().getFirst(), new long[2048]));
        LongStream.of(largeRowIds).forEach(id -> cluster.store.writeGroup(layout, id, values));
        cluster.registry.startCanary("share", cluster.registry.publishVersion("share", _ -> true), 100);
        cluster.events.advanceMillis(2000);

        largeRowClient.requestFactory = timeout -> new CheckedRequest(cluster, timeout, largeRowIds, List.of(), false);
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        cluster.roots.getFirst().process().byteCpuNanos = 100;
    }

    @Test
    void smallRowsAreCompleteBesideLargeOnesWithinTheCapacity() {
        Outcome outcome = offerLoad(5);

        assertThat(outcome.completeCount).isEqualTo(outcome.sentCount).isPositive();
    }

    @Test
    void smallRowsAreCompleteBesideLargeOnesAboveTheCapacity() {
        Outcome outcome = offerLoad(100);

        assertThat(outcome.completeCount).isGreaterThan(outcome.sentCount * 9 / 10);
    }

    /** Returns the outcome of 50 small requests per second, from 2 s after the large ones have begun. */
    private Outcome offerLoad(int largeRequestsPerSecond) {
        largeRowClient.scheduleLoad(largeRequestsPerSecond, 5);
        smallRowClient.offerLoad(50, 2);
        Outcome outcome = smallRowClient.offerLoad(50, 3);
        cluster.events.advanceMillis(1000);
        return outcome;
    }
}
