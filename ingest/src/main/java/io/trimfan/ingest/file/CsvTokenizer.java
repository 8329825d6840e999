package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.google.common.base.CharMatcher;
import io.trimfan.core.JsonErrors;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits RFC 4180 text into records of fields, skipping records whose fields are all blank. */
final class CsvTokenizer {
    static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");

    private static final int MAX_FIELD_COUNT = 1 << 20;

    /**
     * A record that starts on line {@code lineNumber}, and whose fields have {@code textLength} characters in all.
     *
     * @param error why the line is not valid CSV, in which case there are no fields
     * @param fieldsAfterError the rest of a line that is not valid CSV, which starts after the offending character
     */
    record CsvRecord(
            long lineNumber,
            List<String> fields,
            long textLength,
            @Nullable String error,
            List<String> fieldsAfterError) {}

    private final CsvParser parser;
    private final BitSet untrimmedColumns;

    /** Trims every field. */
    CsvTokenizer(Reader reader, char separator, CsvQuotes quotes) throws IOException {
        this(reader, separator, quotes, new BitSet());
    }

    CsvTokenizer(Reader reader, char separator, CsvQuotes quotes, BitSet untrimmedColumns) throws IOException {
        this.untrimmedColumns = untrimmedColumns;
        // TRIM_SPACES also lets spaces precede an opening quote, and Jackson cannot apply it to only some columns.
        parser = CsvFactory.builder()
                .configure(CsvParser.Feature.TRIM_SPACES, untrimmedColumns.isEmpty())
                .build()
                .createParser(reader);
        CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(separator);
        parser.setSchema(quotes == CsvQuotes.LITERAL ? schema.withoutQuoteChar() : schema);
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
                boolean isBlank = true;
                while (parser.nextToken() == JsonToken.VALUE_STRING) {
                    if (fields.size() == MAX_FIELD_COUNT) {
                        throw invalidArgument("line %d has more than %d columns", lineNumber, MAX_FIELD_COUNT);
                    }
                    String trimmed = CharMatcher.whitespace().trimFrom(parser.getText());
                    fields.add(untrimmedColumns.get(fields.size()) ? parser.getText() : trimmed);
                    textLength += fields.getLast().length();
                    isBlank &= trimmed.isEmpty();
                }
                if (!isBlank) {
                    return new CsvRecord(lineNumber, fields, textLength, null, List.of());
                }
            }
            return null;
        } catch (JsonProcessingException e) {
            String cause = JsonErrors.describeCause(e) + "; if quotes are text in this file, pass --csv-quotes literal";
            List<String> fieldsAfterError = new ArrayList<>();
            if (e instanceof JsonParseException && skipRestOfLine(lineNumber, fieldsAfterError)) {
                return new CsvRecord(
                        lineNumber,
                        List.of(),
                        1L + String.join(",", fieldsAfterError).length(),
                        "the row is not valid CSV: " + cause,
                        fieldsAfterError);
            }
            throw invalidArgument("the row on line %d is not valid CSV: %s", lineNumber, cause);
        }
    }

    /** Returns false if the malformed record does not end on {@code lineNumber}, so that it may have enclosed other rows. */
    private boolean skipRestOfLine(long lineNumber, List<String> skippedFields) throws IOException {
        if (Integer.toUnsignedLong(parser.currentLocation().getLineNr()) != lineNumber) {
            return false;
        }
        try {
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                if (LINE_BREAK.matchesAnyOf(parser.getText()) || skippedFields.size() == MAX_FIELD_COUNT) {
                    return false;
                }
                skippedFields.add(parser.getText());
            }
            return true;
        } catch (JsonProcessingException _) {
            return false;
        }
    }
}
