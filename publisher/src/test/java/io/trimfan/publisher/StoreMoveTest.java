package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.CONTENT;
import static io.trimfan.publisher.SimulatedStore.NEVER;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Publisher 0 is active on the source, and publisher 1 is its standby on another store. */
final class StoreMoveTest {
    private static final int ENTITY_COUNT = 500;

    private final SimulatedCluster cluster = new SimulatedCluster(1, ENTITY_COUNT, 2);
    private final SimulatedNetwork network = cluster.network;

    @Test
    void standbyOnAnotherStoreComparesEveryRowWhenItTakesOver() {
        SimulatedStore target = startPublishers(SimulatedStore.SHARD_COUNT);
        changeRows(target);
        // Its feed no longer names the changes, as if they preceded its start.
        network.runForMillis(15_000);

        cluster.publishers[0].node().crash();
        cluster.store = target;
        cluster.addIndex();

        cluster.checkConvergence(5_000);
    }

    @Test
    void indexLosesItsProofsWhenTheCopyStopsBeingEqualToThePublishersStore() {
        SimulatedStore target = startPublishers(SimulatedStore.SHARD_COUNT);
        cluster.publishers[1].node().crash();
        target.sourceId = cluster.store.getStoreId();
        cluster.store = target;
        CheckedIndex index = cluster.addIndex();
        cluster.checkConvergence(2_000);

        target.sourceId = "";
        changeRows(target);
        network.runForMillis(500);

        assertThat(index.getProofAgeNanos()).isGreaterThan(SECONDS.toNanos(30));
    }

    @Test
    void standbyOnACopyWithAnotherShardCountTakesOverWithoutAComparison() {
        SimulatedStore target = startPublishers(SimulatedStore.SHARD_COUNT + 1);
        target.sourceId = cluster.store.getStoreId();
        network.runForMillis(2_000);

        cluster.publishers[0].node().crash();

        cluster.checkConvergence(3_000);
        assertThat(cluster.getActivePublisher().readMeter("proof.age.seconds")).isLessThan(1);
        assertThat(target.fetchedRowCount).isZero();
    }

    /** Returns the store of the standby, which has the source's rows. */
    private SimulatedStore startPublishers(int targetShardCount) {
        cluster.startPublisher(0);
        network.runUntil(cluster.publishers[0].engine()::isLoaded, 10_000);
        SimulatedStore target = cluster.store.createCopy("target", targetShardCount);
        cluster.startPublisher(1, target);
        network.runForMillis(3_000);
        assertThat(cluster.failures).isEmpty();
        return target;
    }

    private static void changeRows(SimulatedStore store) {
        store.deleteEntity(1);
        store.writeGroups(2, NEVER, CONTENT);
    }
}
