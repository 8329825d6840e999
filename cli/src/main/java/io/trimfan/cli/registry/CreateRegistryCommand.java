package io.trimfan.cli.registry;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.registry.admin.CreationRequest;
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
        name = "create-registry",
        description = {
            "Let registry members with empty data directories create a new registry.",
            "Run it once, on the machine of any member. It changes nothing if a member has data."
        })
final class CreateRegistryCommand implements Callable<Integer> {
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
            description = "How long to wait for all members. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        new CreationRequest(dataDirectory).createRegistry(timeout);
        output.printResult(Map.of("quorum", true), () -> output.printLine("The registry has a quorum."));
        return ExitCode.OK;
    }
}
