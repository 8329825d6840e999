package io.trimfan.model.importer;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.model.Model;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Imports a model file of any supported format. A model either scores as its library does, or is refused. */
public final class ModelImporter {
    public static final int MAX_ARTIFACT_BYTES = 256 << 20;

    private ModelImporter() {}

    /**
     * Returns the model in {@code artifact}. Only the features that it reads are looked up in {@code catalog}, so a
     * catalog of just the model's signature gives an equal model.
     *
     * @throws TrimfanException if the artifact is malformed, too large, unsupported or incompatible with the catalog
     */
    public static Model importModel(byte[] artifact, Catalog catalog) {
        checkArtifactSize(artifact.length);
        return switch (ModelFormat.detectFormat(artifact)) {
            case LINEAR -> LinearImporter.importModel(artifact, catalog);
            case XGBOOST_JSON -> XgboostImporter.importModel(artifact, catalog);
            case XGBOOST_UBJSON -> XgboostImporter.importModel(UbjsonTranscoder.toJson(artifact), catalog);
            case LIGHTGBM_TEXT -> LightGbmImporter.importModel(artifact, catalog);
        };
    }

    /** Returns the content of a model file. Refuses an oversized file before reading it. */
    public static byte[] readArtifact(Path file) throws IOException {
        checkArtifactSize(Files.size(file));
        return Files.readAllBytes(file);
    }

    private static void checkArtifactSize(long byteCount) {
        if (byteCount > MAX_ARTIFACT_BYTES) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "model file has %d bytes, the limit is %d", byteCount, MAX_ARTIFACT_BYTES);
        }
    }
}
