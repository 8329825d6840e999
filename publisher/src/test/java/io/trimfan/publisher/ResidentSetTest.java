package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.CONTENT;
import static io.trimfan.publisher.SimulatedStore.COUNTS;
import static io.trimfan.publisher.SimulatedStore.NEVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.publisher.table.TableLimits;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The size and the content of a resident set that is smaller than the store. */
final class ResidentSetTest {
    private static final int ENTITY_COUNT = 8_000;
    private static final int CAPACITY = 4_600;
    private static final long MEMORY_BYTES = 1 << 20;

    private final SimulatedCluster cluster = new SimulatedCluster(1, ENTITY_COUNT, 2);
    private final SimulatedNetwork network = cluster.network;
    private final CheckedIndex index = cluster.addIndex();
    private final SimulatedRequests requests = new SimulatedRequests(cluster, ENTITY_COUNT);

    @Test
    void rootsSendNoSamplesWhileAllRowsFit() {
        cluster.startPublishers();
        var _ = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES, 2 * ENTITY_COUNT);

        cluster.checkConvergence(5_000);

        assertThat(requests.sampleCount).isZero();
    }

    @Test
    void setShrinksToTheLeafWithoutLosingPopularRows() {
        cluster.startPublishers();
        cluster.checkConvergence(2_000);
        SimulatedLeaf leaf = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES, CAPACITY);

        for (int step = 0; step < 80; step++) {
            network.runForMillis(250);
            assertThat(index.entryById.keySet()).containsAll(requests.listPopularIds(100));
        }

        assertThat(leaf.table.ordinalCount).isLessThanOrEqualTo(CAPACITY);
        assertThat(leaf.table.copyCount).isPositive();
        assertThat(index.entryById.size()).isBetween(CAPACITY * 8 / 10, CAPACITY * 9 / 10);
        assertNearlyBestSet(1.5);
    }

    @Test
    void setFollowsAPopularityShiftWithinSecondsAndThenStays() {
        var _ = startPartialSet();

        requests.shufflePopularity();
        network.runForMillis(2_000);
        assertThat(index.entryById.keySet()).containsAll(requests.listPopularIds(50));
        network.runForMillis(18_000);
        assertNearlyBestSet(1.6);

        network.runForMillis(40_000);
        // 160,000 samples, of which 11,000 miss.
        assertThat(countAdmissions(10_000)).isLessThan(160);
        assertNearlyBestSet(1.3);
    }

    @Test
    void uniformRequestsCauseHardlyAnyAdmissions() {
        requests.setExponent(0);
        var _ = startPartialSet();

        // 160,000 samples, of which half miss.
        assertThat(countAdmissions(10_000)).isLessThan(160);
    }

    @Test
    void admissionsAreASmallShareOfTheRequestsPerReplica() {
        requests.samplingInterval = 1;
        requests.idsPerTick = 1_000;
        for (int replica = 0; replica < 9; replica++) {
            var _ = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES, CAPACITY);
        }
        var _ = startPartialSet();

        requests.shufflePopularity();

        assertThat(countAdmissions(2_000)).isBetween(10.0, 8 * requests.idsPerTick / (10 * 12.0));
    }

    @Test
    void writesOfOtherRowsAreNotFetchedAndResidentOnesStayCurrent() {
        var _ = startPartialSet();
        requests.idsPerTick = 0;
        cluster.checkPartialConvergence(5_000);
        Set<Long> residentIds = Set.copyOf(index.entryById.keySet());
        long fetchedCount = cluster.store.fetchedRowCount;

        LongStream.range(0, 400).forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT));
        cluster.checkPartialConvergence(1_000);

        assertThat(index.entryById.keySet()).isEqualTo(residentIds);
        assertThat(cluster.store.fetchedRowCount - fetchedCount)
                .isEqualTo(residentIds.stream().filter(id -> id < 400).count());
    }

    @Test
    void popularIdThatTheStoreLacksIsFetchedOnceAndAdmittedWhenCreated() {
        List<Long> absentIds = requests.listPopularIds(100);
        absentIds.forEach(cluster.store::deleteEntity);
        var _ = startPartialSet();

        assertThat(countAdmissions(5_000)).isLessThan(200);

        absentIds.forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT, COUNTS));
        network.runForMillis(2_000);
        assertThat(index.entryById.keySet()).containsAll(absentIds);
    }

    @Test
    void outageOfTheStoreEvictsFewRows() {
        var _ = startPartialSet();
        int rowCount = index.entryById.size();

        Arrays.fill(cluster.store.isShardDown, true);
        requests.shufflePopularity();
        network.runForMillis(25_000);

        assertThat(index.entryById).hasSizeGreaterThan(rowCount * 95 / 100);
    }

    @Test
    void rowsThatATableDropsTooEarlyAreSentAgain() {
        cluster.startPublishers();
        CheckedTable table = cluster.addTable(SimulatedStore.CLICKS);
        cluster.checkConvergence(2_000);

        table.truncateOrdinals(ENTITY_COUNT - 100);

        cluster.checkConvergence(1_000);
        assertThat(table.rowCount).isEqualTo(ENTITY_COUNT + 100);
    }

    @Test
    void proofsHoldWhileRowsAreEvictedDuringSlowFetches() {
        cluster.startPublishers();
        cluster.checkConvergence(2_000);
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(6_000);
        cluster.setWriteRate(1_000);
        var _ = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES, CAPACITY);
        network.runForMillis(20_000);
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(20);

        cluster.checkPartialConvergence(15_000);
    }

    @Test
    void failoverKeepsTheSetAndTheCounts() {
        SimulatedLeaf leaf = startPartialSet();
        network.runForMillis(20_000);
        long rowCount = leaf.table.rowCount;
        long fetchedCount = cluster.store.fetchedRowCount;

        cluster.getActivePublisher().node().crash();
        network.runForMillis(5_000);

        assertThat(leaf.table.rowCount - rowCount).isLessThan(CAPACITY / 50);
        assertThat(cluster.store.fetchedRowCount - fetchedCount).isLessThan(CAPACITY / 50);
        assertThat(leaf.table.ordinalCount).isLessThanOrEqualTo(CAPACITY);
        requests.shufflePopularity();
        network.runForMillis(2_000);
        assertThat(index.entryById.keySet()).containsAll(requests.listPopularIds(50));
    }

    @Test
    void leafWithLessMemoryThanItsPeersIsIgnored() {
        cluster.startPublishers();
        var _ = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES, 2 * ENTITY_COUNT);
        network.runForMillis(1_000);
        var _ = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES / 2, CAPACITY);
        var _ = new SimulatedLeaf(cluster, "p1", MEMORY_BYTES / 100, 1_000);

        cluster.checkConvergence(10_000);
    }

    @Test
    void canaryOnOneReplicaShrinksTheSetUntilAMinuteAfterItHasEnded() {
        cluster.startPublishers();
        var _ = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES, 2 * ENTITY_COUNT);
        SimulatedLeaf canary = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES, CAPACITY);
        cluster.setWriteRate(100);
        network.runForMillis(15_000);
        assertThat(canary.table.ordinalCount).isLessThanOrEqualTo(CAPACITY);

        canary.ordinalCount = 2 * ENTITY_COUNT;
        network.runForMillis(58_000);
        assertThat(canary.table.ordinalCount).isLessThanOrEqualTo(CAPACITY);
        network.runForMillis(40_000);

        cluster.checkConvergence(5_000);
        long sampleCount = requests.sampleCount;
        network.runForMillis(1_000);
        assertThat(requests.sampleCount).isEqualTo(sampleCount);
    }

    @Test
    void publishersThatStartAfterTheLeavesLoadOnlyWhatFits() {
        SimulatedLeaf leaf = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES, CAPACITY);
        requests.idsPerTick = 0;

        cluster.startPublishers();
        cluster.checkPartialConvergence(2_000);

        assertThat(cluster.store.fetchedRowCount).isBetween(CAPACITY * 8L / 10, (long) CAPACITY);
        assertThat(leaf.table.rowCount).isEqualTo(cluster.store.fetchedRowCount);
    }

    @Test
    void setFollowsThePublishersOwnMemory() {
        cluster.limits = new TableLimits(1 << 20, 0);
        cluster.addTable(SimulatedStore.CLICKS);
        cluster.startPublishers();
        cluster.setWriteRate(100);

        for (int second = 0; second < 30; second++) {
            network.runForMillis(1_000);
            assertThat(cluster.getActivePublisher().readMeter("table.bytes")).isLessThan(1.01 * (1 << 20));
        }

        assertThat(index.entryById.size()).isBetween(ENTITY_COUNT / 4, ENTITY_COUNT * 3 / 4);
        assertThat(index.maxProofAgeNanos).isLessThan(MILLISECONDS.toNanos(900));
        assertNearlyBestSet(1.5);
    }

    @Test
    void standbyWithLessMemoryStopsWithTheSizes() {
        cluster.startPublishers();
        cluster.publishers[1].node().crash();
        cluster.checkConvergence(5_000);
        cluster.limits = new TableLimits(1 << 20, 0);

        cluster.startPublisher(1);
        network.runForMillis(5_000);

        assertThat(cluster.failures)
                .singleElement()
                .asString()
                .contains("do not fit", "the limit is 1 MiB", "give the publisher more memory");
        assertThat(index.entryById).hasSize(ENTITY_COUNT);
    }

    private SimulatedLeaf startPartialSet() {
        cluster.startPublishers();
        SimulatedLeaf leaf = new SimulatedLeaf(cluster, "p0", MEMORY_BYTES, CAPACITY);
        network.runForMillis(20_000);
        return leaf;
    }

    private double countAdmissions(long millis) {
        double count = cluster.getActivePublisher().readMeter("admissions");
        network.runForMillis(millis);
        return cluster.getActivePublisher().readMeter("admissions") - count;
    }

    private void assertNearlyBestSet(double maxMissRatio) {
        assertThat(requests.computeMissRate(index.entryById::containsKey))
                .isLessThan(maxMissRatio * requests.computeBestMissRate(index.entryById.size()));
    }
}
