package io.trimfan.core.column;

/** Consecutive columns of a payload that come from one source. */
@SuppressWarnings("ArrayRecordComponent") // The indexes are shared with a cached plan, and never compared.
public record ColumnRun(ColumnSource source, int[] columns) {
    public long getValueSize() {
        return source.getValueSize(columns);
    }

    public void writeColumns(PayloadWriter writer) {
        source.writeColumns(columns, writer);
    }
}
