package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.COUNTS;
import static io.trimfan.publisher.SimulatedStore.EMBEDDING;
import static io.trimfan.publisher.SimulatedStore.NEVER;
import static io.trimfan.publisher.SimulatedStore.QUALITY;
import static io.trimfan.publisher.SimulatedStore.TAGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.publisher.table.TableLimits;
import org.junit.jupiter.api.Test;

/** A load skips an ordinal that is reused after its pass has begun, and so lacks a row that another publisher may still have. */
final class SkippedOrdinalTest {
    private static final int ENTITY_COUNT = 30_000;

    @Test
    void forkRestoresTheRowsThatALoadHasSkipped() {
        SimulatedCluster cluster = new SimulatedCluster(1, ENTITY_COUNT, 2);
        cluster.limits = new TableLimits(1 << 30, 150);
        cluster.startPublishers();
        cluster.addIndex();
        Node active = cluster.getActivePublisher().node();
        Node standby = cluster.publishers[1 - cluster.getActivePublisher().index()].node();
        standby.isolated = true;
        standby.isolatedFromStore = true;
        CheckedTable table = cluster.addTable(EMBEDDING, TAGS, QUALITY);
        table.node.byteNanos = 30_000;
        cluster.network.runUntil(() -> table.rowCount > 0, 5_000);

        // The second round reuses the ordinals that the first has superseded, beyond the load's position.
        for (int round = 0; round < 2; round++) {
            for (long id = 0; id < ENTITY_COUNT; id += 12) {
                cluster.store.writeGroups(id, NEVER, COUNTS);
            }
            cluster.network.runForMillis(4_000);
        }
        cluster.network.runUntil(() -> table.rowCount > 0.8 * ENTITY_COUNT, 200_000);
        assertThat(table.batchCount).isZero();
        table.node.byteNanos = 0;
        active.crash();
        standby.isolated = false;
        standby.isolatedFromStore = false;

        cluster.checkConvergence(25_000);
    }
}
