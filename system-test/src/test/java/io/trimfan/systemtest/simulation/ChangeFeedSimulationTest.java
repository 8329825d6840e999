package io.trimfan.systemtest.simulation;

import static io.trimfan.systemtest.simulation.SimulatedPrimary.ENTITY_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.root.fetch.GroupDemand;
import io.trimfan.root.fetch.RequiredGroups;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.fetch.RowLookup;
import io.trimfan.store.feed.ChangeFeed;
import io.trimfan.store.feed.ServerFeed;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A root's cache and the production feed, against a simulated store that fails. */
@ExtendWith(QuietLogs.class)
class ChangeFeedSimulationTest {
    private static final long HEALTHY_BOUND_NANOS = SECONDS.toNanos(2);
    private static final long PROMISED_BOUND_NANOS = SECONDS.toNanos(30);

    enum Fault {
        PAUSED_ROOT,
        ISOLATED_ROOT,
        // Each of these leaves a gap.
        LOST_CONNECTION,
        RESTART_WITH_OLD_DATA,
        FAILOVER_THAT_LOSES_WRITES,
        RESYNCHRONIZATION,
        SWAPPED_DATABASE
    }

    @Test
    void healthyRootReadsOnlyChangedRowsAndUsesThemWithinTwoSeconds() {
        Simulation simulation = new Simulation(1);
        simulation.runTraffic(60_000);
        long initialReadCount = simulation.store.readRowCount;
        long initialWriteCount = simulation.writeCount;
        simulation.runTraffic(300_000);

        assertThat(simulation.maxStalenessNanos).isPositive().isLessThan(HEALTHY_BOUND_NANOS);
        assertThat(simulation.store.readRowCount - initialReadCount)
                .isLessThan(simulation.writeCount - initialWriteCount);
    }

    @ParameterizedTest
    @EnumSource(to = "ISOLATED_ROOT")
    void singleFaultLeavesUnchangedRowsCached(Fault fault) {
        Simulation simulation = new Simulation(2);
        simulation.runTraffic(60_000);
        simulation.injectFault(fault);
        simulation.runTraffic(90_000);

        assertThat(simulation.maxStalenessNanos).isLessThan(PROMISED_BOUND_NANOS);
        assertThat(simulation.unchangedRowReadCount).isEqualTo(Simulation.UNCHANGED_ROW_COUNT);
    }

    @ParameterizedTest
    @EnumSource(from = "LOST_CONNECTION")
    void gapMakesRowsExpire(Fault fault) {
        Simulation simulation = new Simulation(3);
        simulation.runTraffic(60_000);
        simulation.injectFault(fault);
        simulation.runTraffic(90_000);

        assertThat(simulation.maxStalenessNanos).isLessThan(PROMISED_BOUND_NANOS);
        assertThat(simulation.unchangedRowReadCount).isGreaterThan(Simulation.UNCHANGED_ROW_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomFaultsKeepThePromisedBoundAndTheFeedRecovers(long seed) {
        Simulation simulation = new Simulation(seed);
        RandomGenerator random = simulation.random;
        for (int step = 0; step < 12; step++) {
            simulation.runTraffic(random.nextLong(1L << random.nextInt(8, 17)));
            simulation.injectFault(Fault.values()[random.nextInt(Fault.values().length)]);
        }
        simulation.runTraffic(100_000);
        assertThat(simulation.maxStalenessNanos).isLessThan(PROMISED_BOUND_NANOS);

        simulation.maxStalenessNanos = 0;
        simulation.runTraffic(20_000);
        assertThat(simulation.maxStalenessNanos).isLessThan(HEALTHY_BOUND_NANOS);
        assertThat(simulation.cache.getProvenFraction()).isOne();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    /** Low IDs change often and most rarely, so that a missed change is not hidden by the next. The highest never do. */
    private static final class Simulation {
        static final int UNCHANGED_ROW_COUNT = 100;

        final EventQueue events = new EventQueue();
        final RandomGenerator random;
        final SimulatedPrimary store;
        final SimulatedProcess root;
        final RowCache cache;
        long maxStalenessNanos;
        long writeCount;
        long unchangedRowReadCount;

        Simulation(long seed) {
            random = new SplittableRandom(seed);
            store = new SimulatedPrimary(events, random);
            root = new SimulatedProcess("root", events, random);
            var rowSource = store.createRowSource(root);
            cache = new RowCache(
                    keys -> {
                        unchangedRowReadCount += keys.stream()
                                .filter(key -> key.id() >= ENTITY_COUNT - UNCHANGED_ROW_COUNT)
                                .count();
                        return rowSource.startFetch(keys);
                    },
                    4 << 20,
                    root,
                    new SimpleMeterRegistry());
            pollFeed(new ServerFeed(store.createFeedSource(root), cache, root, root::getNanoTime));
            events.advanceMillis(2000);
        }

        void runTraffic(long millis) {
            for (long offset = 0; offset < millis; offset += 100) {
                events.scheduleAfterMillis(offset + random.nextInt(100), this::changeRow);
                root.runAt(events.getNanoTime() + MILLISECONDS.toNanos(offset + random.nextInt(100)), this::lookUpRows);
            }
            events.advanceMillis(millis);
        }

        void injectFault(Fault fault) {
            switch (fault) {
                case PAUSED_ROOT -> root.pauseMillis(15_000);
                case ISOLATED_ROOT -> root.isolateMillis(15_000);
                case LOST_CONNECTION -> store.server.closeConnections();
                case RESTART_WITH_OLD_DATA -> {
                    store.server.closeConnections();
                    store.replaceServer();
                }
                case FAILOVER_THAT_LOSES_WRITES -> store.replaceServer();
                case RESYNCHRONIZATION -> store.reloadData();
                case SWAPPED_DATABASE -> store.swapDatabase();
            }
            changeRows();
        }

        private void changeRows() {
            for (int count = 0; count < 30; count++) {
                changeRow();
            }
        }

        private void changeRow() {
            long id = (long) Math.pow(ENTITY_COUNT - UNCHANGED_ROW_COUNT, random.nextDouble()) - 1;
            writeCount++;
            if (random.nextInt(10) == 0) {
                store.deleteRow(id);
            } else {
                store.writeRow(id);
            }
        }

        private void lookUpRows() {
            long startNanos = events.getNanoTime();
            long[] ids = random.longs(30, 0, ENTITY_COUNT).toArray();
            RequiredGroups groups = new RequiredGroups(List.of(), List.of(), root.getNanoTime() - PROMISED_BOUND_NANOS);
            RowLookup lookup =
                    cache.lookUpRows(Scope.CANDIDATE, ids, groups, GroupDemand.REQUIRED_GROUPS, root.getNanoTime());
            root.schedule(MILLISECONDS.toNanos(80), () -> {
                FetchedRows rows = lookup.collectRows();
                for (int index = 0; index < ids.length; index++) {
                    if (!rows.failedIndexes().get(index)) {
                        maxStalenessNanos = Math.max(
                                maxStalenessNanos,
                                store.getStalenessNanos(ids[index], rows.getRevision(index), startNanos));
                    }
                }
            });
        }

        private void pollFeed(ChangeFeed feed) {
            feed.poll();
            root.schedule(MILLISECONDS.toNanos(ChangeFeed.POLL_INTERVAL_MILLIS), () -> pollFeed(feed));
        }
    }
}
