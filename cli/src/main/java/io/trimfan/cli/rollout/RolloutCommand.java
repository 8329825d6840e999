package io.trimfan.cli.rollout;

import picocli.CommandLine.Command;

/** {@code trimfan rollout}. */
@Command(
        name = "rollout",
        description = "Try a version on some users or leaves, then promote it or roll it back.",
        subcommands = {
            StartCommand.class,
            AnalyzeCommand.class,
            RunCommand.class,
            ThresholdsCommand.class,
            PromoteCommand.class,
            RollbackCommand.class,
            StatusCommand.class,
            HistoryCommand.class
        })
public final class RolloutCommand {}
