package io.trimfan.cli.registry;

import io.trimfan.cli.store.AcceptRestoreCommand;
import io.trimfan.cli.store.ForgetReplicasCommand;
import io.trimfan.cli.store.OverrideGuardCommand;
import io.trimfan.cli.store.ReplaceVoterCommand;
import io.trimfan.cli.store.ResumeWritesCommand;
import io.trimfan.cli.store.StoreStatusCommand;
import picocli.CommandLine.Command;

/** {@code trimfan admin}. */
@Command(
        name = "admin",
        description = "Back up, restore, clean up and recover the registry, and check and recover the feature store.",
        subcommands = {
            BackupCommand.class,
            RestoreCommand.class,
            GcCommand.class,
            DeregisterLeafCommand.class,
            ForceQuorumCommand.class,
            StoreStatusCommand.class,
            AcceptRestoreCommand.class,
            ForgetReplicasCommand.class,
            ResumeWritesCommand.class,
            ReplaceVoterCommand.class,
            OverrideGuardCommand.class
        })
public final class AdminCommand {}
