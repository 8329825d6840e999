package io.trimfan.cli.catalog;

import io.trimfan.cli.features.InferCommand;
import picocli.CommandLine.Command;

/** {@code trimfan catalog}. */
@Command(
        name = "catalog",
        description = "Define features, and see which models read them.",
        subcommands = {
            // Offline
            InferCommand.class,

            // With a cluster
            ApplyCommand.class,
            ListCommand.class,
            UsageCommand.class,
            RetireCommand.class,
        })
public final class CatalogCommand {}
