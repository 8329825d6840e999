package io.trimfan.cli.bench;

import io.trimfan.bench.run.RunOptions;
import io.trimfan.cli.cluster.NodeFlagOptions;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.StoreSpec;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a benchmark that starts its own cluster. */
final class LocalClusterOptions extends NodeFlagOptions {
    private enum StoreKind {
        SQLITE,
        VALKEY,
        REDIS
    }

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "Keep the cluster's data and logs in this new directory. Default: a temporary one.")
    private @Nullable Path directory;

    @Option(
            names = "--feature-store",
            paramLabel = "sqlite|valkey|redis",
            description = "Default: Valkey or Redis if one is on PATH, otherwise SQLite.")
    private @Nullable StoreKind storeKind;

    RunOptions toRunOptions(Consumer<String> progressListener) {
        if (storeKind == StoreKind.SQLITE) {
            checkNoStoreNodes();
        }
        return new RunOptions(directory, isTrimming(), this::configureCluster, false, progressListener);
    }

    private void configureCluster(ClusterSpec.Builder spec) {
        configureNodes(spec);
        if (storeKind == StoreKind.SQLITE) {
            spec.featureStore(new StoreSpec.Sqlite());
        } else if (storeKind != null || hasSeveralStoreNodes()) {
            spec.featureStore(createValkeySpec());
        }
    }
}
