package io.trimfan.cli.cluster;

import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreUri;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@code cluster start} that describe a new cluster. */
final class NewClusterOptions extends NodeFlagOptions {
    @Option(names = "--partitions", required = true, paramLabel = "N", description = "Partitions, named p0, p1, ...")
    private int partitionCount;

    @Option(names = "--replicas", paramLabel = "N", description = "Leaves per partition. Default: 2.")
    private int replicaCount = 2;

    // With models of unequal cost a pool completed 1.35 to 1.54 times the requests, and it replaces a dead leaf. It is
    // off because processes that share cores gain no capacity from a move, and a fixed leaf's name gives its partition.
    // Turn it on to rehearse a deployment that has a pool. See journal/leaf-pool.md.
    @Option(
            names = "--pool",
            description =
                    "Start the leaves without partitions, so that costly models get more of them. --replicas is then the mean.")
    private boolean pooled;

    @Option(names = "--roots", paramLabel = "N", description = "Roots. Default: 1.")
    private int rootCount = 1;

    @Option(
            names = "--feature-store",
            paramLabel = "URI",
            description = "'sqlite' for a file in D (the default), 'replicated' to start 'trimfan store' nodes,"
                    + " or the URI of an existing store.")
    private String featureStore = "sqlite";

    @Option(names = "--cache-megabytes", paramLabel = "N", description = "Feature cache of each root. Default: 256.")
    private int cacheMegabytes = 256;

    @Option(
            names = "--zones",
            split = ",",
            paramLabel = "NAME",
            description = "Three or more zones, which the nodes of each role take in rotation. Default: none.")
    private List<String> zones = List.of();

    ClusterSpec toSpec(Path directory) {
        ClusterSpec.Builder spec = ClusterSpec.builder(directory, partitionCount)
                .replicaCount(replicaCount)
                .pooled(pooled)
                .rootCount(rootCount)
                .featureStore(findStoreSpec(featureStore).orElseGet(this::toExternalStore))
                .cacheMegabytes(cacheMegabytes)
                .zones(zones)
                .detached(true);
        configureNodes(spec);
        return spec.build();
    }

    private StoreSpec toExternalStore() {
        // Refuses an unreachable store, and a URI with a password, before the URI is written anywhere.
        FeatureStore.open(featureStore).close();
        return new StoreSpec.External(StoreUri.resolvePath(featureStore, Path.of("")));
    }
}
