package io.trimfan.cli.model;

import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ImportOptions.StoredCategories;
import io.trimfan.core.deployment.ImportOptions.Trees;
import io.trimfan.core.deployment.ImportOptions.Zeros;
import io.trimfan.model.importer.ModelImporter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that decides what a model file leaves ambiguous. */
final class ImportFlags {
    @Option(
            names = "--trees",
            paramLabel = "best|all",
            description = "XGBoost: use the trees up to best_iteration, or all of them.")
    private @Nullable Trees trees;

    @Option(
            names = "--zeros",
            paramLabel = "value|missing",
            description = "XGBoost: whether training read 0 as a value, or as missing (a sparse matrix, missing=0).")
    private @Nullable Zeros zeros;

    @Option(
            names = "--category-columns",
            split = ",",
            paramLabel = "COLUMN",
            description = "LightGBM: the training columns of dtype 'category', in order. '-' stands for one whose"
                    + " list does not affect scores, or for none.")
    private @Nullable List<String> categoryColumns;

    @Option(
            names = "--stored-categories",
            paramLabel = "codes|values",
            description =
                    "Whether numeric features hold category codes, or the categories themselves, such as 10 for '10'.")
    private @Nullable StoredCategories storedCategories;

    @Option(
            names = "--intact-categories",
            description = "XGBoost: confirm that the file's non-ASCII categories are those of training.")
    private boolean intactCategories;

    @Option(
            names = "--input-mapping",
            paramLabel = "FILE",
            description = "ONNX: which features each input reads, and how to fill nulls and fit ID lists (JSON).")
    private @Nullable Path inputMappingFile;

    /** Returns the content of {@code modelFile}, with any input mapping. */
    byte[] readArtifact(Path modelFile) throws IOException {
        byte[] artifact = ModelImporter.readArtifact(modelFile);
        return inputMappingFile == null
                ? artifact
                : ModelImporter.attachInputMapping(artifact, ModelImporter.readArtifact(inputMappingFile));
    }

    ImportOptions toOptions() {
        return new ImportOptions(trees, zeros, categoryColumns, storedCategories, intactCategories ? true : null);
    }
}
