package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Iterables;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks promise 4 on traffic from which row reuse gains nothing. The required bytes come from the store's values, because a root
 * only estimates them. An inline row has 20 bytes of overhead, so the row sizes are on both sides of where reuse is tried.
 */
@ExtendWith(QuietLogs.class)
class ReuseByteBoundTest {
    @ParameterizedTest
    @ValueSource(ints = {8, 64, 128, 512})
    void boundHoldsOnUniformTraffic(int rowSize) {
        try (ReuseFixture fixture = createFixture(5000, TrimmedRowCache.MIN_CAPACITY)) {
            deployVectorModel(fixture, rowSize);
            assertByteBound(fixture, () -> fixture.drawCandidateIds(100));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 64, 128, 512})
    void boundHoldsWhenEveryRowChangesBetweenRequests(int rowSize) {
        try (ReuseFixture fixture = createFixture(300, ReuseFixture.LARGE_CACHE_BYTES)) {
            deployVectorModel(fixture, rowSize);
            assertByteBound(fixture, () -> {
                long[] ids = fixture.drawCandidateIds(ReuseFixture.CANDIDATES_PER_REQUEST);
                fixture.updateCandidates(ids);
                fixture.invalidateCandidates(ids);
                return ids;
            });
        }
    }

    /** Each root's frames evict rows that the other roots believe cached, so most reuse frames need a repair. */
    @ParameterizedTest
    @CsvSource({"2, 64", "2, 256", "4, 128", "8, 512"})
    void boundHoldsWhenRootsEvictEachOthersRows(int rootCount, int leafCacheKilobytes) {
        try (ReuseFixture fixture = new ReuseFixture(1, 5000, 16 << 20, leafCacheKilobytes << 10)) {
            while (fixture.cluster.roots.size() < rootCount) {
                fixture.cluster.addRoot();
            }
            deployVectorModel(fixture, 240);
            assertByteBound(fixture, () -> fixture.drawCandidateIds(200), 3000L * rootCount);
            assertThat(fixture.countMissingRowAnswers()).isPositive();
        }
    }

    /** The rows of the two signatures evict each other, so many deltas name a base row that is gone. */
    @ParameterizedTest
    @ValueSource(ints = {128, 256})
    void boundHoldsWhenBaseRowsAreEvicted(int leafCacheKilobytes) {
        try (ReuseFixture fixture = new ReuseFixture(1, 600, 16 << 20, leafCacheKilobytes << 10)) {
            SimulatedRegistry registry = fixture.cluster.registry;
            fixture.deployVersions(feature -> feature.name().equals("image"));
            for (String model : SimulatedCluster.MODELS) {
                registry.promoteCanary(model);
                registry.startUserCanary(
                        model, Canary.selectUsers(registry.publishVersion(model, _ -> true), 50, Canary.Mode.USERS));
            }
            assertByteBound(fixture, () -> fixture.drawCandidateIds(100), 10_000);
            assertThat(fixture.rejectedDeltaCount).isPositive();
        }
    }

    /** Rows that a root has without their values change unnoticed, which would make requests start again. */
    @ParameterizedTest
    @CsvSource({"64, 26624, 20", "128, 20480, 10", "128, 36864, 20", "512, 98304, 20"})
    void boundHoldsWhenRowsChangeBeforeTheirValuesLoad(int rowSize, int leafCacheBytes, int updatesPerRequest) {
        try (ReuseFixture fixture = createFixture(300, leafCacheBytes)) {
            deployVectorModel(fixture, rowSize);
            assertByteBound(fixture, () -> {
                fixture.updateCandidates(fixture.drawCandidateIds(updatesPerRequest));
                return fixture.drawCandidateIds(ReuseFixture.CANDIDATES_PER_REQUEST);
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 64, 128, 512})
    void boundHoldsOnSmallRequests(int rowSize) {
        try (ReuseFixture fixture = createFixture(5000, TrimmedRowCache.MIN_CAPACITY)) {
            deployVectorModel(fixture, rowSize);
            assertByteBound(fixture, () -> fixture.drawCandidateIds(fixture.cluster.random.nextInt(1, 40)));
        }
    }

    /** The model reads most of a few long rows and little of the others, which misleads an estimate from a sample. */
    @ParameterizedTest
    @ValueSource(ints = {10, 30, 100})
    void boundHoldsWhenFewRowsAreLong(int longRowInterval) {
        try (ReuseFixture fixture = createFixture(5000, TrimmedRowCache.MIN_CAPACITY)) {
            FeatureGroup group = fixture.cluster.registry.addGroup(
                    Feature.of("viewer_ids", Scope.CANDIDATE, ValueType.INT64).asList());
            Feature feature = group.features().getFirst();
            for (long id : fixture.candidateIds) {
                long[] elements = LongStream.range(0, id % longRowInterval == 0 ? 8 * longRowInterval : 2)
                        .toArray();
                fixture.cluster.store.writeGroup(
                        GroupLayout.of(group), id, Map.of(feature.name(), FeatureValue.ofLongs(feature, elements)));
            }
            fixture.deployVersions(feature::equals);
            assertByteBound(fixture, () -> fixture.drawCandidateIds(100));
        }
    }

    /** One request in 20 takes a leaf 60 ms, which is longer than the silence after which a root fails over. */
    @Test
    void boundHoldsWhenFewRequestsAreLarge() {
        try (ReuseFixture fixture = createFixture(5000, TrimmedRowCache.MIN_CAPACITY)) {
            SimulatedCluster cluster = fixture.cluster;
            deployVectorModel(fixture, 512);
            cluster.leaves.values().forEach(leaf -> leaf.process().rowScoringNanos = 60_000_000 / 30);
            cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
            for (int index = 0; index < 400; index++) {
                long[] ids = fixture.drawCandidateIds(index % 20 == 19 ? 30 : 2);
                cluster.requestFactory = timeout -> new CheckedRequest(cluster, timeout, ids, List.of(), false);
                cluster.runTraffic(1);
            }

            assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
            assertThat(cluster.sumRootCounters("trimfan.root.failovers")).isZero();
            assertThat(cluster.leaves.values().stream().map(LeafBytes::of))
                    .allMatch(bytes -> bytes.received() <= 1.1 * bytes.required());
        }
    }

    @Test
    void boundHoldsWhenRecurringRowsAreSmall() {
        try (ReuseFixture fixture = new ReuseFixture(1, 20_000, 64 << 20, 8 << 20)) {
            FeatureGroup group = fixture.cluster.registry.addGroup(
                    Feature.of("viewer_ids", Scope.CANDIDATE, ValueType.INT64).asList());
            Feature feature = group.features().getFirst();
            int recurringCount = 30;
            for (int index = 0; index < fixture.candidateIds.size(); index++) {
                fixture.cluster.store.writeGroup(
                        GroupLayout.of(group),
                        fixture.candidateIds.get(index),
                        Map.of(
                                feature.name(),
                                FeatureValue.ofLongs(feature, new long[index < recurringCount ? 0 : 12])));
            }
            fixture.deployVersions(feature::equals);
            Iterator<Long> newIds =
                    Iterables.skip(fixture.candidateIds, recurringCount).iterator();

            assertByteBound(
                    fixture,
                    () -> IntStream.range(0, 3 * recurringCount)
                            .mapToLong(
                                    index -> index < recurringCount ? fixture.candidateIds.get(index) : newIds.next())
                            .toArray(),
                    4000);
        }
    }

    /** The second model reads no candidate feature, so only a restart repeats its frames. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void boundHoldsWhenRequestsRestart(boolean overridesFeature) {
        try (ReuseFixture fixture = createFixture(300, overridesFeature ? ReuseFixture.LARGE_CACHE_BYTES : 26_624)) {
            SimulatedCluster cluster = fixture.cluster;
            Feature vector = cluster.registry
                    .addGroup(Feature.of("vector", Scope.CANDIDATE, ValueType.INT64)
                            .withDimension(8))
                    .features()
                    .getFirst();
            Feature userVector = cluster.registry
                    .addGroup(Feature.of("user_vector", Scope.USER, ValueType.INT64)
                            .withDimension(256))
                    .features()
                    .getFirst();
            cluster.registry.getState().catalog().getGroups().stream()
                    .filter(group -> group.scope().isStored())
                    .forEach(cluster.store::backfillGroup);
            cluster.registry.startCanary("click", cluster.registry.publishVersion("click", vector::equals), 100);
            cluster.registry.startCanary("share", cluster.registry.publishVersion("share", userVector::equals), 100);
            cluster.events.advanceMillis(2000);
            cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
            fixture.enableChangeFeed();
            cluster.requestFactory = timeout -> {
                // These writes land between the request's first fetch and any second one.
                cluster.events.scheduleAfterMillis(1, () -> fixture.updateCandidates(fixture.drawCandidateIds(5)));
                return new CheckedRequest(
                        cluster,
                        timeout,
                        fixture.drawCandidateIds(ReuseFixture.CANDIDATES_PER_REQUEST),
                        overridesFeature && cluster.random.nextBoolean() ? List.of(vector) : List.of(),
                        false);
            };

            for (int index = 0; index < 300; index++) {
                assertThat(cluster.runTraffic(1)).allMatch(CheckedRequest::isComplete);
                cluster.events.advanceMillis(1000);
            }

            assertThat(cluster.leaves.values().stream().map(LeafBytes::of))
                    .allMatch(bytes -> bytes.received() <= 1.1 * bytes.required());
        }
    }

    private static ReuseFixture createFixture(int candidateCount, long leafCacheBytes) {
        return new ReuseFixture(1, candidateCount, ReuseFixture.SMALL_ROOT_CACHE_BYTES, leafCacheBytes);
    }

    private static void deployVectorModel(ReuseFixture fixture, int rowSize) {
        FeatureGroup group = fixture.cluster.registry.addGroup(
                Feature.of("vector", Scope.CANDIDATE, ValueType.INT64).withDimension(rowSize / Long.BYTES));
        fixture.cluster.store.backfillGroup(group);
        fixture.deployVersions(group.features()::contains);
    }

    private static void assertByteBound(ReuseFixture fixture, Supplier<long[]> candidateIds) {
        assertByteBound(fixture, candidateIds, 5000);
    }

    private static void assertByteBound(ReuseFixture fixture, Supplier<long[]> candidateIds, long millis) {
        SimulatedCluster cluster = fixture.cluster;
        Map<String, Double> requiredBytes = new HashMap<>();
        // A hedge's answer would be counted for another leaf than the one that the request was first routed to.
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        cluster.requestFactory = timeout -> new CheckedRequest(cluster, timeout, candidateIds.get(), List.of(), false);
        cluster.resultObserver = (request, result) -> request.computeRequiredBytes(result)
                .forEach((leafId, bytes) -> requiredBytes.merge(leafId, bytes, Double::sum));

        assertThat(cluster.runTraffic(millis)).isNotEmpty().allMatch(CheckedRequest::isComplete);

        cluster.leaves.forEach((leafId, leaf) -> {
            double receivedBytes =
                    leaf.meters().counter("trimfan.leaf.received.bytes").count();
            assertThat(LeafBytes.of(leaf).required())
                    .as("required bytes that %s counted", leafId)
                    .isCloseTo(requiredBytes.get(leafId), withinPercentage(3));
            assertThat(receivedBytes / requiredBytes.get(leafId))
                    .as("byte ratio of %s", leafId)
                    .isLessThanOrEqualTo(1.1);
        });
    }
}
