package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.NullTexts;
import io.trimfan.ingest.file.CsvTokenizer.CsvRecord;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table with a header, as spreadsheets, databases and data frame libraries export it. */
final class CsvReader implements FeatureFileReader {
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int HEADER_SEARCH_LENGTH = 1 << 22;
    private static final int HEADER_SEARCH_LINES = 30;
    private static final int CHUNK_LENGTH = 1 << 18;

    private static final CharMatcher ARRAY_CHARACTERS = CharMatcher.anyOf("[]0123456789+-.,eE \r\n");
    private static final Splitter COMMA_SPLITTER = Splitter.on(',').trimResults();
    private static final Splitter WHITESPACE_SPLITTER =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    private record Header(char separator, long lineNumber, List<String> names, boolean fitsNextRecord) {}

    private final Path file;
    private final TextInput input;
    private final CsvTokenizer tokenizer;
    private final List<String> names;
    private final int[] slots;
    private final BitSet stringColumns = new BitSet();
    /** Columns of unknown type that mostly hold words, so that {@code 1,5} and {@code [deleted]} are text too. */
    private final BitSet textColumns = new BitSet();

    private final CsvStrings csvStrings;
    private final DecimalMark decimalMark;
    private final CsvQuotes csvQuotes;
    private final char separator;
    private final int idIndex;
    private final CsvHeaderCheck headerCheck;
    private List<CsvRecord> firstRecords;

    /** What ended the file early. It is thrown after the records that precede it. */
    private @Nullable Exception failure;

    CsvReader(Path file, TextInput input, ReadOptions options, ColumnResolver resolver) throws IOException {
        this.file = file;
        this.input = input;
        Header header = findHeader(input.peekText(HEADER_SEARCH_LENGTH), options);
        names = header.names();
        slots = resolver.resolveHeader(names);
        IntStream.range(0, slots.length)
                .filter(index -> resolver.isString(slots[index]))
                .forEach(stringColumns::set);
        csvStrings = options.csvStrings();
        csvQuotes = options.csvQuotes();
        separator = header.separator();
        idIndex = Iterables.indexOf(names, options::isIdColumn);
        BitSet numericColumns = new BitSet();
        IntStream.range(0, slots.length)
                .filter(index -> slots[index] != ColumnResolver.IGNORED && !stringColumns.get(index))
                .forEach(numericColumns::set);
        headerCheck = new CsvHeaderCheck(names, idIndex, numericColumns);
        tokenizer = new CsvTokenizer(
                input.reader(),
                separator,
                csvQuotes,
                csvStrings == CsvStrings.NORMALIZED ? new BitSet() : stringColumns);
        CsvRecord skipped;
        do {
            skipped = tokenizer.readRecord();
        } while (skipped != null && skipped.lineNumber() < header.lineNumber());
        firstRecords = readRecords();
        if (resolver.infersTypes()) {
            numericColumns.stream().filter(this::hasMostlyWords).forEach(textColumns::set);
        }
        decimalMark = options.decimalMark() == DecimalMark.UNKNOWN
                ? DecimalMark.detectMark(
                        firstRecords.stream().flatMap(this::selectNumericFields).toList(), header.separator())
                : options.decimalMark();
    }

    /** The header is the record that names the ID column, under the separator that gives it the most fields. */
    private static Header findHeader(String prefix, ReadOptions options) throws IOException {
        List<Header> candidates = new ArrayList<>();
        for (char separator : SEPARATORS) {
            CsvTokenizer tokenizer = new CsvTokenizer(new StringReader(prefix), separator, options.csvQuotes());
            try {
                CsvRecord record = tokenizer.readRecord();
                while (record != null && record.lineNumber() <= HEADER_SEARCH_LINES) {
                    if (record.fields().stream().anyMatch(options::isIdColumn)) {
                        candidates.add(new Header(
                                separator, record.lineNumber(), record.fields(), fitsNextRecord(record, tokenizer)));
                        break;
                    }
                    record = tokenizer.readRecord();
                }
            } catch (TrimfanException _) {
                // Quoted fields are malformed under any separator but the file's own.
            }
        }
        return candidates.stream()
                .max(Comparator.comparing(Header::fitsNextRecord)
                        .thenComparingInt(header -> header.names().size()))
                .orElseThrow(() -> invalidArgument(
                        "expected JSON Lines, Parquet, or CSV whose header has the column '%s' within the first"
                                + " %d lines; --id-column selects another name",
                        options.idColumn(), HEADER_SEARCH_LINES));
    }

    /** Tells a header from a row whose text has another separator around the word "id". */
    private static boolean fitsNextRecord(CsvRecord header, CsvTokenizer tokenizer) throws IOException {
        try {
            CsvRecord next = tokenizer.readRecord();
            return header.fields().size() > 1
                    && next != null
                    && next.fields().size() == header.fields().size();
        } catch (TrimfanException _) {
            return false;
        }
    }

    private boolean hasMostlyWords(int index) {
        List<String> fields = firstRecords.stream()
                .filter(record -> index < record.fields().size())
                .map(record -> record.fields().get(index))
                .filter(field -> !NullTexts.isNullNumber(field))
                .toList();
        long wordCount = fields.stream()
                .filter(field -> !isArray(field) && !ARRAY_CHARACTERS.matchesAllOf(field))
                .count();
        return wordCount > 0 && 2 * wordCount >= fields.size();
    }

    private static boolean isArray(String text) {
        return (text.startsWith("[") && text.endsWith("]")) || (text.startsWith("{") && text.endsWith("}"));
    }

    private Stream<String> selectNumericFields(CsvRecord record) {
        return IntStream.range(0, Math.min(slots.length, record.fields().size()))
                .filter(index ->
                        slots[index] != ColumnResolver.IGNORED && !stringColumns.get(index) && !textColumns.get(index))
                .mapToObj(record.fields()::get);
    }

    private List<CsvRecord> readRecords() {
        List<CsvRecord> records = new ArrayList<>();
        long length = 0;
        try {
            while (failure == null && (length < CHUNK_LENGTH || records.isEmpty())) {
                CsvRecord record = tokenizer.readRecord();
                if (record == null) {
                    break;
                }
                checkNoRowsEnclosed(record);
                if (!headerCheck.isRepeatedHeader(record)) {
                    records.add(record);
                }
                length += record.textLength() + record.fields().size();
            }
        } catch (IOException | TrimfanException e) {
            failure = e;
        }
        return records;
    }

    /** Refuses a record of several lines if two of them would be rows without quoting. */
    private void checkNoRowsEnclosed(CsvRecord record) {
        if (csvQuotes != CsvQuotes.UNKNOWN
                || record.fields().stream()
                        .noneMatch(field -> CsvTokenizer.LINE_BREAK.matchesAnyOf(field) && !isNumberArray(field))) {
            return;
        }
        int quotedIndex =
                Math.min(Iterables.indexOf(record.fields(), CsvTokenizer.LINE_BREAK::matchesAnyOf), names.size() - 1);
        long rowCount = String.join(String.valueOf(separator), record.fields())
                .lines()
                .map(Splitter.on(separator).trimResults()::splitToList)
                .map(fields -> removeSurplusFields(fields, quotedIndex))
                .filter(fields -> resemblesRow(fields, record.fields()))
                .count();
        if (rowCount > 1) {
            throw invalidArgument(
                    "the quotes on line %d are ambiguous, because they join %d lines that look like rows: pass"
                            + " --csv-quotes literal if quotes are text, or --csv-quotes standard if they enclose one field",
                    record.lineNumber(), rowCount);
        }
    }

    /** Aligns a line with the header, assuming that its surplus separators are text in the column {@code textIndex}. */
    private List<String> removeSurplusFields(List<String> fields, int textIndex) {
        List<String> aligned = new ArrayList<>(fields);
        if (fields.size() > names.size()) {
            aligned.subList(textIndex + 1, textIndex + 1 + fields.size() - names.size())
                    .clear();
        }
        return aligned;
    }

    /** Whether a line has an ID, and numbers in the features for which {@code recordFields} has them. */
    private boolean resemblesRow(List<String> fields, List<String> recordFields) {
        return fields.size() == names.size()
                && Longs.tryParse(fields.get(idIndex)) != null
                && IntStream.range(0, Math.min(fields.size(), recordFields.size()))
                        .filter(index -> slots[index] != ColumnResolver.IGNORED && !stringColumns.get(index))
                        .filter(index -> Doubles.tryParse(recordFields.get(index)) != null)
                        .mapToObj(fields::get)
                        .allMatch(field -> NullTexts.isNullNumber(field) || ARRAY_CHARACTERS.matchesAllOf(field));
    }

    private static boolean isNumberArray(String field) {
        return field.startsWith("[") && field.endsWith("]") && ARRAY_CHARACTERS.matchesAllOf(field);
    }

    @Override
    public @Nullable Chunk readChunk() throws IOException {
        List<CsvRecord> records = firstRecords.isEmpty() ? readRecords() : firstRecords;
        firstRecords = List.of();
        if (records.isEmpty() && failure != null) {
            Throwables.throwIfInstanceOf(failure, IOException.class);
            Throwables.throwIfUnchecked(failure);
        }
        return records.isEmpty() ? null : sink -> records.forEach(record -> decodeRecord(record, sink));
    }

    private void decodeRecord(CsvRecord record, RowSink sink) {
        if (record.error() != null) {
            sink.rejectRow(RowError.ofLine(file, record.lineNumber(), 0, record.error()));
            return;
        }
        List<String> fields = record.fields();
        int index = slots.length;
        try {
            checkFieldCount(fields);
            for (index = 0; index < slots.length; index++) {
                if (slots[index] != ColumnResolver.IGNORED) {
                    decodeField(fields.get(index), index, sink);
                }
            }
            sink.finishRow();
        } catch (TrimfanException e) {
            sink.rejectRow(
                    RowError.ofLine(file, record.lineNumber(), index < slots.length ? index + 1 : 0, e.getMessage()));
        }
    }

    // An empty surplus field is an error too: an unquoted separator may have moved a trailing null there.
    private void checkFieldCount(List<String> fields) {
        if (fields.size() != names.size()) {
            throw invalidArgument("the row has %d columns, and the header has %d", fields.size(), names.size());
        }
    }

    private void decodeField(String text, int index, RowSink sink) {
        if (stringColumns.get(index)) {
            String value = csvStrings.decodeField(text, separator, sink.isNullable(slots[index]), names.get(index));
            if (value == null) {
                sink.setNull(slots[index]);
            } else {
                sink.setString(slots[index], value);
            }
        } else if (NullTexts.CSV.contains(text)) {
            sink.setNull(slots[index]);
        } else if (textColumns.get(index)) {
            // The draft notes the numbers in a column of words, whichever decimal mark they have.
            sink.setText(slots[index], ARRAY_CHARACTERS.matchesAllOf(text) ? text.replace(',', '.') : text);
        } else if (isArray(text)) {
            // JSON writes [1, 2], NumPy [1 2] and PostgreSQL {1,2}.
            Splitter splitter = text.contains(",") ? COMMA_SPLITTER : WHITESPACE_SPLITTER;
            sink.setTexts(
                    slots[index],
                    splitter.splitToStream(text.substring(1, text.length() - 1))
                            .limit(Feature.MAX_LIST_LENGTH + 1L)
                            .toArray(String[]::new));
        } else {
            sink.setText(slots[index], decimalMark.normalizeNumber(text, names.get(index)));
        }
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
