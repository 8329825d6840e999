package io.trimfan.cli.model;

import io.trimfan.cli.ClusterOption;
import io.trimfan.cli.OutputOption;
import io.trimfan.cli.rollout.ReasonOption;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.storage.ModelManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "publish", description = "Store an immutable version of a model, with its derived signature.")
final class PublishCommand implements Callable<Integer> {
    private record Result(
            String model,
            String version,
            SignatureId signatureId,
            int featureCount,
            String sha256,
            int verifiedRowCount) {}

    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "XGBoost JSON or UBJSON, LightGBM text, or linear JSON.")
    private Path file;

    @Option(names = "--version", required = true, paramLabel = "V", description = "The version to create.")
    private String version;

    @Mixin
    private VerifyOptions verification;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        byte[] content = ModelImporter.readArtifact(file);
        try (RegistryClient client = cluster.connectRegistry()) {
            Catalog catalog = new CatalogAdmin(client).getCatalog();
            Model importedModel = ModelImporter.importModel(content, catalog);
            int verifiedRowCount = verification.verifyModel(importedModel, catalog);
            Signature signature = importedModel.getSignature();
            ModelManifest manifest = new ModelAdmin(client)
                    .publishVersion(new ModelArtifact(model, version, content, signature), ReasonOption.getUser());
            output.printResult(
                    new Result(
                            model,
                            version,
                            signature.getId(),
                            manifest.featureCount(),
                            manifest.sha256(),
                            verifiedRowCount),
                    () -> output.printLine(
                            "Published %s version %s with signature %s%s.",
                            model,
                            version,
                            signature,
                            verifiedRowCount == 0 ? "" : ", verified on %d rows".formatted(verifiedRowCount)));
        }
        return ExitCode.OK;
    }
}
