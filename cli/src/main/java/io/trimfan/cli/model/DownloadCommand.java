package io.trimfan.cli.model;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.ModelAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "download", description = "Write a version's file exactly as it was published.")
final class DownloadCommand implements Callable<Integer> {
    private record Result(String file, int size, SignatureId signatureId, ImportOptions options) {}

    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Option(names = "--version", required = true, paramLabel = "V", description = "A published version.")
    private String version;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to create.")
    private Path file;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        if (Files.exists(file)) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "%s already exists and was not overwritten", file);
        }
        try (RegistryClient client = cluster.connectRegistry()) {
            ModelArtifact artifact = client.fetchArtifact(model, version);
            Files.write(file, artifact.content(), StandardOpenOption.CREATE_NEW);
            Result result = new Result(
                    file.toString(),
                    artifact.content().length,
                    artifact.signature().getId(),
                    new ModelAdmin(client).getDecisions(model, version));
            output.printResult(
                    result,
                    () -> output.printLine(
                            "Wrote %d bytes to %s.%s",
                            result.size(),
                            file,
                            result.options().equals(ImportOptions.DEFAULT)
                                    ? ""
                                    : " Score it with %s.".formatted(result.options())));
        }
        return ExitCode.OK;
    }
}
