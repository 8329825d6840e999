package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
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
            assertThat(receivedBytes / requiredBytes.get(leafId))
                    .as("byte ratio of %s", leafId)
                    .isLessThanOrEqualTo(1.1);
        });
    }
}
