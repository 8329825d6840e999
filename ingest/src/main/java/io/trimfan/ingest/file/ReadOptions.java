package io.trimfan.ingest.file;

/**
 * How to interpret a feature file.
 *
 * @param idColumn the name of the column that holds entity IDs
 * @param decimalMark the decimal mark of CSV files; if it is unknown, each file's first rows may show it
 */
public record ReadOptions(String idColumn, DecimalMark decimalMark, CsvStrings csvStrings, CsvQuotes csvQuotes) {
    public static final ReadOptions DEFAULT = new ReadOptions("id", DecimalMark.UNKNOWN);

    public ReadOptions(String idColumn, DecimalMark decimalMark) {
        this(idColumn, decimalMark, CsvStrings.UNKNOWN, CsvQuotes.UNKNOWN);
    }

    public boolean isIdColumn(String name) {
        return ColumnResolver.normalizeName(name).equals(ColumnResolver.normalizeName(idColumn));
    }
}
