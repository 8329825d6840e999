package io.trimfan.ingest.file;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;

/** Maps the column names of a file to the slots of a {@link RowSink}. */
public interface ColumnResolver {
    /** The slot of a column that is not read. */
    int IGNORED = -1;

    /** Returns the slot of each column of a CSV or Parquet file. */
    int[] resolveHeader(List<String> names);

    /** Returns the slot of a key of a JSON object. Runs on the thread that decodes the chunk. */
    int resolveKey(String name);

    /** Returns the slot of a column that is ignored unless it is a feature, such as a partition of JSON Lines files. */
    int resolveOptionalColumn(String name);

    /** Whether the slot is known to be a string feature, which a format without types cannot show. */
    boolean isString(int slot);

    /** Whether the types of the slots are yet to be inferred from the values. */
    default boolean infersTypes() {
        return false;
    }

    /** Whether the slot takes an event time, for which a timestamp is converted to milliseconds. */
    default boolean isEventTime(int slot) {
        return false;
    }

    /** Reports a column whose type no feature can have. If this returns, the reader skips the column's values. */
    void rejectColumnType(int slot, String typeName);

    /** Returns {@code name} in lower case, with underscores in place of spaces and hyphens. */
    static String normalizeName(String name) {
        String composed = Normalizer.normalize(name.strip(), Normalizer.Form.NFC);
        return CharMatcher.whitespace()
                .or(CharMatcher.anyOf("-_"))
                .collapseFrom(composed, '_')
                .toLowerCase(Locale.ROOT);
    }
}
