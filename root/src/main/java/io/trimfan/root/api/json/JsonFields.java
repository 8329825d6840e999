package io.trimfan.root.api.json;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.value.ValueJson;
import io.trimfan.root.api.call.ApiLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Streaming reads of a JSON request. A read starts on a value's first token and stops on its last. */
final class JsonFields {
    /** Reads the value of the field {@code key}. */
    @FunctionalInterface
    interface FieldReader {
        void readField(String key, JsonParser parser) throws IOException;
    }

    /** Reads one element of an array. */
    @FunctionalInterface
    interface ElementReader {
        void readElement() throws IOException;
    }

    /** Jackson retains thousands of keys between parsers, so their length bounds that memory. A feature name has at most 768 bytes. */
    private static final int MAX_KEY_LENGTH = 1024;

    private static final ObjectMapper MAPPER = Json.MAPPER.copy();

    static {
        MAPPER.getFactory()
                .setStreamReadConstraints(StreamReadConstraints.builder()
                        .maxNameLength(MAX_KEY_LENGTH)
                        .build());
    }

    private JsonFields() {}

    /** Reads each field of {@code body}, which must be exactly one JSON object. */
    static void readDocument(byte[] body, FieldReader reader) {
        try (JsonParser parser = MAPPER.createParser(body)) {
            parser.enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER.mappedFeature());
            // Python writes a missing value as NaN.
            parser.enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature());
            parser.nextToken();
            readObject(parser, "the request body", reader);
            if (parser.nextToken() != null) {
                throw invalidArgument("the request body has more than one JSON value");
            }
        } catch (IOException e) {
            throw new TrimfanException(
                    Code.INVALID_ARGUMENT, e, "the request body is invalid: %s", Json.describeError(e));
        }
    }

    static void readObject(JsonParser parser, String description, FieldReader reader) throws IOException {
        checkToken(parser, parser.hasToken(JsonToken.START_OBJECT), description, "an object");
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            parser.nextToken();
            reader.readField(key, parser);
        }
    }

    static void readArray(JsonParser parser, String key, int maxCount, ElementReader reader) throws IOException {
        checkToken(parser, parser.hasToken(JsonToken.START_ARRAY), key, "an array");
        for (int count = 1; parser.nextToken() != JsonToken.END_ARRAY; count++) {
            ApiLimits.checkCount(key, count, maxCount);
            reader.readElement();
        }
    }

    static long[] readEntityIds(JsonParser parser, String key) throws IOException {
        LongStream.Builder ids = LongStream.builder();
        String description = "an element of " + key;
        readArray(
                parser, key, ApiLimits.MAX_ENTITY_COUNT, () -> ids.accept(ValueJson.readEntityId(parser, description)));
        return ids.build().toArray();
    }

    static List<String> readNames(JsonParser parser, String key) throws IOException {
        List<String> names = new ArrayList<>();
        String description = "an element of " + key;
        readArray(parser, key, ApiLimits.MAX_NAME_COUNT, () -> names.add(readString(parser, description)));
        return names;
    }

    static String readString(JsonParser parser, String description) throws IOException {
        checkToken(parser, parser.hasToken(JsonToken.VALUE_STRING), description, "a string");
        return parser.getText();
    }

    static boolean readBoolean(JsonParser parser, String key) throws IOException {
        checkToken(parser, parser.currentToken().isBoolean(), key, "true or false");
        return parser.getBooleanValue();
    }

    static long readLong(JsonParser parser, String key) throws IOException {
        checkToken(parser, parser.hasToken(JsonToken.VALUE_NUMBER_INT), key, "an integer");
        return parser.getLongValue();
    }

    static double readDouble(JsonParser parser, String description) throws IOException {
        checkToken(parser, parser.currentToken().isNumeric(), description, "a number");
        return parser.getDoubleValue();
    }

    static <T> T requireField(@Nullable T value, String key) {
        if (value == null) {
            throw invalidArgument("the key '%s' is required", key);
        }
        return value;
    }

    static TrimfanException createUnknownKeyError(String key, String... expectedKeys) {
        return invalidArgument("unknown key '%.300s', expected one of %s", key, List.of(expectedKeys));
    }

    private static void checkToken(JsonParser parser, boolean isExpected, String description, String expected)
            throws IOException {
        if (!isExpected) {
            throw invalidArgument(
                    "%s is '%.100s', expected %s", description, Strings.nullToEmpty(parser.getText()), expected);
        }
    }
}
