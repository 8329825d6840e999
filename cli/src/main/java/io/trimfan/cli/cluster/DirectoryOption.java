package io.trimfan.cli.cluster;

import io.trimfan.launcher.LocalCluster;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The mixin that selects a local cluster. */
final class DirectoryOption {
    @Option(
            names = "--directory",
            paramLabel = "D",
            description =
                    "The directory of the cluster's cluster.yaml, data and logs. Default: that of TRIMFAN_CLUSTER, if it holds a local cluster.")
    private @Nullable Path path;

    @Spec
    private CommandSpec command;

    /** Never defaults to a directory without a local cluster, where a new one would overwrite another cluster's file. */
    Path getPath() {
        if (path != null) {
            return path;
        }
        String clusterFile = System.getenv("TRIMFAN_CLUSTER");
        Path directory = clusterFile == null || !Path.of(clusterFile).endsWith("cluster.yaml")
                ? null
                : Path.of(clusterFile).toAbsolutePath().getParent();
        if (directory == null || !LocalCluster.existsIn(directory)) {
            throw new ParameterException(
                    command.commandLine(), "pass --directory D, since TRIMFAN_CLUSTER names no local cluster");
        }
        return directory;
    }

    LocalCluster openCluster() {
        return LocalCluster.open(getPath());
    }
}
