package io.trimfan.cli.bench;

import io.trimfan.bench.run.RunOptions;
import io.trimfan.cli.cluster.NodeFlagOptions;
import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.StoreSpec;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a benchmark that starts its own cluster. */
final class LocalClusterOptions extends NodeFlagOptions {
    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "Keep the cluster's data and logs in this new directory. Default: a temporary one.")
    private @Nullable Path directory;

    @Option(names = "--feature-store", paramLabel = "replicated|sqlite", description = "Default: replicated.")
    private String featureStore = "replicated";

    RunOptions toRunOptions(Consumer<String> progressListener) {
        StoreSpec store = findStoreSpec(featureStore)
                .orElseThrow(() -> TrimfanException.invalidArgument(
                        "--feature-store is '%s', expected replicated or sqlite", featureStore));
        return new RunOptions(
                directory, isTrimming(), spec -> configureNodes(spec.featureStore(store)), false, progressListener);
    }
}
