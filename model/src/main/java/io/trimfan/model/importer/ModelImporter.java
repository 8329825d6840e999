package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSetMultimap;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.model.Model;
import io.trimfan.model.onnx.OnnxImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Imports a model file of any supported format. A model either scores as its library does, or is refused. */
public final class ModelImporter {
    public static final int MAX_ARTIFACT_BYTES = 256 << 20;

    private ModelImporter() {}

    /** Imports with {@link ImportOptions#DEFAULT}. */
    public static Model importModel(byte[] artifact, Catalog catalog) {
        return importModel(artifact, catalog, ImportOptions.DEFAULT);
    }

    /**
     * Returns the model in {@code artifact}. Only the features that it reads are looked up in {@code catalog}, so a
     * catalog of just the model's signature gives an equal model.
     *
     * <p>Leaves load published versions with this method, so it must accept what any release accepted, with the same
     * scores. Checks for new files belong in {@link #listAmbiguities}.
     *
     * @throws TrimfanException if the artifact is malformed, too large, unsupported or incompatible with the catalog
     */
    public static Model importModel(byte[] artifact, Catalog catalog, ImportOptions options) {
        return switch (detectFormat(artifact, options)) {
            case LINEAR -> LinearImporter.importModel(artifact, catalog);
            case XGBOOST_JSON, XGBOOST_UBJSON -> new XgboostImporter(artifact, options).buildModel(catalog);
            case LIGHTGBM_TEXT -> new LightGbmImporter(artifact, options).buildModel(catalog);
            case ONNX -> OnnxImporter.importModel(artifact, catalog);
        };
    }

    /**
     * Returns what neither the file nor {@code options} determine.
     *
     * @throws TrimfanException if the file has lost content that {@link #importModel} would replace with a default
     */
    public static List<Ambiguity> listAmbiguities(byte[] artifact, Catalog catalog, ImportOptions options) {
        return switch (detectFormat(artifact, options)) {
            case LINEAR -> {
                LinearImporter.checkNoNullSettings(artifact);
                yield List.of();
            }
            case XGBOOST_JSON, XGBOOST_UBJSON -> new XgboostImporter(artifact, options).listAmbiguities(catalog);
            case LIGHTGBM_TEXT -> new LightGbmImporter(artifact, options).listAmbiguities(catalog);
            case ONNX -> List.of();
        };
    }

    /** Returns the string categories of a version that was published with {@code decisions}. {@code catalog} may have unread columns. */
    public static StringCategories readStringCategories(byte[] artifact, Catalog catalog, ImportOptions decisions) {
        return switch (ModelFormat.detectFormat(artifact)) {
            case LINEAR, ONNX ->
                new StringCategories(ImmutableSetMultimap.of(), ImmutableSetMultimap.of(), ImmutableMap.of(), false);
            case XGBOOST_JSON, XGBOOST_UBJSON -> new XgboostImporter(artifact, decisions).getStringCategories();
            case LIGHTGBM_TEXT -> new LightGbmImporter(artifact, decisions).getStringCategories(catalog);
        };
    }

    /** Returns an ONNX {@code artifact} with the input mapping in {@code mappingJson}, which becomes part of its content. */
    public static byte[] attachInputMapping(byte[] artifact, byte[] mappingJson) {
        ModelFormat format = ModelFormat.detectFormat(artifact);
        if (format != ModelFormat.ONNX) {
            throw invalidArgument("--input-mapping applies to ONNX, but the model has format %s", format);
        }
        return OnnxImporter.attachMapping(artifact, mappingJson);
    }

    /** Returns the content of a model file. Refuses an oversized file before reading it. */
    public static byte[] readArtifact(Path file) throws IOException {
        checkArtifactSize(Files.size(file));
        return Files.readAllBytes(file);
    }

    private static ModelFormat detectFormat(byte[] artifact, ImportOptions options) {
        checkArtifactSize(artifact.length);
        ModelFormat format = ModelFormat.detectFormat(artifact);
        if (!format.isXgboost()
                && (options.trees() != null || options.zeros() != null || options.intactCategories() != null)) {
            throw invalidArgument(
                    "--trees, --zeros and --intact-categories apply to XGBoost, but the model has format %s", format);
        }
        if (!format.hasTrees() && options.storedCategories() != null) {
            throw invalidArgument("--stored-categories applies to tree models, but the model has format %s", format);
        }
        if (format != ModelFormat.LIGHTGBM_TEXT && options.categoryColumns() != null) {
            throw invalidArgument("--category-columns applies to LightGBM, but the model has format %s", format);
        }
        return format;
    }

    private static void checkArtifactSize(long byteCount) {
        if (byteCount > MAX_ARTIFACT_BYTES) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "model file has %d bytes, the limit is %d", byteCount, MAX_ARTIFACT_BYTES);
        }
    }
}
