package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits RFC 4180 text into records of trimmed fields, skipping records whose fields are all empty. */
final class CsvTokenizer {
    private static final int MAX_FIELD_COUNT = 1 << 20;
    private static final CsvFactory FACTORY =
            CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

    /** A record that starts on line {@code lineNumber}, and whose fields have {@code textLength} characters in all. */
    record CsvRecord(long lineNumber, List<String> fields, long textLength) {}

    private final CsvParser parser;

    CsvTokenizer(Reader reader, char separator) throws IOException {
        parser = FACTORY.createParser(reader);
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
    }

    /** Returns the next record, or null at the end of the text. */
    @Nullable
    CsvRecord readRecord() throws IOException {
        long lineNumber = 0;
        try {
            while (parser.nextToken() == JsonToken.START_ARRAY) {
                lineNumber = Integer.toUnsignedLong(parser.currentLocation().getLineNr());
                List<String> fields = new ArrayList<>();
                long textLength = 0;
                while (parser.nextToken() == JsonToken.VALUE_STRING) {
                    if (fields.size() == MAX_FIELD_COUNT) {
                        throw invalidArgument("line %d has more than %d columns", lineNumber, MAX_FIELD_COUNT);
                    }
                    fields.add(CharMatcher.whitespace().trimFrom(parser.getText()));
                    textLength += fields.getLast().length();
                }
                if (textLength > 0) {
                    return new CsvRecord(lineNumber, fields, textLength);
                }
            }
            return null;
        } catch (JsonProcessingException e) {
            throw invalidArgument("the row on line %d is not valid CSV: %s", lineNumber, e.getOriginalMessage());
        }
    }
}
