package io.trimfan.cli.topology;

import picocli.CommandLine.Command;

/** {@code trimfan partition}. */
@Command(
        name = "partition",
        description = "Add and remove partitions.",
        subcommands = {AddCommand.class, RemoveCommand.class})
public final class PartitionCommand {}
