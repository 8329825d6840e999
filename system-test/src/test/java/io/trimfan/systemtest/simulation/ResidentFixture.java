package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.stream.RelayListener;
import io.trimfan.stream.RowListener;
import io.trimfan.systemtest.simulation.SimulatedCluster.Root;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A simulated cluster with two publishers, whose every response and streamed row the {@link ResidentOracle} checks. */
final class ResidentFixture {
    static final List<String> PUBLISHERS = List.of("publisher-0", "publisher-1");
    /** A leaf's stream is free for this long after a change of its versions. */
    static final long STEADY_STATE_MILLIS = 30_000;

    final CandidateFixture candidates;
    final SimulatedCluster cluster;
    final ResidentOracle oracle;
    /** By leaf, the rows with values that the stream has brought. */
    final Multiset<String> streamedRows = HashMultiset.create();
    /** By leaf, those of them that came from another leaf. */
    final Multiset<String> relayedRows = HashMultiset.create();
    /** By leaf, the revisions that the stream has brought without values. */
    final Multiset<String> copiedRows = HashMultiset.create();

    int requestsPerSecond = 20;
    Supplier<CheckedRequest> requestFactory;
    BiConsumer<CheckedRequest, ScoreResult> resultObserver = (_, _) -> {};

    private final Map<CheckedRequest, Consumer<ScoreResult>> pendingChecks = new HashMap<>();

    ResidentFixture(long seed, int candidateCount) {
        candidates = new CandidateFixture(seed, candidateCount, CandidateFixture.SMALL_ROOT_CACHE_BYTES);
        cluster = candidates.cluster;
        oracle = new ResidentOracle(cluster);
        candidates.enableChangeFeed();
        requestFactory = () -> createRequest(candidates.drawCandidateIds(CandidateFixture.CANDIDATES_PER_REQUEST));
        cluster.rowListenerWrapper = ObservedTable::new;
        cluster.resultObserver = (request, result) -> {
            pendingChecks.remove(request).accept(result);
            resultObserver.accept(request, result);
        };
    }

    /** Whether every partition has answered, and lists only candidates whose rows lack a feature in the store. */
    static boolean isComplete(ScoreResult result) {
        return result.missingPartitions().isEmpty()
                && result.results().stream()
                        .flatMap(partition -> partition.unscored().stream())
                        .noneMatch(unscored -> unscored.reason() == UnscoredReason.FETCH_FAILED);
    }

    /** Whether the root has named any row without fetching its values. */
    static boolean isResident(ScoreResult result) {
        return !result.snapshot().candidates().findRowsWithoutValues().isEmpty();
    }

    /** Starts the publishers, with every model on a stable version that reads the features that match {@code filter}. */
    void startPublishers(Predicate<Feature> filter) {
        for (String model : SimulatedCluster.MODELS) {
            // The second makes the rollback target read the same features.
            deployVersion(model, filter);
            deployVersion(model, filter);
        }
        cluster.startPublisher(PUBLISHERS.getLast());
        cluster.enableResidentRows();
    }

    @CanIgnoreReturnValue
    String deployVersion(String model, Predicate<Feature> filter) {
        String version = cluster.registry.publishVersion(model, filter);
        changeDeployment(() -> {
            cluster.registry.startCanary(model, version, 100);
            cluster.registry.promoteCanary(model);
        });
        return version;
    }

    void changeDeployment(Runnable change) {
        oracle.recordHeldFeatures();
        change.run();
        oracle.recordHeldFeatures();
    }

    void removeLatencyOutliers() {
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
    }

    /** Lets {@code root} acknowledge the candidate's latest change. */
    void acknowledgeWrite(Root root, long id) {
        root.engine().invalidateRows(Scope.CANDIDATE, new long[] {id});
        oracle.recordOwnWrite(root.process(), id);
    }

    /** Holds back the streams of {@code process}. */
    void isolateFromPublishers(SimulatedProcess process, long millis) {
        oracle.recordFault(millis);
        PUBLISHERS.forEach(publisher -> process.isolateFromPeer(publisher, millis));
    }

    /** Kills a publisher, and starts it again after {@code millis}. */
    void killPublisher(String address, long millis) {
        oracle.recordFault(millis);
        SimulatedProcess process = cluster.publishers.get(address).process();
        if (!process.crashed) {
            process.crash();
            cluster.events.scheduleAfterMillis(millis, () -> cluster.startPublisher(address));
        }
    }

    List<SimulatedProcess> listActivePublishers() {
        return cluster.publishers.values().stream()
                .filter(publisher -> !publisher.process().crashed
                        && publisher.engine().getStatus().active())
                .map(SimulatedCluster.Publisher::process)
                .toList();
    }

    /** Runs {@code action} every {@code intervalMillis} during the next {@code millis}. */
    void scheduleRepeatedly(long intervalMillis, long millis, Runnable action) {
        for (long offset = 0; offset < millis; offset += intervalMillis) {
            cluster.events.scheduleAfterMillis(offset, action);
        }
    }

    /** Updates a random candidate every {@code intervalMillis} during the next {@code millis}. */
    void scheduleUpdates(long intervalMillis, long millis) {
        scheduleRepeatedly(intervalMillis, millis, () -> candidates.updateCandidates(candidates.drawCandidateIds(1)));
    }

    CheckedRequest createRequest(long... ids) {
        return new CheckedRequest(cluster, ScoreQuery.DEFAULT_TIMEOUT, ids, List.of(), false);
    }

    void sendRequest(Root root, CheckedRequest request) {
        if (root.engine().isReady()) {
            pendingChecks.put(
                    request,
                    oracle.createCheck(root.process(), request.getQuery().candidateIds()));
            cluster.sendRequest(root, request);
        }
    }

    /** Sends one request to the first root, and waits for its deadline. */
    ScoreResult scoreRequest(CheckedRequest request) {
        int index = cluster.results.size();
        sendRequest(cluster.roots.getFirst(), request);
        cluster.events.advanceMillis(request.getQuery().timeout().toMillis());
        return cluster.results.get(index);
    }

    /** Sends Poisson arrivals for {@code millis}, waits for the last deadline, and returns the results. */
    @CanIgnoreReturnValue
    List<ScoreResult> runTraffic(long millis) {
        int firstIndex = cluster.results.size();
        for (double offsetMillis = 0;
                offsetMillis < millis;
                offsetMillis += 1000 * cluster.random.nextExponential() / requestsPerSecond) {
            cluster.events.scheduleAt(
                    cluster.events.getNanoTime() + (long) (offsetMillis * MILLISECONDS.toNanos(1)),
                    () -> sendRequest(
                            cluster.roots.get(cluster.random.nextInt(cluster.roots.size())), requestFactory.get()));
        }
        cluster.events.advanceMillis(millis + ScoreQuery.DEFAULT_TIMEOUT.toMillis());
        return List.copyOf(cluster.results.subList(firstIndex, cluster.results.size()));
    }

    @CanIgnoreReturnValue
    List<ScoreResult> runCompleteTraffic(long millis) {
        List<ScoreResult> results = runTraffic(millis);
        assertThat(results).isNotEmpty();
        assertComplete(results);
        return results;
    }

    static void assertComplete(List<ScoreResult> results) {
        assertThat(results)
                .filteredOn(result -> !isComplete(result))
                .map(result -> "missingPartitions=%s fetchError=%s"
                        .formatted(result.missingPartitions(), result.timeline().fetchError()))
                .as("incomplete responses")
                .isEmpty();
    }

    double countUnavailableRows() {
        return cluster.sumRootCounters("trimfan.root.rejections", "reason", "ROWS_UNAVAILABLE");
    }

    double countValueRestarts() {
        return cluster.sumRootCounters("trimfan.root.value.restarts");
    }

    boolean isStreamPaused(String leafId) {
        return cluster.leaves.get(leafId).models().getState().tables().paused();
    }

    private final class ObservedTable implements RelayListener {
        private final String leafId;
        private final RelayListener table;

        ObservedTable(SimulatedProcess leaf, RowListener table) {
            leafId = leaf.name;
            this.table = (RelayListener) table;
        }

        @Override
        public void onOrdinalCount(int ordinalCount) {
            table.onOrdinalCount(ordinalCount);
        }

        @Override
        public void onRows(RowBlock block) {
            oracle.checkStreamedFeatures(leafId, block.features());
            streamedRows.add(leafId, block.rowCount());
            table.onRows(block);
        }

        @Override
        public void onConvertedRows(ConvertedRows rows) {
            oracle.checkStreamedFeatures(leafId, rows.features());
            streamedRows.add(leafId, rows.rowCount());
            relayedRows.add(leafId, rows.rowCount());
            table.onConvertedRows(rows);
        }

        @Override
        public boolean isLeafServing() {
            return table.isLeafServing();
        }

        @Override
        public boolean isIntact() {
            return table.isIntact();
        }

        @Override
        public int exportRows(int fromOrdinal, int toOrdinal, IntUnaryOperator selector, Consumer<ConvertedRows> sink) {
            return table.exportRows(fromOrdinal, toOrdinal, selector, sink);
        }

        @Override
        public void onCopies(RowCopies copies) {
            copiedRows.add(leafId, copies.rowCount());
            table.onCopies(copies);
        }

        @Override
        public void onBatchEnd() {
            table.onBatchEnd();
        }

        @Override
        public void onBytes(int byteCount) {
            table.onBytes(byteCount);
        }
    }
}
