package io.trimfan.cli.bench;

import picocli.CommandLine.Command;

/** {@code trimfan bench}. */
@Command(
        name = "bench",
        description = "Run a workload, and check every response.",
        subcommands = {
            RunCommand.class,
            GoodputCommand.class,
            PrepareCommand.class,
            DriveCommand.class,
            MergeCommand.class,
            CheckCommand.class,
            MonitorCommand.class,
            WaitCommand.class,
            FanOutCommand.class,
            RooflineCommand.class,
            RooflineLeafCommand.class
        })
public final class BenchCommand {}
