package io.trimfan.systemtest.simulation;

import static io.trimfan.systemtest.simulation.CandidateFixture.CANDIDATES_PER_REQUEST;
import static io.trimfan.systemtest.simulation.ResidentFixture.STEADY_STATE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Maps;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.transport.Message;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks promise 4 on traffic from which resident rows gain little. The sent bytes are counted at each leaf's links, the stream's
 * included, and the required bytes come from the store's values.
 */
@ExtendWith(QuietLogs.class)
class ResidentByteBoundTest {
    private static final int CANDIDATE_COUNT = 300;
    private static final long TOTAL_MILLIS = 200_000;
    private static final Set<FrameKind> HEARTBEAT_KINDS = EnumSet.of(FrameKind.PONG, FrameKind.PROGRESS);

    private final ResidentFixture fixture = new ResidentFixture(1, CANDIDATE_COUNT);
    private final CandidateFixture candidates = fixture.candidates;
    private final SimulatedCluster cluster = fixture.cluster;
    private GroupLayout layout;

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 8, 64, 128, 512})
    void boundHoldsOnUniformTraffic(int rowSize) {
        deployVectorModel(rowSize);
        scheduleWrites(10);

        assertByteBound(5, () -> candidates.drawCandidateIds(100));
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 64, 128, 512})
    void boundHoldsWhenEveryRowChangesBetweenRequests(int rowSize) {
        deployVectorModel(rowSize);

        assertByteBound(5, () -> {
            long[] ids = candidates.drawCandidateIds(CANDIDATES_PER_REQUEST);
            for (long id : ids) {
                cluster.store.writeGroup(layout, id);
                cluster.roots.forEach(root -> fixture.acknowledgeWrite(root, id));
            }
            return ids;
        });
    }

    /** The stream costs from a tenth of the required bytes to several times as much. */
    @ParameterizedTest
    @CsvSource({"64, 10", "64, 100", "128, 50", "128, 200", "512, 20", "512, 50", "512, 100"})
    void boundHoldsWhenOtherWritersChangeRows(int rowSize, int writesPerSecond) {
        deployVectorModel(rowSize);
        scheduleWrites(writesPerSecond);

        assertByteBound(4, () -> candidates.drawCandidateIds(CANDIDATES_PER_REQUEST));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void boundHoldsWhenOrdinalsAreReusedEarly(int rootCount) {
        cluster.minSpareOrdinalCount = 1;
        while (cluster.roots.size() < rootCount) {
            cluster.addRoot();
            candidates.restartRoot(cluster.roots.size() - 1);
        }
        deployVectorModel(240);
        scheduleWrites(50);

        assertByteBound(8, () -> candidates.drawCandidateIds(CANDIDATES_PER_REQUEST));
    }

    @Test
    void boundHoldsWhenNoTableFits() {
        cluster.tableBytes = 16 << 10;
        deployVectorModel(512);
        scheduleWrites(10);

        assertByteBound(5, () -> candidates.drawCandidateIds(CANDIDATES_PER_REQUEST));

        assertThat(cluster.leaves.values())
                .noneMatch(leaf -> leaf.models().getState().tables().errors().isEmpty());
    }

    /** The popular candidates change before their admissions can pay off. */
    @ParameterizedTest
    @CsvSource({"16, 100", "128, 100", "128, 2000"})
    void boundHoldsWhileTheResidentSetChanges(int rowSize, int popularCount) {
        LongStream.range(10_000, 14_000).forEach(candidates.candidateIds::add);
        cluster.tableBytes = 2_000L * (rowSize + 64);
        deployVectorModel(rowSize);

        assertByteBound(10, () -> {
            long firstIndex = cluster.events.getNanoTime() / 2_000_000_000L * popularCount;
            return cluster.random
                    .longs(CANDIDATES_PER_REQUEST, firstIndex, firstIndex + popularCount)
                    .map(index -> 10_000 + index % 4_000)
                    .toArray();
        });

        assertThat(cluster.publishers.values().stream()
                        .mapToDouble(publisher -> publisher
                                .meters()
                                .counter("trimfan.publisher.admissions")
                                .count())
                        .sum())
                .isGreaterThan(50);
    }

    /** The stream has the features of both versions, and most requests need only a hundredth of them. */
    @Test
    void boundHoldsWhenAnotherVersionReadsFarMore() {
        deployVectorModel(8);
        for (String model : SimulatedCluster.MODELS) {
            cluster.registry.startUserCanary(
                    model,
                    Canary.selectUsers(cluster.registry.publishVersion(model, _ -> true), 10, Canary.Mode.USERS));
        }
        fixture.scheduleUpdates(50, TOTAL_MILLIS);

        assertByteBound(5, () -> candidates.drawCandidateIds(CANDIDATES_PER_REQUEST));
    }

    @ParameterizedTest
    @CsvSource({"8, 1", "64, 1", "128, 40", "512, 1", "512, 40"})
    void boundHoldsOnSmallRequests(int rowSize, int maxCandidateCount) {
        deployVectorModel(rowSize);
        scheduleWrites(10);

        assertByteBound(10, () -> candidates.drawCandidateIds(cluster.random.nextInt(maxCandidateCount) + 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10, 20, 100})
    void boundHoldsAtOneRequestPerSecond(int writesPerSecond) {
        deployVectorModel(512);
        scheduleWrites(writesPerSecond);
        fixture.requestsPerSecond = 1;
        fixture.runCompleteTraffic(STEADY_STATE_MILLIS);

        assertByteBound(() -> fixture.runCompleteTraffic(120_000));
    }

    /** A burst makes a paused stream resume, and ends before its frames have repaid that. */
    @ParameterizedTest
    @CsvSource({"200, 10000", "1000, 10000", "200, 30000", "500, 3000"})
    void boundHoldsOnBursts(int burstMillis, int gapMillis) {
        deployVectorModel(512);
        scheduleWrites(30);
        fixture.requestsPerSecond = 40;
        cluster.events.advanceMillis(STEADY_STATE_MILLIS);

        assertByteBound(() -> {
            for (int millis = 0; millis < 120_000; millis += burstMillis + gapMillis) {
                fixture.runCompleteTraffic(burstMillis);
                cluster.events.advanceMillis(gapMillis);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundHoldsUnderBackfills(boolean isGroupRead) {
        FeatureGroup unreadGroup = cluster.registry.addGroup();
        deployVectorModel(512);
        fixture.scheduleRepeatedly(
                2000, 60_000, () -> cluster.store.backfillGroup(isGroupRead ? layout.getGroup() : unreadGroup));

        assertByteBound(2, () -> candidates.drawCandidateIds(CANDIDATES_PER_REQUEST));
    }

    @Test
    void idlePartitionsReceiveNoStreamAndResumeWithinTheBound() {
        deployVectorModel(512);
        scheduleWrites(20);
        cluster.events.advanceMillis(STEADY_STATE_MILLIS);
        fixture.streamedRows.clear();
        cluster.events.advanceMillis(30_000);
        assertThat(fixture.streamedRows).isEmpty();
        assertThat(cluster.leaves.keySet()).allMatch(fixture::isStreamPaused);

        assertByteBound(() -> fixture.runCompleteTraffic(10_000));

        assertThat(cluster.leaves.keySet()).noneMatch(fixture::isStreamPaused);
        assertThat(fixture.runCompleteTraffic(500)).allMatch(ResidentFixture::isResident);
    }

    /** Roots prefer the other replica meanwhile, so only their reports of demand can end the pause. */
    @Test
    void pausedReplicaResumesAndTakesItsShareAgain() {
        deployVectorModel(512);
        scheduleWrites(20);
        fixture.requestsPerSecond = 10;
        cluster.roots.forEach(root -> root.process().isolateFromPeer("p2-0", 40_000));
        fixture.runCompleteTraffic(39_000);
        assertThat(fixture.isStreamPaused("p2-0")).isTrue();
        assertThat(fixture.isStreamPaused("p2-1")).isFalse();
        cluster.events.advanceMillis(1000);

        assertByteBound(() -> fixture.runCompleteTraffic(20_000));

        assertThat(fixture.isStreamPaused("p2-0")).isFalse();
    }

    /** The rollback target gets no frames, so its small rows must not decide what the stream saves. */
    @Test
    void streamResumesAlthoughTheRollbackTargetReadsAlmostNothing() {
        deployVectorModel(512);
        for (String model : SimulatedCluster.MODELS) {
            fixture.deployVersion(model, feature -> feature.name().equals("like_count"));
            fixture.deployVersion(model, layout.getFeatures()::contains);
        }
        scheduleWrites(20);
        cluster.events.advanceMillis(60_000);
        assertThat(cluster.leaves.keySet()).allMatch(fixture::isStreamPaused);

        assertByteBound(() -> fixture.runCompleteTraffic(10_000));

        assertThat(cluster.leaves.keySet()).noneMatch(fixture::isStreamPaused);
    }

    /** A root knows only the least size of a resident row, which misleads it if a few rows are long. */
    @ParameterizedTest
    @ValueSource(ints = {10, 30, 100})
    void boundHoldsWhenFewRowsAreLong(int longRowInterval) {
        Feature feature = addListFeature();
        candidates.candidateIds.forEach(id -> writeList(id, id % longRowInterval == 0 ? 8 * longRowInterval : 2));
        startCluster(feature);

        assertByteBound(5, () -> candidates.drawCandidateIds(100));
    }

    /** The resident rows save nothing, and the long ones are new, so they travel inline. */
    @Test
    void boundHoldsWhenRecurringRowsAreSmall() {
        Feature feature = addListFeature();
        candidates.candidateIds.forEach(id -> writeList(id, 0));
        startCluster(feature);
        var newIds = LongStream.iterate(100_000, id -> id + 1).iterator();

        assertByteBound(3, () -> {
            long[] ids = candidates.drawCandidateIds(90);
            for (int index = 30; index < ids.length; index++) {
                ids[index] = newIds.nextLong();
                writeList(ids[index], 12);
            }
            return ids;
        });
    }

    /** One request in 20 takes a leaf 60 ms, which is longer than the silence after which a root fails over. */
    @Test
    void boundHoldsWhenFewRequestsAreLarge() {
        deployVectorModel(512);
        cluster.leaves.values().forEach(leaf -> leaf.process().rowScoringNanos = 60_000_000 / 30);

        assertByteBound(() -> {
            for (int index = 0; index < 400; index++) {
                assertThat(fixture.scoreRequest(
                                fixture.createRequest(candidates.drawCandidateIds(index % 20 == 19 ? 30 : 2))))
                        .matches(CheckedRequest::isComplete);
            }
        });

        assertThat(cluster.sumRootCounters("trimfan.root.failovers")).isZero();
    }

    /** The second model reads no candidate feature, so only a restart would repeat its frames. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void boundHoldsWhenRowsChangeDuringRequests(boolean overridesFeature) {
        FeatureGroup userGroup = cluster.registry.addGroup(
                Feature.of("user_vector", Scope.USER, ValueType.INT64).withDimension(256));
        cluster.store.backfillGroup(userGroup);
        deployVectorModel(64);
        fixture.deployVersion("share", userGroup.features()::contains);
        fixture.requestsPerSecond = 1;
        fixture.requestFactory = () -> {
            cluster.events.scheduleAfterMillis(
                    1,
                    () -> LongStream.of(candidates.drawCandidateIds(5))
                            .forEach(id -> cluster.store.writeGroup(layout, id)));
            return new CheckedRequest(
                    cluster,
                    ScoreQuery.DEFAULT_TIMEOUT,
                    candidates.drawCandidateIds(CANDIDATES_PER_REQUEST),
                    overridesFeature && cluster.random.nextBoolean() ? layout.getFeatures() : List.of(),
                    false);
        };
        fixture.runCompleteTraffic(STEADY_STATE_MILLIS);

        assertByteBound(() -> fixture.runCompleteTraffic(300_000));
    }

    private void deployVectorModel(int rowSize) {
        ValueType type = rowSize < Long.BYTES ? ValueType.INT8 : ValueType.INT64;
        layout = GroupLayout.of(cluster.registry.addGroup(
                Feature.of("vector", Scope.CANDIDATE, type).withDimension(rowSize / type.getByteWidth())));
        cluster.store.backfillGroup(layout.getGroup());
        startCluster(layout.getFeatures().getFirst());
    }

    private void startCluster(Feature feature) {
        fixture.startPublishers(feature::equals);
        // A hedge's answer would be counted for another leaf than the one that the request was first routed to.
        fixture.removeLatencyOutliers();
    }

    private Feature addListFeature() {
        layout = GroupLayout.of(cluster.registry.addGroup(
                Feature.of("viewer_ids", Scope.CANDIDATE, ValueType.INT64).asList()));
        return layout.getFeatures().getFirst();
    }

    private void writeList(long id, int length) {
        Feature feature = layout.getFeatures().getFirst();
        cluster.store.writeGroup(layout, id, Map.of(feature.name(), FeatureValue.ofLongs(feature, new long[length])));
    }

    private void scheduleWrites(int writesPerSecond) {
        fixture.scheduleRepeatedly(
                1000 / writesPerSecond,
                TOTAL_MILLIS,
                () -> cluster.store.writeGroup(layout, candidates.drawCandidateIds(1)[0]));
    }

    private void assertByteBound(int requestsPerSecond, Supplier<long[]> candidateIds) {
        fixture.requestsPerSecond = requestsPerSecond;
        fixture.requestFactory = () -> fixture.createRequest(candidateIds.get());
        fixture.runCompleteTraffic(STEADY_STATE_MILLIS);
        assertByteBound(() -> fixture.runCompleteTraffic(30_000));
    }

    private void assertByteBound(Runnable traffic) {
        Map<String, LeafBytes> initialBytes = Map.copyOf(Maps.transformValues(cluster.leaves, LeafBytes::of));
        Map<String, Double> requiredBytes = new HashMap<>();
        Map<String, Double> sentBytes = new TreeMap<>();
        Map<String, Double> heartbeatBytes = new TreeMap<>();
        fixture.resultObserver = (request, result) -> request.computeRequiredBytes(result)
                .forEach((leafId, bytes) -> requiredBytes.merge(leafId, bytes, Double::sum));
        cluster.leaves.forEach((leafId, leaf) -> leaf.process().frameObserver = (message, length) ->
                (isHeartbeat(message) ? heartbeatBytes : sentBytes).merge(leafId, (double) length, Double::sum));
        long startNanos = cluster.events.getNanoTime();

        traffic.run();

        double seconds = (cluster.events.getNanoTime() - startNanos) / 1e9;
        Map<String, Double> ratios =
                Maps.transformEntries(sentBytes, (leafId, bytes) -> bytes / requiredBytes.getOrDefault(leafId, 0.0));
        assertThat(fixture.countValueRestarts())
                .as("restarts without a fault")
                .isLessThanOrEqualTo(cluster.results.size() / 50.0);
        assertThat(ratios)
                .isNotEmpty()
                .allSatisfy((leafId, ratio) ->
                        assertThat(ratio).as("byte ratio of %s", leafId).isLessThanOrEqualTo(1.1));
        requiredBytes.forEach((leafId, bytes) -> {
            assertThat(LeafBytes.of(cluster.leaves.get(leafId))
                            .subtract(initialBytes.get(leafId))
                            .required())
                    .as("required bytes that %s counted", leafId)
                    .isCloseTo(bytes, withinPercentage(3));
            assertThat(heartbeatBytes.get(leafId) / seconds)
                    .as("heartbeat bytes per second of %s", leafId)
                    .isLessThan(1000);
        });
    }

    private static boolean isHeartbeat(Message message) {
        return message instanceof Message.Ping
                || (message instanceof Message.StreamFrame && HEARTBEAT_KINDS.contains(FrameKind.of(message)));
    }
}
