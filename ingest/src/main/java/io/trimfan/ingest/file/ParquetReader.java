package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.ingest.file.ParquetChunk.ColumnValues;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A Parquet file. Top-level columns of numbers, and of lists of numbers, can be features. */
final class ParquetReader implements FeatureFileReader {
    private static final int BATCH_ROW_COUNT = 2048;

    /**
     * A column that is read.
     *
     * @param number its position among the file's top-level columns, from 1
     * @param leafIndex its index among the file's primitive columns
     */
    record Column(String name, int number, int leafIndex, int slot, ParquetType type) {}

    private final Path file;
    private final ParquetFileReader fileReader;
    private final List<Column> columns;
    private final ColumnProjection projection;
    private final ColumnReaders columnReaders;
    private final long totalRowCount;
    private long readRowCount;

    private ParquetReader(Path file, ParquetFileReader fileReader, ColumnResolver resolver) {
        this.file = file;
        this.fileReader = fileReader;
        totalRowCount = fileReader.getFileMetaData().numRows();
        columns = resolveColumns(fileReader.getFileSchema(), resolver);
        // A projection takes a dot for a path separator, so it cannot select such a column by name.
        projection = columns.stream().anyMatch(column -> column.name().contains("."))
                ? ColumnProjection.all()
                : ColumnProjection.columns(columns.stream().map(Column::name).toArray(String[]::new));
        columnReaders = fileReader
                .buildColumnReaders(projection)
                .batchSize(BATCH_ROW_COUNT)
                .build();
    }

    static ParquetReader open(Path file, ColumnResolver resolver) throws IOException {
        ParquetFileReader fileReader = ParquetFileReader.open(InputFile.of(file));
        try {
            return new ParquetReader(file, fileReader, resolver);
        } catch (RuntimeException e) {
            fileReader.close();
            throw e;
        }
    }

    private static List<Column> resolveColumns(FileSchema schema, ColumnResolver resolver) {
        List<SchemaNode> fields = schema.getRootNode().children();
        int[] slots =
                resolver.resolveHeader(fields.stream().map(SchemaNode::name).toList());
        List<Column> columns = new ArrayList<>();
        for (int index = 0; index < slots.length; index++) {
            if (slots[index] == ColumnResolver.IGNORED) {
                continue;
            }
            SchemaNode field = fields.get(index);
            SchemaNode element = field instanceof GroupNode group && group.isList() ? group.getListElement() : field;
            if (!(element instanceof PrimitiveNode leaf) || leaf.maxRepetitionLevel() > 1) {
                resolver.rejectColumnType(slots[index], "struct, map or nested list");
                continue;
            }
            ParquetType type = ParquetType.findType(schema.getColumn(leaf.columnIndex()));
            if (type != null) {
                columns.add(new Column(field.name(), index + 1, leaf.columnIndex(), slots[index], type));
            } else {
                resolver.rejectColumnType(
                        slots[index],
                        Objects.toString(leaf.logicalType(), leaf.type().name()));
            }
        }
        return columns;
    }

    @Override
    public @Nullable Chunk readChunk() {
        if (!columnReaders.nextBatch()) {
            if (readRowCount != totalRowCount) {
                throw invalidArgument("the data has %d rows, and the footer declares %d", readRowCount, totalRowCount);
            }
            return null;
        }
        ColumnValues[] values = new ColumnValues[columns.size()];
        for (int index = 0; index < values.length; index++) {
            Column column = columns.get(index);
            values[index] = new ColumnValues(
                    column, columnReaders.getColumnReader(projection.projectsAll() ? column.leafIndex() : index));
        }
        Chunk chunk = new ParquetChunk(file, readRowCount + 1, columnReaders.getRecordCount(), values);
        readRowCount += columnReaders.getRecordCount();
        return chunk;
    }

    @Override
    public double getProgress() {
        return totalRowCount == 0 ? 1 : (double) readRowCount / totalRowCount;
    }

    @Override
    public Map<Integer, ValueType> getDeclaredTypes() {
        Map<Integer, ValueType> typesBySlot = new HashMap<>();
        for (Column column : columns) {
            ValueType type = column.type().valueType();
            if (type != null) {
                typesBySlot.put(column.slot(), type);
            }
        }
        return typesBySlot;
    }

    @Override
    public void close() throws IOException {
        try (fileReader) {
            columnReaders.close();
        }
    }
}
