package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.trimfan.core.value.NullTexts;
import io.trimfan.ingest.file.CsvTokenizer.CsvRecord;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells the later headers of concatenated exports from invalid rows. */
final class CsvHeaderCheck {
    private final List<String> names;
    private final List<String> normalizedNames;
    private final Set<String> distinctNames;
    private final int idIndex;

    /** The loaded columns, with that of the ID, in which no valid row has a name. */
    private final BitSet numericColumns;

    CsvHeaderCheck(List<String> names, int idIndex, BitSet numericColumns) {
        this.names = names;
        this.idIndex = idIndex;
        this.numericColumns = numericColumns;
        normalizedNames = normalizeNames(names);
        distinctNames = Set.copyOf(normalizedNames);
    }

    /** Whether {@code record} only repeats the header. Throws if it is or ends with a header that has other columns. */
    boolean isRepeatedHeader(CsvRecord record) {
        boolean isMalformed = record.error() != null;
        List<String> fields = isMalformed ? record.fieldsAfterError() : record.fields();
        boolean isJoined = isMalformed || fields.size() > names.size();
        if (fields.isEmpty() || (!isJoined && idIndex < fields.size() && Longs.tryParse(fields.get(idIndex)) != null)) {
            return false;
        }
        // After an export without a final line break, the first name continues the last value of a row.
        List<String> lastFields = fields.subList(Math.max(0, fields.size() - names.size()), fields.size());
        List<String> lastNames = normalizeNames(lastFields);
        if (lastNames.size() == names.size()
                && (isJoined
                        ? endsWithName(lastNames.getFirst(), normalizedNames.getFirst())
                        : lastNames.getFirst().equals(normalizedNames.getFirst()))
                && lastNames.subList(1, names.size()).equals(normalizedNames.subList(1, names.size()))) {
            return !isJoined;
        }
        if (resemblesHeader(lastFields, isJoined) || (!isMalformed && resemblesHeader(fields, false))) {
            throw invalidArgument(
                    "line %d %s another header, with the columns %.300s instead of %.300s; load the parts as separate files",
                    record.lineNumber(), isJoined ? "has" : "is", fields, names);
        }
        return false;
    }

    // One name can be a value, such as the country ID, so it counts only where a row has a number.
    private boolean resemblesHeader(List<String> fields, boolean isJoined) {
        List<String> fieldNames = normalizeNames(fields);
        Set<String> foundNames = new HashSet<>();
        boolean hasNameInNumericColumn = false;
        int valueCount = 0;
        for (int index = 0; index < fields.size(); index++) {
            String name = fieldNames.get(index);
            String text = fields.get(index);
            if (NullTexts.isNullNumber(text) || Doubles.tryParse(text) != null) {
                valueCount += distinctNames.contains(name) ? 0 : 1;
            } else if (distinctNames.contains(name)) {
                foundNames.add(name);
                hasNameInNumericColumn |= numericColumns.get(index);
            } else if (isJoined && index == 0) {
                normalizedNames.stream()
                        .filter(candidate -> !candidate.isEmpty() && endsWithName(name, candidate))
                        .findFirst()
                        .ifPresent(foundNames::add);
            }
        }
        return foundNames.size() > valueCount
                && (foundNames.size() > 1 || (hasNameInNumericColumn && fields.size() == names.size()));
    }

    // The tokenizer consumes the character that follows a closing quote.
    private static boolean endsWithName(String text, String name) {
        return text.endsWith(name) || text.equals(name.substring(1));
    }

    // The byte order mark of a later export precedes its first name, and the quote around it.
    private static List<String> normalizeNames(List<String> names) {
        return names.stream()
                .map(CharMatcher.anyOf("\uFEFF\"")::trimFrom)
                .map(ColumnResolver::normalizeName)
                .toList();
    }
}
