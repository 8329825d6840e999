package io.trimfan.model.offline;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.trimfan.core.Json;
import io.trimfan.core.JsonErrors;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Reads model inputs from JSON Lines, which may be gzipped: one object per candidate, with features of any scope and an optional {@code id}.
 * An omitted nullable feature is null, unless the row lists it under {@code _absent}, as a root's debug output does,
 * or is a line of the feature log. A row with {@code "_entity_deleted":true} has no values, since no model scores that candidate.
 */
public final class InputRows {
    private static final String ABSENT_KEY = "_absent";
    private static final String DELETED_KEY = "_entity_deleted";
    private static final String REQUEST_ID_KEY = "_request_id";
    // Python writes a missing value as a bare NaN, which is null in a nullable scalar.
    private static final ObjectReader READER = Json.MAPPER.reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

    private InputRows() {}

    /** Passes each row to {@code consumer}. A row has every feature of {@code signature} that is not absent. */
    public static void forEachRow(
            Path file, Catalog catalog, Signature signature, Consumer<Map<String, FeatureValue>> consumer)
            throws IOException {
        forEachRow(file, Files.newInputStream(file), catalog, signature, consumer);
    }

    /** Like the other overload, for the {@code content} of {@code file}, which it closes. */
    static void forEachRow(
            Path file,
            InputStream content,
            Catalog catalog,
            Signature signature,
            Consumer<Map<String, FeatureValue>> consumer)
            throws IOException {
        try (JsonParser parser = READER.createParser(openInput(content))) {
            try {
                while (parser.nextToken() != null) {
                    consumer.accept(readRow(parser, catalog, signature));
                }
            } catch (TrimfanException | JsonProcessingException e) {
                JsonLocation location = parser.currentTokenLocation();
                String cause = e instanceof JsonProcessingException syntaxError
                        ? JsonErrors.describeCause(syntaxError)
                        : e.getMessage();
                if (parser.getParsingContext().inRoot() && e instanceof JsonProcessingException) {
                    cause = "expected JSON Lines, not CSV or Parquet: " + cause;
                }
                throw invalidArgument("%s:%d:%d: %s", file, location.getLineNr(), location.getColumnNr(), cause);
            }
        }
    }

    private static InputStream openInput(InputStream content) throws IOException {
        InputStream input = new BufferedInputStream(content);
        try {
            input.mark(2);
            boolean isGzip = (input.read() | (input.read() << 8)) == GZIPInputStream.GZIP_MAGIC;
            input.reset();
            // GZIPInputStream would take a damaged header of a later member for the end of the file.
            return isGzip
                    ? GzipCompressorInputStream.builder()
                            .setInputStream(input)
                            .setDecompressConcatenated(true)
                            .get()
                    : input;
        } catch (IOException e) {
            input.close();
            throw e;
        }
    }

    private static Map<String, FeatureValue> readRow(JsonParser parser, Catalog catalog, Signature signature)
            throws IOException {
        if (!parser.isExpectedStartObjectToken()) {
            throw invalidArgument("expected one JSON object per line, got '%.100s'", parser.getText());
        }
        Map<String, FeatureValue> values = new HashMap<>();
        Set<String> absentNames = Set.of();
        String unknownKey = null;
        boolean isLogged = false;
        boolean isDeleted = false;
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            parser.nextToken();
            Feature feature = catalog.findFeature(key);
            if (feature != null) {
                values.put(key, ValueJson.readValue(parser, feature));
            } else if (key.equals(ABSENT_KEY)) {
                absentNames = readNames(parser);
            } else if (key.equals(DELETED_KEY)) {
                isDeleted = parser.getBooleanValue();
            } else {
                isLogged |= key.equals(REQUEST_ID_KEY);
                unknownKey = key.equals("id") ? unknownKey : key;
                parser.skipChildren();
            }
        }
        if (isDeleted) {
            return Map.of();
        }
        if (isLogged) {
            return values; // The feature log writes every null, so an omitted feature did not exist yet.
        }
        for (Feature feature : signature.getFeatures()) {
            if (values.containsKey(feature.name()) || absentNames.contains(feature.name())) {
                continue;
            }
            if (!feature.nullable()) {
                throw invalidArgument(
                        "row omits feature '%s', which the model reads and is not nullable", feature.name());
            }
            // An extra key, such as a label, is harmless unless it may be a misspelling that would become null.
            if (unknownKey != null) {
                throw invalidArgument(
                        "row has key '%.300s', which is not in the catalog, and omits feature '%s'; remove or rename"
                                + " the key, or set the feature to null",
                        unknownKey, feature.name());
            }
            values.put(feature.name(), FeatureValue.NULL);
        }
        return values;
    }

    private static Set<String> readNames(JsonParser parser) throws IOException {
        Set<String> names = new HashSet<>();
        boolean isArray = parser.isExpectedStartArrayToken();
        while (isArray && parser.nextToken() == JsonToken.VALUE_STRING) {
            names.add(parser.getText());
        }
        if (!parser.hasToken(JsonToken.END_ARRAY)) {
            throw invalidArgument("key '%s' requires an array of feature names", ABSENT_KEY);
        }
        return names;
    }
}
