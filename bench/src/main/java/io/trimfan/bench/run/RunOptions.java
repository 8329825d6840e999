package io.trimfan.bench.run;

import io.trimfan.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a benchmark starts its own cluster.
 *
 * @param directory receives the cluster's data and logs, which are kept; null for a temporary directory
 * @param trimming false to make the roots send every feature
 * @param clusterCustomizer applied after the workload's topology and the default feature store are set
 * @param keepRunning whether the cluster outlives a run that ends normally
 * @param progressListener receives one line per step
 */
public record RunOptions(
        @Nullable Path directory,
        boolean trimming,
        Consumer<ClusterSpec.Builder> clusterCustomizer,
        boolean keepRunning,
        Consumer<String> progressListener) {}
