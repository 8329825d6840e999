package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.trimfan.core.TrimfanException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * Converts Universal Binary JSON (draft 12, big-endian) to JSON text, so that one parser reads both of XGBoost's
 * formats. The conversion is exact: a float's shortest decimal form parses back to the same bits.
 */
final class UbjsonTranscoder {
    private static final int MAX_NESTING_DEPTH = 64;
    private static final JsonFactory JSON_FACTORY =
            JsonFactory.builder().disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS).build();

    private final ByteBuffer input;
    private final JsonGenerator output;

    private UbjsonTranscoder(ByteBuffer input, JsonGenerator output) {
        this.input = input;
        this.output = output;
    }

    static byte[] toJson(byte[] ubjson) {
        ByteArrayOutputStream json = new ByteArrayOutputStream(ubjson.length);
        try (JsonGenerator generator = JSON_FACTORY.createGenerator(json)) {
            new UbjsonTranscoder(ByteBuffer.wrap(ubjson), generator).copyDocument();
        } catch (BufferUnderflowException _) {
            throw invalidArgument("UBJSON is truncated after %d bytes", ubjson.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return json.toByteArray();
    }

    private void copyDocument() throws IOException {
        copyValue(input.get(), 0);
        if (input.hasRemaining()) {
            throw createError("data follows the document");
        }
    }

    private void copyValue(byte marker, int depth) throws IOException {
        switch (marker) {
            case 'Z' -> output.writeNull();
            case 'T', 'F' -> output.writeBoolean(marker == 'T');
            case 'd' -> output.writeNumber(input.getFloat());
            case 'D' -> output.writeNumber(input.getDouble());
            case 'S' -> output.writeString(readString());
            case '[' -> {
                output.writeStartArray();
                copyEntries(']', depth + 1);
                output.writeEndArray();
            }
            case '{' -> {
                output.writeStartObject();
                copyEntries('}', depth + 1);
                output.writeEndObject();
            }
            default -> output.writeNumber(readInteger(marker));
        }
    }

    // A container may declare one type for all entries ('$') and their count ('#'). With a count it has no end marker.
    private void copyEntries(char endMarker, int depth) throws IOException {
        if (depth > MAX_NESTING_DEPTH) {
            throw createError("nesting depth exceeds " + MAX_NESTING_DEPTH);
        }
        boolean typed = consumeMarker('$');
        byte entryMarker = typed ? input.get() : 0;
        boolean counted = consumeMarker('#');
        // Entries of a zero-width type would produce output without consuming input.
        if (typed && (!counted || "ZTF".indexOf(entryMarker) >= 0)) {
            throw createError("a typed container requires a count and a type with a payload");
        }
        int entryCount = counted ? readLength() : 0;
        for (int i = 0; counted ? i < entryCount : !consumeMarker(endMarker); i++) {
            if (endMarker == '}') {
                output.writeFieldName(readString());
            }
            copyValue(typed ? entryMarker : input.get(), depth);
        }
    }

    private boolean consumeMarker(char marker) {
        boolean found = input.hasRemaining() && input.get(input.position()) == marker;
        if (found) {
            input.get();
        }
        return found;
    }

    private String readString() {
        byte[] bytes = new byte[readLength()];
        input.get(bytes);
        return new String(bytes, UTF_8);
    }

    private int readLength() {
        long length = readInteger(input.get());
        if (length < 0 || length > input.remaining()) {
            throw createError("length is %d, but %d bytes remain".formatted(length, input.remaining()));
        }
        return (int) length;
    }

    private long readInteger(byte marker) {
        return switch (marker) {
            case 'i' -> input.get();
            case 'U' -> Byte.toUnsignedInt(input.get());
            case 'I' -> input.getShort();
            case 'l' -> input.getInt();
            case 'L' -> input.getLong();
            default -> throw createError("unexpected type marker 0x%02x".formatted(marker));
        };
    }

    private TrimfanException createError(String cause) {
        return invalidArgument("UBJSON is invalid at offset %d: %s", input.position(), cause);
    }
}
