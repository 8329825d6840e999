package io.trimfan.cli.catalog;

import picocli.CommandLine.Command;

/** {@code trimfan catalog}. */
@Command(
        name = "catalog",
        description = "Define features, and see which models read them.",
        subcommands = {
            // Offline

            // With a cluster
            ApplyCommand.class,
            ListCommand.class,
            UsageCommand.class,
            RetireCommand.class,
        })
public final class CatalogCommand {}
