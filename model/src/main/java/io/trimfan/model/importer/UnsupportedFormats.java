package io.trimfan.model.importer;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names the model formats that users may bring and trimfan cannot import. */
final class UnsupportedFormats {
    private record Magic(Pattern prefix, String description) {
        Magic(String prefix, String description) {
            this(Pattern.compile(prefix, Pattern.DOTALL), description);
        }
    }

    private static final String JOBLIB = " (a compressed model file, or the output of joblib.dump())";
    private static final List<Magic> MAGICS = List.of(
            new Magic("\\z", "empty"),
            new Magic("version https://git-lfs", "a Git LFS pointer (run 'git lfs pull')"),
            new Magic(
                    "\\x80[\\x02-\\x05]|c(copy_reg|copyreg|xgboost|lightgbm|sklearn)",
                    "a Python pickle or joblib file"),
            // The header has 136 bytes, and is followed by the objective's name and the booster's.
            new Magic(
                    "binf|bs64\\t|CONFIG-offset:|.{137}\\x00{7}.{1,40}\\x00{7}(gbtree|gblinear|dart)",
                    "in XGBoost's old binary format (load it in XGBoost 2 and save it under a name that ends in .json)"),
            new Magic("booster\\[0]:|0:(\\[|leaf=)", "the text output of XGBoost's dump_model()"),
            new Magic("CBM1", "a CatBoost model"),
            new Magic("\\x08\\x01\\x12.{0,200}(serve|tensorflow)", "a TensorFlow SavedModel"),
            new Magic("\\x08[\\x01-\\x1F]\\x12", "a Core ML model or another Protocol Buffers file"),
            new Magic(".{4}TFL3", "a TensorFlow Lite model"),
            new Magic(".{4}\\x00{4}\\{\"", "a safetensors file"),
            new Magic("GGUF", "a GGUF model"),
            new Magic("\\x89HDF", "an HDF5 file, such as a Keras model"),
            new Magic(".{0,3}\\s*<.*<PMML|<PMML", "a PMML model"),
            new Magic("PK\\x03\\x04", "a ZIP archive, such as a PyTorch, Keras, skops or H2O model"),
            new Magic("PAR1", "a Parquet file, such as part of a Spark ML model"),
            new Magic(".{257}ustar", "a tar archive (extract the model file)"),
            new Magic("\\x1F\\x8B", "gzip data" + JOBLIB),
            new Magic("\\x78[\\x01\\x5E\\x9C\\xDA]", "zlib data" + JOBLIB),
            new Magic("BZh[1-9]", "bzip2 data" + JOBLIB),
            new Magic("\\xFD7zXZ|\\x5D\\x00\\x00", "xz or LZMA data" + JOBLIB),
            new Magic("\\x04\\x22\\x4D\\x18", "LZ4 data" + JOBLIB),
            new Magic("\\x28\\xB5\\x2F\\xFD", "Zstandard data (decompress it)"),
            new Magic("\\xFF\\xFE|\\xFE\\xFF", "UTF-16 text (save it as UTF-8)"));

    private static final Map<String, String> DESCRIPTION_BY_JSON_KEY = Map.of(
            "tree_info", "the output of LightGBM's dump_model()",
            "features_info", "a CatBoost model",
            "oblivious_trees", "a CatBoost model",
            "class_name", "a Keras model");

    private UnsupportedFormats() {}

    /** {@code prefix} holds the first bytes of a file, one per character. */
    static String describeFormat(String prefix) {
        return MAGICS.stream()
                .filter(magic -> magic.prefix().matcher(prefix).lookingAt())
                .map(Magic::description)
                .findFirst()
                .orElse("in an unknown format");
    }

    /** Returns the format that a top-level JSON key identifies, if any. */
    static @Nullable String describeJsonFormat(String key) {
        return DESCRIPTION_BY_JSON_KEY.get(key);
    }
}
