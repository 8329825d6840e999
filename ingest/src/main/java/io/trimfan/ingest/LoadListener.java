package io.trimfan.ingest;

import io.trimfan.ingest.file.RowError;

/** Observes a load, on the thread that runs it. */
public interface LoadListener {
    LoadListener NONE = new LoadListener() {
        @Override
        public void reportSkippedRow(RowError error) {}

        @Override
        public void reportProgress(double fraction, long validRowCount) {}
    };

    /** Reports an invalid row after which the load continues. */
    void reportSkippedRow(RowError error);

    /** Reports the fraction of all input that has been read. */
    void reportProgress(double fraction, long validRowCount);
}
