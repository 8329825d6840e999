package io.trimfan.cli.registry;

import io.trimfan.cli.store.AcceptRestoreCommand;
import io.trimfan.cli.store.ForgetReplicasCommand;
import io.trimfan.cli.store.MoveSlotsCommand;
import io.trimfan.cli.store.StoreStatusCommand;
import picocli.CommandLine.Command;

/** {@code trimfan admin}. */
@Command(
        name = "admin",
        description =
                "Back up, restore, clean up and recover the registry, and check, recover and reshard the feature store.",
        subcommands = {
            BackupCommand.class,
            RestoreCommand.class,
            GcCommand.class,
            DeregisterLeafCommand.class,
            ForceQuorumCommand.class,
            StoreStatusCommand.class,
            AcceptRestoreCommand.class,
            ForgetReplicasCommand.class,
            MoveSlotsCommand.class
        })
public final class AdminCommand {}
