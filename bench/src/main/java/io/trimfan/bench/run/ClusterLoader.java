package io.trimfan.bench.run;

import io.trimfan.bench.history.History;
import io.trimfan.bench.report.Startup;
import io.trimfan.bench.workload.Workload;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;

/** Starts a new cluster, and fills its store before any node follows it, so that no row is streamed twice. */
final class ClusterLoader {
    private final Workload workload;
    private final LocalCluster cluster;
    private final Consumer<String> progressListener;
    private final Instant startTime = Instant.now();
    private History history = History.EMPTY;
    private double storeReadySeconds;
    private double storeLoadedSeconds;

    ClusterLoader(Workload workload, LocalCluster cluster, Consumer<String> progressListener) {
        this.workload = workload;
        this.cluster = cluster;
        this.progressListener = progressListener;
    }

    Startup startCluster() {
        progressListener.accept("Starting the registry and the store");
        cluster.startAllNodes(this::loadData);
        return new Startup(
                storeReadySeconds,
                storeLoadedSeconds,
                cluster.getNodes(NodeRole.PUBLISHER).isEmpty() ? null : measureRole(NodeRole.PUBLISHER),
                measureRole(NodeRole.LEAF),
                measureRole(NodeRole.ROOT));
    }

    History getHistory() {
        return history;
    }

    private void loadData() {
        storeReadySeconds = toSeconds(Instant.now());
        progressListener.accept("Loading %,d rows and %d models"
                .formatted(
                        (long) workload.userCount() + workload.candidateCount(),
                        workload.models().size()));
        try (Coordinator coordinator = new Coordinator(workload, cluster.getClusterFile(), History.EMPTY, null)) {
            coordinator.prepareCluster(/* waitsForLeaves= */ false);
            history = coordinator.getHistory();
        }
        storeLoadedSeconds = toSeconds(Instant.now());
        progressListener.accept("Starting the other nodes: publishers=%d, roots=%d, leaves=%d"
                .formatted(
                        cluster.getSpec().countPublishers(),
                        workload.rootCount(),
                        cluster.getNodes(NodeRole.LEAF).size()));
    }

    private Startup.Spread measureRole(NodeRole role) {
        return Startup.Spread.of(
                cluster.getNodes(role).stream().mapToDouble(node -> toSeconds(cluster.getReadyTime(node.id()))));
    }

    private double toSeconds(Instant time) {
        return Duration.between(startTime, time).toMillis() / 1000.0;
    }
}
