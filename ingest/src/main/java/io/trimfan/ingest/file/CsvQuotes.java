package io.trimfan.ingest.file;

/**
 * What a double quote in a CSV file means. Programs that join fields with tabs write quotes as text, and two stray ones
 * then look like a field that encloses the rows between them.
 */
public enum CsvQuotes {
    /** Quotes enclose a field, as in RFC 4180. */
    STANDARD,
    /** Quotes are text. */
    LITERAL,
    /** Like {@link #STANDARD}, but a field that encloses lines which look like rows is refused. */
    UNKNOWN
}
