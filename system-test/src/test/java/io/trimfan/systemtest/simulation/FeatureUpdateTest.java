package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.snapshot.FetchedRows;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Roots that follow the store's change feed, with their leaves. Every score is checked. */
@ExtendWith(QuietLogs.class)
class FeatureUpdateTest {
    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    @BeforeEach
    void subscribeRoots() {
        cluster.roots.forEach(
                root -> cluster.store.subscribe(root.process(), root.engine().getRowCache()));
        cluster.runTraffic(10_000);
    }

    @Test
    void hotRowIsScoredWithinTwoSecondsOfEachChangeAndRarelyRead() {
        GroupLayout layout = GroupLayout.of(
                cluster.registry.getState().catalog().getGroups(Scope.CANDIDATE).getFirst());
        double initialReadCount = cluster.sumRootCounters("trimfan.root.fetch.rows");
        for (int millis = 0; millis < 10_000; millis += 10) {
            cluster.events.scheduleAfterMillis(millis, () -> cluster.store.writeGroup(layout, 0));
        }
        for (int step = 0; step < 30; step++) {
            assertThat(cluster.runTraffic(200))
                    .allMatch(CheckedRequest::isComplete)
                    .allSatisfy(result -> {
                        FetchedRows rows = result.snapshot().candidates();
                        assertThat(IntStream.range(0, rows.getCount())
                                        .mapToLong(rows::getRevision)
                                        .filter(revision -> revision != 0)
                                        .map(cluster.store::getStalenessNanos))
                                .allMatch(nanos -> nanos < SECONDS.toNanos(2));
                    });
        }
        assertThat(cluster.sumRootCounters("trimfan.root.fetch.rows") - initialReadCount)
                .isBetween(20.0, 2 * 25.0);
    }

    @Test
    void unchangedRowsAreNeverReadAgain() {
        double initialReadCount = cluster.sumRootCounters("trimfan.root.fetch.rows");
        cluster.events.advanceMillis(600_000);

        assertThat(cluster.runTraffic(1000)).isNotEmpty().allMatch(CheckedRequest::isComplete);
        assertThat(cluster.sumRootCounters("trimfan.root.fetch.rows")).isEqualTo(initialReadCount);
    }
}
