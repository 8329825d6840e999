package io.trimfan.cli.registry;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.registryserver.QuorumOverride;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "force-quorum",
        description = {
            "Let a majority of registry members start without the others, or without the lost disks of a majority.",
            "Run it on the machine of a member that is up, and leave it running. Changes that only the absent members or disks have are lost, and a new epoch starts."
        })
final class ForceQuorumCommand implements Callable<Integer> {
    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "That member's data directory.")
    private Path dataDirectory;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description = "How long to wait for a quorum. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        new QuorumOverride(dataDirectory).forceQuorum(timeout);
        output.printResult(Map.of("quorum", true), () -> output.printLine("The registry has a quorum."));
        return ExitCode.OK;
    }
}
