package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.feature.ValueType;

/**
 * Receives values in the form in which a file holds them. A <em>slot</em> is the number that the {@link
 * ColumnResolver} gave the value's column. A method refuses the current row by throwing {@code TrimfanException}.
 */
public interface RowSink {
    boolean isNullable(int slot);

    /** Whether omitting a value is the same as {@link #setNull}. */
    default boolean isNullByDefault(int slot) {
        return isNullable(slot);
    }

    void setNull(int slot);

    void setLong(int slot, long value);

    void setDouble(int slot, double value);

    /** Precedes a {@code value} that its floating-point type in the file, {@code sourceType}, may have rounded from an integer. */
    void checkPrecision(int slot, double value, ValueType sourceType);

    /** Receives a number or boolean in text form, or a field of a format without types. */
    void setText(int slot, String text);

    /** Receives a value that the file or the catalog declares a string. A numeric feature parses it. */
    void setString(int slot, String text);

    void setLongs(int slot, long[] values);

    void setDoubles(int slot, double[] values);

    void setTexts(int slot, String[] texts);

    /** Reports an array with a null element in the column {@code name}. If this returns, the value is skipped. */
    default void rejectNullElement(int slot, String name) {
        throw invalidArgument("'%s' has a null element; only a whole value may be null", name);
    }

    /** Reports a key of a JSON line whose value is not read. */
    default void skipKey(String name) {}

    void finishRow();

    /** Discards the values of the current row. */
    void rejectRow(RowError error);
}
