package io.trimfan.ingest.file;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An invalid row. Numbers start at 1, and are 0 where they do not apply.
 *
 * @param line the line on which the row starts in a text file
 * @param row the row number in a Parquet file
 * @param column the column number in a table, or the character position in a JSON line
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record RowError(String file, long line, long row, int column, String message) {
    static RowError ofLine(Path file, long line, int column, @Nullable String message) {
        return new RowError(file.toString(), line, 0, column, String.valueOf(message));
    }

    static RowError ofRow(Path file, long row, int column, @Nullable String message) {
        return new RowError(file.toString(), 0, row, column, String.valueOf(message));
    }

    @Override
    public String toString() {
        return "%s, %s%s: %s"
                .formatted(
                        file,
                        line > 0 ? "line " + line : "row " + row,
                        column > 0 ? ", column " + column : "",
                        message);
    }
}
