package io.trimfan.core.pool;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.pool.LeafReport.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Leaves that follow a real controller, in steps of a second. Each partition has its own model, of the same name. */
final class PoolModel {
    static final int LOAD_SECONDS = 40;
    private static final int THREAD_COUNT = 4;

    static final class Leaf {
        final String id;
        final String zone;
        boolean pooled = true;
        boolean online = true;
        String partition;
        boolean ready;
        String loadingPartition;
        int loadEndSecond;

        /** Multiplies its times per frame. */
        double slowdown = 1;

        Leaf(String id, String zone) {
            this.id = id;
            this.zone = zone;
        }
    }

    final RandomGenerator random;
    final List<Leaf> leaves = new ArrayList<>();
    final Map<String, Double> microsByPartition = new TreeMap<>();
    final Map<String, Double> estimateByPartition = new HashMap<>();
    final Map<String, Deployment> deployments = new HashMap<>();
    Topology topology = Topology.EMPTY;
    Assignments assignments = Assignments.EMPTY;
    double requestsPerSecond;
    int second;
    int moveCount;
    int writeCount;
    int maxMovingCount;
    private PoolController controller;

    PoolModel(long seed) {
        random = new SplittableRandom(seed);
        replaceController();
    }

    void replaceController() {
        controller = new PoolController(name -> estimateByPartition.get(name.model()), SECONDS.toNanos(second));
    }

    void deployModel(String partition, double micros) {
        microsByPartition.put(partition, micros);
        estimateByPartition.put(partition, micros);
        topology = topology.addPartitions(List.of(partition)).assignModel(partition, List.of(partition));
        deployments.put(partition, Deployment.of(partition, "1", 1, ChangeRequest.of("test", "")));
    }

    Leaf addLeaf(String zone) {
        leaves.add(new Leaf("leaf-" + leaves.size(), zone));
        return leaves.getLast();
    }

    void restartLeaf(Leaf leaf) {
        leaf.online = true;
        leaf.ready = false;
        leaf.partition = null;
        leaf.loadingPartition = null;
    }

    List<Leaf> listReplicas(String partition) {
        return leaves.stream()
                .filter(leaf -> leaf.online && leaf.ready && partition.equals(leaf.partition))
                .toList();
    }

    double computeMaxMicrosPerReplica() {
        return microsByPartition.entrySet().stream()
                .mapToDouble(
                        entry -> entry.getValue() / listReplicas(entry.getKey()).size())
                .max()
                .orElseThrow();
    }

    void advanceSeconds(int count) {
        for (int step = 0; step < count; step++) {
            second++;
            List<LeafReport> reports = leaves.stream()
                    .filter(leaf -> leaf.online)
                    .map(this::createReport)
                    .toList();
            Assignments next = controller.updateAssignments(
                    new ClusterState("", Catalog.EMPTY, topology, deployments, List.of()),
                    reports,
                    assignments,
                    SECONDS.toNanos(second));
            writeCount += next.equals(assignments) ? 0 : 1;
            assignments = next;
            leaves.stream().filter(leaf -> leaf.online).forEach(this::followAssignment);
            maxMovingCount = Math.max(maxMovingCount, (int) leaves.stream()
                    .filter(leaf -> leaf.online && leaf.ready && leaf.loadingPartition != null)
                    .count());
        }
    }

    private void followAssignment(Leaf leaf) {
        String target = leaf.pooled ? assignments.partitionByLeaf().get(leaf.id) : leaf.partition;
        if (target == null || (leaf.ready && target.equals(leaf.partition))) {
            leaf.loadingPartition = null;
        } else if (!target.equals(leaf.loadingPartition)) {
            leaf.loadingPartition = target;
            leaf.loadEndSecond = second + LOAD_SECONDS;
            leaf.partition = leaf.ready ? leaf.partition : target;
        } else if (second >= leaf.loadEndSecond) {
            if (leaf.ready) {
                moveCount++;
                assertThat(listReplicas(leaf.partition))
                        .as("replicas before a move")
                        .hasSizeGreaterThan(2);
            }
            leaf.partition = target;
            leaf.ready = true;
            leaf.loadingPartition = null;
        }
    }

    /** Roots divide a partition's frames in proportion to its replicas' speeds. */
    private LeafReport createReport(Leaf leaf) {
        LeafLoad load = null;
        if (leaf.ready && requestsPerSecond > 0) {
            double speedSum = listReplicas(leaf.partition).stream()
                    .mapToDouble(replica -> 1 / replica.slowdown)
                    .sum();
            double rate = requestsPerSecond / leaf.slowdown / speedSum;
            double seconds =
                    microsByPartition.get(leaf.partition) / 1e6 * leaf.slowdown * random.nextDouble(0.95, 1.05);
            double utilization = Math.min(0.99, rate * seconds / THREAD_COUNT);
            // The mean wait of a single queue with random arrivals and service times.
            load = new LeafLoad(
                    utilization * THREAD_COUNT / seconds,
                    utilization,
                    seconds,
                    seconds * utilization / (1 - utilization));
        }
        return new LeafReport(
                leaf.id,
                leaf.id,
                leaf.zone,
                THREAD_COUNT,
                leaf.pooled,
                leaf.partition,
                leaf.ready ? State.READY : State.LOADING,
                load);
    }
}
