package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.trimfan.core.JsonErrors;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.feature.Feature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One JSON object per line. Each line is parsed alone, so a syntax error affects one row. */
final class JsonLinesReader implements FeatureFileReader {
    private static final int CHUNK_LENGTH = 1 << 19;
    private static final int MAX_LINE_LENGTH = 32 << 20;
    private static final String NOT_ONE_OBJECT = "expected one complete JSON object per line";

    // Python's json module writes a missing float as a bare NaN.
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final Path file;
    private final TextInput input;
    private final ColumnResolver resolver;
    private final StringBuilder pendingText = new StringBuilder();
    private long nextLineNumber = 1;

    JsonLinesReader(Path file, TextInput input, ColumnResolver resolver) {
        this.file = file;
        this.input = input;
        this.resolver = resolver;
    }

    @Override
    public @Nullable Chunk readChunk() throws IOException {
        List<String> lines = readCompleteLines().lines().toList();
        if (lines.isEmpty()) {
            return null;
        }
        long firstLineNumber = nextLineNumber;
        nextLineNumber += lines.size();
        return sink -> {
            for (int index = 0; index < lines.size(); index++) {
                if (!lines.get(index).isBlank()) {
                    decodeLine(lines.get(index), firstLineNumber + index, sink);
                }
            }
        };
    }

    // BufferedReader.readLine has no length limit.
    private String readCompleteLines() throws IOException {
        while (pendingText.length() <= MAX_LINE_LENGTH) {
            String text = input.readText(CHUNK_LENGTH);
            int endIndex = text.lastIndexOf('\n') + 1;
            if (endIndex > 0 || text.isEmpty()) {
                String lines = pendingText.append(text, 0, endIndex).toString();
                pendingText.setLength(0);
                pendingText.append(text, endIndex, text.length());
                return lines;
            }
            pendingText.append(text);
        }
        throw invalidArgument("line %d has more than %d characters", nextLineNumber, MAX_LINE_LENGTH);
    }

    private void decodeLine(String line, long lineNumber, RowSink sink) {
        try (JsonParser parser = FACTORY.createParser(line)) {
            try {
                decodeObject(parser, sink);
            } catch (TrimfanException e) {
                int column =
                        parser.hasCurrentToken() ? parser.currentTokenLocation().getColumnNr() : 0;
                sink.rejectRow(RowError.ofLine(file, lineNumber, column, e.getMessage()));
            } catch (JsonEOFException _) {
                sink.rejectRow(RowError.ofLine(file, lineNumber, line.length() + 1, NOT_ONE_OBJECT));
            } catch (JsonProcessingException e) {
                int column = parser.currentLocation().getColumnNr();
                sink.rejectRow(
                        RowError.ofLine(file, lineNumber, column, "invalid JSON: " + JsonErrors.describeCause(e)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void decodeObject(JsonParser parser, RowSink sink) throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw invalidArgument("%s, as from to_json(orient='records', lines=True) in pandas", NOT_ONE_OBJECT);
        }
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            int slot = resolver.resolveKey(key);
            parser.nextToken();
            if (slot == ColumnResolver.IGNORED) {
                sink.skipKey(key);
                parser.skipChildren();
            } else {
                decodeValue(parser, slot, sink);
            }
        }
        if (parser.nextToken() != null) {
            throw invalidArgument(NOT_ONE_OBJECT);
        }
        sink.finishRow();
    }

    private void decodeValue(JsonParser parser, int slot, RowSink sink) throws IOException {
        switch (parser.currentToken()) {
            case VALUE_NULL -> sink.setNull(slot);
            case VALUE_STRING -> sink.setString(slot, parser.getText());
            case START_ARRAY -> sink.setTexts(slot, readElements(parser));
            case START_OBJECT -> {
                resolver.rejectColumnType(slot, "JSON object");
                parser.skipChildren();
            }
            default -> sink.setText(slot, parser.getText());
        }
    }

    /** Keeps one element more than any feature allows, so that the sink reports the length. */
    private static String[] readElements(JsonParser parser) throws IOException {
        List<String> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (elements.size() <= Feature.MAX_LIST_LENGTH) {
                elements.add(parser.getText());
            }
            parser.skipChildren();
        }
        return elements.toArray(String[]::new);
    }

    @Override
    public double getProgress() {
        return input.getProgress();
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
