package io.trimfan.root.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.root.metrics.LeafObservation;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.status.ClusterReport.Rows;
import io.trimfan.transport.Message.TableStatus;
import io.trimfan.transport.StreamPosition;
import io.trimfan.transport.TablePosition;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LeafTrackerTest {
    private static final String LEAF_ID = "p0-0";

    private final SampleCluster cluster = new SampleCluster();
    private final LeafObservation observation = new LeafObservation();
    private boolean hasEveryRow = true;
    private final LeafTracker tracker = new LeafTracker(_ -> observation, _ -> hasEveryRow);

    @Test
    void disconnectedLeafIsFailingOnlyFromAFailureUntilItConnects() {
        assertThat(observeLeaf(Health.SERVING).failing()).isFalse();
        assertThat(observeLeaf(Health.DISCONNECTED).failing()).isFalse();

        observation.recordFailure();
        assertThat(observeLeaf(Health.DISCONNECTED).failing()).isTrue();
        assertThat(observeLeaf(Health.DISCONNECTED).failing()).isTrue();
        assertThat(observeLeaf(Health.SERVING).failing()).isFalse();
    }

    @Test
    void secondsWithoutAnAnswerCountOnceTheLeafIsUnresponsive() {
        observation.recordDelay(MILLISECONDS.toNanos(1));
        observation.recordDelay(MILLISECONDS.toNanos(3));
        observeLeaf(Health.SERVING);

        assertThat(observeLeaf(Health.UNRESPONSIVE).delayMs()).isEqualTo(2);
        assertThat(observeLeaf(Health.UNRESPONSIVE).delayMs()).isEqualTo(1000);
    }

    @Test
    void leafLagsOnlyIfItLacksRows() {
        List<TablePosition> positions = List.of(new TablePosition(StreamPosition.NONE, 0, 0));
        observation.setTableStatus(new TableStatus(Set.of(), positions, true));
        assertThat(observeLeaf(Health.SERVING).rows()).isEqualTo(Rows.CURRENT);

        hasEveryRow = false;
        assertThat(observeLeaf(Health.SERVING).rows()).isEqualTo(Rows.PAUSED);
        observation.setTableStatus(new TableStatus(Set.of(), positions, false));
        assertThat(observeLeaf(Health.SERVING).rows()).isEqualTo(Rows.LAGGING);
    }

    private ClusterReport.Leaf observeLeaf(Health health) {
        cluster.leaves.get(LEAF_ID).health = health;
        return tracker.observeLeaves(List.of(new LeafEndpoint(LEAF_ID, "p0", "127.0.0.1:1")), cluster.createStatus())
                .get(LEAF_ID);
    }
}
