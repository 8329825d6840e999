package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import java.io.IOException;
import java.util.Locale;
import java.util.regex.Pattern;

/** The supported model file formats, which are recognized by content. */
public enum ModelFormat {
    LINEAR,
    XGBOOST_JSON,
    XGBOOST_UBJSON,
    LIGHTGBM_TEXT,
    ONNX;

    private static final int PREFIX_LENGTH = 1024;
    private static final Pattern LIGHTGBM_PREFIX = Pattern.compile("tree\\R");
    // An object whose first key starts with the type marker of its length.
    private static final Pattern UBJSON_PREFIX = Pattern.compile("\\{[iUIlL]");
    // ModelProto: ir_version, then producer_name or a later field. Core ML has a message in field 2.
    private static final Pattern ONNX_PREFIX =
            Pattern.compile("\\x08[\\x01-\\x1F](\\x12(\\x00|[\\x01-\\x7F]\\w)|[\\x1A\\x22\\x28\\x32\\x3A\\x42])");
    private static final Pattern JSON_PREFIX = Pattern.compile("(\\xEF\\xBB\\xBF)?\\s*[{\\[]");

    public static ModelFormat detectFormat(byte[] artifact) {
        String prefix = new String(artifact, 0, Math.min(artifact.length, PREFIX_LENGTH), ISO_8859_1);
        if (LIGHTGBM_PREFIX.matcher(prefix).lookingAt()) {
            return LIGHTGBM_TEXT;
        }
        if (UBJSON_PREFIX.matcher(prefix).lookingAt()) {
            return XGBOOST_UBJSON;
        }
        if (JSON_PREFIX.matcher(prefix).lookingAt()) {
            return detectJsonFormat(artifact);
        }
        if (ONNX_PREFIX.matcher(prefix).lookingAt()) {
            return ONNX;
        }
        throw createFormatError(UnsupportedFormats.describeFormat(prefix));
    }

    public boolean isXgboost() {
        return this == XGBOOST_JSON || this == XGBOOST_UBJSON;
    }

    public boolean hasTrees() {
        return isXgboost() || this == LIGHTGBM_TEXT;
    }

    private static ModelFormat detectJsonFormat(byte[] artifact) {
        try (JsonParser parser = Json.MAPPER.createParser(artifact)) {
            if (parser.nextToken() == JsonToken.START_ARRAY) {
                throw createFormatError("a JSON array, such as XGBoost's dump_model() writes");
            }
            for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                if (key.equals("format")) {
                    return LINEAR;
                }
                if (key.equals("learner")) {
                    return XGBOOST_JSON;
                }
                String unsupportedFormat = UnsupportedFormats.describeJsonFormat(key);
                if (unsupportedFormat != null) {
                    throw createFormatError(unsupportedFormat);
                }
                parser.nextToken();
                parser.skipChildren();
            }
        } catch (IOException e) {
            throw invalidArgument("model file is invalid JSON: %s", e.getMessage());
        }
        throw createFormatError("a JSON object without the key 'format' or 'learner'");
    }

    private static TrimfanException createFormatError(String description) {
        return invalidArgument(
                "model file is %s; expected XGBoost JSON or UBJSON from save_model(), LightGBM text from"
                        + " save_model(), ONNX, or JSON with \"format\":\"linear\"",
                description);
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
