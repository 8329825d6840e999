package io.trimfan.cli.registry;

import picocli.CommandLine.Command;

/** {@code trimfan admin}. */
@Command(
        name = "admin",
        description = "Back up, restore, clean up and recover the registry.",
        subcommands = {
            BackupCommand.class,
            RestoreCommand.class,
            GcCommand.class,
            DeregisterLeafCommand.class,
            ForceQuorumCommand.class
        })
public final class AdminCommand {}
