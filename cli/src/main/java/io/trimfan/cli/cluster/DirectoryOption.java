package io.trimfan.cli.cluster;

import io.trimfan.launcher.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The mixin that selects a local cluster. */
final class DirectoryOption {
    @Option(
            names = "--directory",
            required = true,
            paramLabel = "D",
            description = "The directory of the cluster's cluster.yaml, data and logs.")
    Path path;

    LocalCluster openCluster() {
        return LocalCluster.open(path);
    }
}
