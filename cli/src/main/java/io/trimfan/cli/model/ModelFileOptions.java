package io.trimfan.cli.model;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The mixin of a command that reads a model and its catalog from files, without a cluster. */
final class ModelFileOptions {
    @Parameters(paramLabel = "FILE", description = "XGBoost JSON or UBJSON, LightGBM text, ONNX, or linear JSON.")
    private Path modelFile;

    @Option(names = "--catalog", required = true, paramLabel = "FILE", description = "The feature definitions.")
    private Path catalogFile;

    @Mixin
    private ImportFlags importFlags;

    ImportOptions getImportOptions() {
        return importFlags.toOptions();
    }

    byte[] readArtifact() throws IOException {
        return importFlags.readArtifact(modelFile);
    }

    Catalog readCatalog() throws IOException {
        return Catalog.parse(Files.readAllBytes(catalogFile));
    }
}
