package io.trimfan.core;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.PropertyBindingException;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.primitives.Primitives;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Describes Jackson's errors in terms of the document. Its own messages name Java classes and parser options. */
public final class JsonErrors {
    private static final Pattern SOURCE_LOCATION = Pattern.compile("\\[Source: .*?; line: (\\d+)(, column: \\d+)?]");
    private static final Pattern PARSER_DETAILS = Pattern.compile(String.join(
            "|",
            ":? enable `.*",
            " \\(consider enabling `.*",
            " \\(not recognized as one since Feature .*",
            ", from `[^`]*`",
            " in ([A-Z]+_[A-Z_]+|null)$"));

    private JsonErrors() {}

    /** Returns the cause of {@code error} and the key that it concerns, without a line number. */
    public static String describeCause(JsonProcessingException error) {
        if (error.getCause() instanceof TrimfanException invalidValue) {
            return String.valueOf(invalidValue.getMessage());
        }
        if (!(error instanceof JsonMappingException mappingError)) {
            return describeSyntaxError(error);
        }
        String path = formatPath(mappingError);
        String subject = path.isEmpty() ? "the document" : "'" + path + "'";
        return switch (mappingError) {
            case PropertyBindingException unknown ->
                "unknown key '%.300s', expected one of %s"
                        .formatted(unknown.getPropertyName(), unknown.getKnownPropertyIds());
            case InvalidNullException invalidNull
            when invalidNull.getPropertyName() != null ->
                "key '%s' is missing or holds null".formatted(invalidNull.getPropertyName());
            case InvalidNullException _ -> subject + " is null";
            case InvalidTypeIdException invalid
            when invalid.getTypeId() != null ->
                "%s has the unknown kind '%.100s'".formatted(subject, invalid.getTypeId());
            case InvalidTypeIdException _ -> subject + " lacks the key that names its kind";
            case MismatchedInputException mismatch -> describeMismatch(mismatch, subject);
            default ->
                switch (error.getCause()) {
                    case InputCoercionException overflow -> subject + ": " + describeSyntaxError(overflow);
                    case JsonProcessingException syntaxError -> describeCause(syntaxError);
                    case IllegalArgumentException invalid -> subject + " is invalid: " + invalid.getMessage();
                    case null, default -> subject + " is incomplete or invalid";
                };
        };
    }

    private static String describeSyntaxError(JsonProcessingException error) {
        String message = SOURCE_LOCATION.matcher(error.getOriginalMessage()).replaceAll("line $1");
        return PARSER_DETAILS.matcher(message).replaceAll("");
    }

    private static String describeMismatch(MismatchedInputException error, String subject) {
        String message = error.getOriginalMessage();
        if (message.startsWith("Trailing token")) {
            return "Trailing token after the end of the document";
        }
        if (message.startsWith("No content")) {
            return "the document is empty";
        }
        if (message.startsWith("Missing ")) {
            return subject + " is missing";
        }
        String expected = describeType(error.getTargetType());
        if (error instanceof InvalidFormatException invalid) {
            Object value = invalid.getValue();
            String text = (value instanceof String ? "\"%.100s\"" : "%.100s").formatted(value);
            return "%s is %s, expected %s".formatted(subject, text, expected);
        }
        return "%s has the wrong type, expected %s".formatted(subject, expected);
    }

    private static String describeType(@Nullable Class<?> targetType) {
        if (targetType == null) {
            return "another type";
        }
        Class<?> type = Primitives.wrap(targetType);
        if (type.isEnum()) {
            return "one of " + Json.MAPPER.valueToTree(type.getEnumConstants());
        } else if (type == Boolean.class) {
            return "true or false";
        } else if (type == Float.class || type == Double.class) {
            return "a number";
        } else if (Number.class.isAssignableFrom(type)) {
            return "an integer";
        } else if (type == String.class) {
            return "a string";
        } else if (type == Instant.class || type == Duration.class) {
            return "an ISO-8601 time or duration";
        }
        return type.isArray() || Collection.class.isAssignableFrom(type) || type == ArrayNode.class
                ? "an array"
                : "an object";
    }

    private static String formatPath(JsonMappingException error) {
        StringBuilder path = new StringBuilder();
        for (JsonMappingException.Reference reference : error.getPath()) {
            if (reference.getFieldName() == null) {
                path.append('[').append(reference.getIndex()).append(']');
            } else {
                path.append(path.isEmpty() ? "" : ".").append(reference.getFieldName());
            }
        }
        return path.toString();
    }
}
