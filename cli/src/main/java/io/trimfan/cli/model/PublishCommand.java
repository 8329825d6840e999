package io.trimfan.cli.model;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.rollout.ReasonOption;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelFormat;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.offline.ModelResolver;
import io.trimfan.model.offline.ModelResolver.Resolution;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.storage.BlobStore;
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
            int verifiedRowCount,
            ImportOptions options) {}

    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "XGBoost JSON or UBJSON, LightGBM text, ONNX, or linear JSON.")
    private Path file;

    @Option(names = "--version", required = true, paramLabel = "V", description = "The version to create.")
    private String version;

    @Mixin
    private ImportFlags importFlags;

    @Mixin
    private VerifyOptions verification;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        byte[] content = importFlags.readArtifact(file);
        try (RegistryClient client = cluster.connectRegistry()) {
            Catalog catalog = new CatalogAdmin(client).getCatalog();
            ModelAdmin admin = new ModelAdmin(client);
            Resolution resolution = resolveModel(admin, content, catalog);
            Signature signature = resolution.model().getSignature();
            ModelManifest manifest = admin.publishVersion(
                    new ModelArtifact(model, version, content, signature, resolution.importOptions()),
                    resolution.verifiedRowCount(),
                    resolution.decisions(),
                    ReasonOption.getUser());
            Result result = new Result(
                    model,
                    version,
                    signature.getId(),
                    manifest.featureCount(),
                    manifest.sha256(),
                    resolution.verifiedRowCount(),
                    resolution.decisions());
            output.printResult(result, () -> printText(result));
        }
        return ExitCode.OK;
    }

    private Resolution resolveModel(ModelAdmin admin, byte[] content, Catalog catalog) throws IOException {
        boolean shouldVerify = verification.isRequested();
        ImportOptions options = importFlags.toOptions();
        ModelManifest stored = admin.findManifest(model, version);
        if (stored != null
                && options.equals(ImportOptions.DEFAULT)
                && stored.sha256().equals(BlobStore.computeSha256(content))) {
            // The version's scores are already decided, even if its file would be refused as a new version.
            Model storedModel = ModelImporter.importModel(content, catalog, stored.resolveImportOptions());
            return new Resolution(
                    storedModel,
                    admin.getDecisions(model, version),
                    stored.resolveImportOptions(),
                    verification.verifyModel(storedModel, catalog));
        }
        ModelResolver resolver = new ModelResolver(content, catalog, options);
        if (shouldVerify) {
            return resolver.resolveModel(candidate -> verification.verifyModel(candidate, catalog));
        }
        Resolution resolution = resolver.resolveModel();
        verification.checkMaySkip(ModelFormat.detectFormat(content));
        return resolution;
    }

    private void printText(Result result) {
        output.printLine(
                "Published %s version %s with signature %s%s%s.",
                model,
                version,
                result.signatureId(),
                result.options().equals(ImportOptions.DEFAULT) ? "" : " and " + result.options(),
                result.verifiedRowCount() == 0 ? "" : ", verified on %d rows".formatted(result.verifiedRowCount()));
    }
}
