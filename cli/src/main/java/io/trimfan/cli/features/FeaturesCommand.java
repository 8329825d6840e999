package io.trimfan.cli.features;

import picocli.CommandLine.Command;

/** {@code trimfan features}. */
@Command(
        name = "features",
        description = "Load, print, delete, back up, copy and move rows of the feature store.",
        footer = "  consume  Apply the changes in Kafka topics. See 'trimfan features consume --help'.",
        subcommands = {
            LoadCommand.class,
            GetCommand.class,
            DeleteCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            CopyCommand.class,
            MoveCommand.class
        })
public final class FeaturesCommand {}
