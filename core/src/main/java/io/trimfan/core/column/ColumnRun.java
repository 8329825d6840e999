package io.trimfan.core.column;

/** A view of consecutive columns of a payload. */
public interface ColumnRun {
    /** Returns a view of the given columns of {@code source}, which follows later changes of their content. */
    static ColumnRun of(ColumnSource source, int[] columns) {
        return new ColumnRun() {
            @Override
            public long getValueSize() {
                return source.getValueSize(columns);
            }

            @Override
            public void writeColumns(PayloadWriter writer) {
                source.writeColumns(columns, writer);
            }
        };
    }

    /** Returns the total size of the values, without presence bits. */
    long getValueSize();

    void writeColumns(PayloadWriter writer);
}
