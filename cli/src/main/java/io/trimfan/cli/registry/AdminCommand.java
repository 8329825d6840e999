package io.trimfan.cli.registry;

import io.trimfan.cli.store.AcceptRestoreCommand;
import io.trimfan.cli.store.CreateStoreCommand;
import io.trimfan.cli.store.ForgetReplicasCommand;
import io.trimfan.cli.store.OverrideGuardCommand;
import io.trimfan.cli.store.ReplaceVoterCommand;
import io.trimfan.cli.store.ResumeWritesCommand;
import io.trimfan.cli.store.StoreStatusCommand;
import io.trimfan.cli.store.SwitchStoreCommand;
import picocli.CommandLine.Command;

/** {@code trimfan admin}. */
@Command(
        name = "admin",
        description =
                "Create, back up, restore, clean up and recover the registry, and create, check, switch and recover the feature store.",
        subcommands = {
            CreateRegistryCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            GcCommand.class,
            DeregisterLeafCommand.class,
            ForceQuorumCommand.class,
            CreateStoreCommand.class,
            SwitchStoreCommand.class,
            StoreStatusCommand.class,
            AcceptRestoreCommand.class,
            ForgetReplicasCommand.class,
            ResumeWritesCommand.class,
            ReplaceVoterCommand.class,
            OverrideGuardCommand.class
        })
public final class AdminCommand {}
