package io.trimfan.root.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DeferredPartitionTest {
    private final ClusterView view = new ClusterView(() -> 0);

    @Test
    void partitionIsRequestedOnlyOnceEveryWorkerHasAServingLeaf() {
        Topology topology = Topology.EMPTY.addPartitions(List.of("p0")).assignModel("click", List.of("p0"));
        view.updateFromRegistry(new ClusterState("cluster", Catalog.EMPTY, topology, Map.of(), List.of())
                .withDeferredPartitions(Set.of("p0")));
        WorkerContext firstWorker = createWorker();

        view.recordServingPartition("p0", firstWorker);
        view.recordServingPartition("p0", firstWorker);
        assertThat(view.getTopology().findModel("p0")).isNull();

        view.recordServingPartition("p0", createWorker());
        assertThat(view.getTopology().findModel("p0")).isEqualTo("click");
    }

    private WorkerContext createWorker() {
        return new WorkerContext(null, null, new SplittableRandom(1), view, null, null, null, "r0", 2);
    }
}
