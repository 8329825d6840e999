package io.trimfan.ingest.file;

import io.trimfan.core.feature.ValueType;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits a file into chunks of bounded size. One thread reads them; any thread may decode them. */
public interface FeatureFileReader extends Closeable {
    /** Consecutive rows of a file. */
    interface Chunk {
        /** Passes each row's values to {@code sink}, and then either finishes or rejects the row. */
        void decodeRows(RowSink sink);
    }

    /** Returns the next chunk, or null at the end of the file. */
    @Nullable
    Chunk readChunk() throws IOException;

    /** Returns the fraction of the file that has been read. */
    double getProgress();

    /** Returns the element types that the file declares, by slot. */
    default Map<Integer, ValueType> getDeclaredTypes() {
        return Map.of();
    }
}
