package io.trimfan.ingest.file;

import static io.trimfan.ingest.file.ColumnResolver.normalizeName;

import io.trimfan.core.feature.ValueType;
import io.trimfan.ingest.file.FeatureFileReader.Chunk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds the columns that a file's partition directories name. A value in the file itself takes precedence. */
final class PartitionColumns implements ColumnResolver {
    private record Column(int slot, PartitionValue value, boolean isString, CsvStrings strings) {}

    private final ColumnResolver resolver;
    private final CsvStrings strings;
    private final Map<String, PartitionValue> unresolvedValues = new LinkedHashMap<>();
    private final List<Column> columns = new ArrayList<>();

    PartitionColumns(Path file, ColumnResolver resolver, CsvStrings strings) throws IOException {
        this.resolver = resolver;
        this.strings = strings;
        // The working directory and the target of a link can be partitions too.
        if (!InputFile.isPipe(file)) {
            collectValues(file.toRealPath());
        }
        collectValues(file.normalize());
    }

    private void collectValues(Path path) {
        for (int index = 0; index < path.getNameCount() - 1; index++) {
            PartitionValue value = PartitionValue.parse(path.getName(index).toString());
            if (value != null) {
                unresolvedValues.put(normalizeName(value.column()), value);
            }
        }
    }

    @Override
    public int[] resolveHeader(List<String> names) {
        names.forEach(name -> unresolvedValues.remove(normalizeName(name)));
        List<String> allNames = new ArrayList<>(names);
        unresolvedValues.values().forEach(value -> allNames.add(value.column()));
        int[] slots = resolver.resolveHeader(allNames);
        int index = names.size();
        for (PartitionValue value : unresolvedValues.values()) {
            addColumn(slots[index++], value);
        }
        unresolvedValues.clear();
        return Arrays.copyOf(slots, names.size());
    }

    @Override
    public int resolveKey(String name) {
        return resolver.resolveKey(name);
    }

    @Override
    public int resolveOptionalColumn(String name) {
        return resolver.resolveOptionalColumn(name);
    }

    @Override
    public boolean isString(int slot) {
        return resolver.isString(slot);
    }

    @Override
    public boolean infersTypes() {
        return resolver.infersTypes();
    }

    @Override
    public boolean isEventTime(int slot) {
        return resolver.isEventTime(slot);
    }

    @Override
    public void rejectColumnType(int slot, String typeName) {
        resolver.rejectColumnType(slot, typeName);
    }

    private void addColumn(int slot, PartitionValue value) {
        if (slot != IGNORED) {
            columns.add(new Column(slot, value, isString(slot), strings));
        }
    }

    /** Returns the rows of {@code reader}, which was opened with this resolver, with the partition values added. */
    FeatureFileReader addValues(FeatureFileReader reader) {
        // These remain if the format has no header.
        unresolvedValues.values().forEach(value -> addColumn(resolveOptionalColumn(value.column()), value));
        return columns.isEmpty() ? reader : new PartitionReader(reader, columns);
    }

    private record PartitionReader(FeatureFileReader reader, List<Column> columns) implements FeatureFileReader {
        @Override
        public @Nullable Chunk readChunk() throws IOException {
            Chunk chunk = reader.readChunk();
            return chunk == null ? null : sink -> chunk.decodeRows(new PartitionSink(sink, columns, new BitSet()));
        }

        @Override
        public double getProgress() {
            return reader.getProgress();
        }

        @Override
        public Map<Integer, ValueType> getDeclaredTypes() {
            return reader.getDeclaredTypes();
        }

        @Override
        public void close() throws IOException {
            reader.close();
        }
    }

    private record PartitionSink(RowSink sink, List<Column> columns, BitSet assignedSlots) implements RowSink {
        @Override
        public boolean isNullable(int slot) {
            return sink.isNullable(slot);
        }

        @Override
        public boolean isNullByDefault(int slot) {
            return sink.isNullByDefault(slot);
        }

        @Override
        public void setNull(int slot) {
            sink.setNull(markAssigned(slot));
        }

        @Override
        public void setLong(int slot, long value) {
            sink.setLong(markAssigned(slot), value);
        }

        @Override
        public void setDouble(int slot, double value) {
            sink.setDouble(markAssigned(slot), value);
        }

        @Override
        public void checkPrecision(int slot, double value, ValueType sourceType) {
            sink.checkPrecision(slot, value, sourceType);
        }

        @Override
        public void setText(int slot, String text) {
            sink.setText(markAssigned(slot), text);
        }

        @Override
        public void setString(int slot, String text) {
            sink.setString(markAssigned(slot), text);
        }

        @Override
        public void setLongs(int slot, long[] values) {
            sink.setLongs(markAssigned(slot), values);
        }

        @Override
        public void setDoubles(int slot, double[] values) {
            sink.setDoubles(markAssigned(slot), values);
        }

        @Override
        public void setTexts(int slot, String[] texts) {
            sink.setTexts(markAssigned(slot), texts);
        }

        @Override
        public void rejectNullElement(int slot, String name) {
            sink.rejectNullElement(markAssigned(slot), name);
        }

        @Override
        public void skipKey(String name) {
            sink.skipKey(name);
        }

        private int markAssigned(int slot) {
            assignedSlots.set(slot);
            return slot;
        }

        @Override
        public void finishRow() {
            for (Column column : columns) {
                if (assignedSlots.get(column.slot())) {
                    continue;
                }
                String text =
                        column.value().decodeValue(column.isString(), isNullable(column.slot()), column.strings());
                if (text == null) {
                    sink.setNull(column.slot());
                } else if (column.isString()) {
                    sink.setString(column.slot(), text);
                } else {
                    sink.setText(column.slot(), text);
                }
            }
            assignedSlots.clear();
            sink.finishRow();
        }

        @Override
        public void rejectRow(RowError error) {
            assignedSlots.clear();
            sink.rejectRow(error);
        }
    }
}
