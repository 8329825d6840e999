package io.trimfan.ingest.file;

/**
 * How to interpret a feature file.
 *
 * @param idColumn the name of the column that holds entity IDs
 * @param decimalComma whether a CSV value such as {@code 1,234} has a decimal comma, even if no other value shows it
 */
public record ReadOptions(String idColumn, boolean decimalComma) {
    public static final ReadOptions DEFAULT = new ReadOptions("id", false);

    public boolean isIdColumn(String name) {
        return ColumnResolver.normalizeName(name).equals(ColumnResolver.normalizeName(idColumn));
    }
}
