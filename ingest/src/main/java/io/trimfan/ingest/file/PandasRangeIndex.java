package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.jspecify.annotations.Nullable;

/** A pandas index of evenly spaced integers, which a Parquet file holds in its metadata instead of in a column. */
record PandasRangeIndex(String name, long start, long stop, long step) {
    /** The column name that pandas gives to any other unnamed index. */
    private static final String UNNAMED = "__index_level_0__";

    // Python writes a bare NaN if a frame's attributes hold one.
    private static final ObjectReader METADATA_READER =
            new JsonMapper().reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

    /** Returns null if there is none. An unnamed index usually numbers the rows, so it counts only as the ID column. */
    static @Nullable PandasRangeIndex findIndex(FileMetaData footer, ReadOptions options) throws IOException {
        for (JsonNode index : readMetadata(footer).path("index_columns")) {
            String name = index.path("name").asText(UNNAMED);
            if (index.path("kind").asText().equals("range") && (!name.equals(UNNAMED) || options.isIdColumn(name))) {
                return new PandasRangeIndex(
                        name,
                        index.path("start").asLong(),
                        index.path("stop").asLong(),
                        index.path("step").asLong());
            }
        }
        return null;
    }

    private static JsonNode readMetadata(FileMetaData footer) throws IOException {
        List<KeyValue> entries = footer.getKey_value_metadata();
        for (KeyValue entry : entries == null ? List.<KeyValue>of() : entries) {
            if ("pandas".equals(entry.getKey()) && entry.getValue() != null) {
                return METADATA_READER.readTree(entry.getValue());
            }
        }
        return METADATA_READER.missingNode();
    }

    /** PyArrow keeps the metadata when it filters, splits or concatenates a table, which makes the range wrong. */
    void checkRowCount(long rowCount) {
        if (step == 0 || Math.max(0, Math.ceilDiv(stop - start, step)) != rowCount) {
            throw invalidArgument(
                    "the pandas index '%.300s' is range(%d, %d, %d), which does not match the file's %d rows; write"
                            + " the file with index=True",
                    name, start, stop, step, rowCount);
        }
    }

    long getValue(long rowIndex) {
        return start + rowIndex * step;
    }
}
