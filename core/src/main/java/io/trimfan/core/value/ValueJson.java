package io.trimfan.core.value;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.primitives.Longs;
import io.trimfan.core.feature.Feature;
import java.io.IOException;
import java.util.Map;

/**
 * The JSON form of feature values and entity IDs. An element is a number, a decimal string, or a boolean for a bool.
 * Read methods start at the parser's current token and stop on the value's last token.
 */
public final class ValueJson {
    private ValueJson() {}

    /** Reads null, a scalar, a string, or the array of a vector or list. */
    public static FeatureValue readValue(JsonParser parser, Feature feature) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NULL) || (feature.isString() && isBareNaN(parser))) {
            ElementCodec.checkNullable(feature);
            return FeatureValue.NULL;
        }
        if (feature.isScalar()) {
            return FeatureValue.parse(feature, getText(parser));
        }
        if (feature.isString()) {
            // A number has several spellings, of which at most one is the model's category.
            if (!parser.hasToken(JsonToken.VALUE_STRING)) {
                throw invalidArgument(
                        "feature '%s' has value %.100s, expected a string in quotes", feature.name(), getText(parser));
            }
            return FeatureValue.ofString(feature, parser.getText());
        }
        if (!parser.hasToken(JsonToken.START_ARRAY)) {
            throw invalidArgument(
                    "feature '%s' has value '%.100s', expected an array", feature.name(), getText(parser));
        }
        long[] elements = new long[feature.getElementCount()];
        int length = 0;
        while (length <= Feature.MAX_LIST_LENGTH && parser.nextToken() != JsonToken.END_ARRAY) {
            elements = Longs.ensureCapacity(elements, length + 1, length);
            elements[length++] = ElementCodec.encodeText(feature, getText(parser));
        }
        long[] allElements = elements;
        return FeatureValue.ofEncoded(feature, length, index -> allElements[index]);
    }

    /** Whether the token is an unquoted {@code NaN}, which Python writes for a missing value in any pandas column. */
    public static boolean isBareNaN(JsonParser parser) throws IOException {
        return parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && parser.getText().equals("NaN");
    }

    /** Writes a value that {@link #readValue} reads back exactly. An int64 is a string, which survives any client. */
    public static void writeValue(JsonGenerator generator, Feature feature, FeatureValue value) throws IOException {
        if (value.isNull()) {
            generator.writeNull();
        } else if (feature.isScalar() || feature.isString()) {
            writeElement(generator, value, 0);
        } else {
            generator.writeStartArray();
            for (int index = 0; index < value.getLength(); index++) {
                writeElement(generator, value, index);
            }
            generator.writeEndArray();
        }
    }

    /** Writes into the open object one field for each of {@code features} that is not absent from {@code values}. */
    public static void writeFields(
            JsonGenerator generator, Iterable<Feature> features, Map<String, FeatureValue> values) throws IOException {
        for (Feature feature : features) {
            FeatureValue value = values.get(feature.name());
            if (value != null) {
                generator.writeFieldName(feature.name());
                writeValue(generator, feature, value);
            }
        }
    }

    /** Reads an entity ID from a number or a decimal string. {@code description} names it in the error message. */
    public static long readEntityId(JsonParser parser, String description) throws IOException {
        return parseEntityId(getText(parser), description);
    }

    public static long parseEntityId(String text, String description) {
        Long id = Longs.tryParse(text);
        if (id == null) {
            throw invalidArgument("%s is '%.100s', expected a signed 64-bit decimal integer", description, text);
        }
        return id;
    }

    public static void writeEntityId(JsonGenerator generator, long id) throws IOException {
        generator.writeString(Long.toString(id));
    }

    private static String getText(JsonParser parser) throws IOException {
        return parser.hasCurrentToken() ? parser.getText() : "";
    }

    private static void writeElement(JsonGenerator generator, FeatureValue value, int index) throws IOException {
        switch (value.getType()) {
            case BOOL -> generator.writeBoolean(value.getLong(index) != 0);
            case INT8, INT32 -> generator.writeNumber(value.getLong(index));
            case INT64 -> generator.writeString(Long.toString(value.getLong(index)));
            case FLOAT16, FLOAT32 -> generator.writeNumber(formatFloat(value.getFloat(index)));
            case FLOAT64 -> generator.writeNumber(value.getDouble(index));
            case STRING -> generator.writeString(value.getString());
        }
    }

    // The shortest text of a few floats, such as 7.038531e-26, rounds to a neighbor when parsed through a double.
    private static String formatFloat(float value) {
        String shortest = Float.toString(value);
        return (float) Double.parseDouble(shortest) == value ? shortest : Double.toString(value);
    }
}
