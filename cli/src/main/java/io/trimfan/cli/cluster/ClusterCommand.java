package io.trimfan.cli.cluster;

import picocli.CommandLine.Command;

/** {@code trimfan cluster}. */
@Command(
        name = "cluster",
        description = "Run a cluster on this machine.",
        subcommands = {
            ClusterStartCommand.class,
            ClusterStatusCommand.class,
            ClusterRestartCommand.class,
            ClusterStopCommand.class
        })
public final class ClusterCommand {}
