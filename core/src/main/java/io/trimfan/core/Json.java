package io.trimfan.core;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The project's JSON conventions: snake_case keys, ISO-8601 times, no unknown or duplicate keys. */
public final class Json {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .addModule(new JavaTimeModule())
            .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private Json() {}

    public static byte[] toBytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Parses one JSON document. {@code description} names it in the error message. */
    public static <T> T parse(byte[] json, Class<T> type, String description) {
        return parse(MAPPER, json, type, description);
    }

    /** Parses with {@code mapper}, for formats whose conventions are not the project's. */
    public static <T> T parse(ObjectMapper mapper, byte[] json, Class<T> type, String description) {
        try {
            T value = mapper.readerFor(type)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(json);
            if (value == null) {
                throw TrimfanException.invalidArgument("%s is null, expected a JSON object", description);
            }
            return value;
        } catch (IOException e) {
            throw new TrimfanException(
                    TrimfanException.Code.INVALID_ARGUMENT, e, "%s is invalid: %s", description, describeError(e));
        }
    }

    /** Returns the cause and location of a parse error, without class names. */
    public static String describeError(IOException error) {
        if (!(error instanceof JsonProcessingException parseError)) {
            return String.valueOf(error.getMessage());
        }
        String cause = JsonErrors.describeCause(parseError);
        JsonLocation location = parseError.getLocation();
        return location == null
                ? cause
                : "%s (line %d, column %d)".formatted(cause, location.getLineNr(), location.getColumnNr());
    }
}
