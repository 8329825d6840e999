package io.trimfan.root.replica;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.LeafEndpoint;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaOrderTest {
    private static final int SUBSET_SIZE = 4;
    private static final int ZONE_COUNT = 3;
    private static final int ROOT_COUNT = 180;

    @ParameterizedTest
    @CsvSource({"zone0, 2, 1", "zone2, 2, 0", "zone1, 7, 2", "zone0, 7, 3", "zone0, 20, 3", "other, 7, 0", ", 7, 4"})
    void subsetHasTheLocalReplicasButAlsoARemoteOne(String rootZone, int replicaCount, int expectedLocalCount) {
        ReplicaOrder order = new ReplicaOrder(5, rootZone);
        List<LeafEndpoint> endpoints = createEndpoints(replicaCount);

        List<LeafEndpoint> sorted = order.sortEndpoints(endpoints, SUBSET_SIZE);

        assertThat(sorted).containsExactlyInAnyOrderElementsOf(endpoints);
        assertThat(sorted.stream().limit(SUBSET_SIZE).filter(endpoint -> !order.isRemote(endpoint)))
                .hasSize(expectedLocalCount);
    }

    @ParameterizedTest
    @CsvSource({"6, true", "6, false", "18, true", "18, false", "27, true", "27, false"})
    void rootsSpreadEvenlyWhetherZonesAlternateOrComeInBlocks(int replicaCount, boolean alternates) {
        List<LeafEndpoint> endpoints = createEndpoints(replicaCount);

        Map<LeafEndpoint, Long> rootCounts = IntStream.range(0, ROOT_COUNT)
                .mapToObj(ordinal -> new ReplicaOrder(
                        ordinal, "zone" + (alternates ? ordinal % ZONE_COUNT : ordinal * ZONE_COUNT / ROOT_COUNT)))
                .flatMap(order -> order.sortEndpoints(endpoints, SUBSET_SIZE).stream()
                        .limit(SUBSET_SIZE)
                        .filter(endpoint -> !order.isRemote(endpoint)))
                .collect(groupingBy(Function.identity(), counting()));

        assertThat(rootCounts).hasSize(replicaCount);
        assertThat((double) Collections.max(rootCounts.values()))
                .isLessThan(1.2 * Collections.min(rootCounts.values()));
    }

    private static List<LeafEndpoint> createEndpoints(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new LeafEndpoint("leaf" + index, "p0", "host" + index, "zone" + index % ZONE_COUNT))
                .toList();
    }
}
