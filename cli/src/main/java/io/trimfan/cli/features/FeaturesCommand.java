package io.trimfan.cli.features;

import picocli.CommandLine.Command;

/** {@code trimfan features}. */
@Command(
        name = "features",
        description = "Load, print and delete rows of the feature store.",
        subcommands = {LoadCommand.class, GetCommand.class, DeleteCommand.class})
public final class FeaturesCommand {}
