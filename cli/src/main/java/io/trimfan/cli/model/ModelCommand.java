package io.trimfan.cli.model;

import picocli.CommandLine.Command;

/** {@code trimfan model}. */
@Command(
        name = "model",
        description = "Inspect, publish and deploy models.",
        subcommands = {
            // Offline
            InspectCommand.class,
            ScoreCommand.class,

            // With a cluster
            PublishCommand.class,
            DeployCommand.class,
            UndeployCommand.class,
            ListCommand.class,
            DownloadCommand.class,
        })
public final class ModelCommand {}
