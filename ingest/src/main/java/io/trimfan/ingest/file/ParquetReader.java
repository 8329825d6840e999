package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import io.trimfan.core.Bytes;
import io.trimfan.core.feature.ValueType;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.IntStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file. Top-level columns of numbers, and of lists of numbers, can be features. It holds one encoded page
 * and one dictionary per column, whatever the size of a row group, and decodes the columns in parallel.
 */
@SuppressWarnings("NullAway") // Thrift marks even required fields nullable. A file that lacks one is reported corrupt.
final class ParquetReader implements FeatureFileReader {
    static final String MAGIC = "PAR1";
    private static final int TRAILER_SIZE = 8;
    private static final int VALUES_PER_CHUNK = 1 << 22;
    private static final int MAX_ROWS_PER_CHUNK = 8192;

    record Column(ParquetField field, ParquetType type, int slot) {}

    record IndexColumn(PandasRangeIndex index, int slot) {}

    private final Path file;
    private final FileChannel channel;
    private final List<Column> columns;
    private final @Nullable IndexColumn indexColumn;
    private final Iterator<RowGroup> rowGroups;
    private final long totalRowCount;
    private List<ColumnReader> columnReaders = List.of();
    /** By column, for the current row group. */
    private long[] unreadEntryCounts = {};

    private int rowsPerChunk;
    private long rowGroupEnd;
    private long readRowCount;

    private ParquetReader(Path file, FileChannel channel, ReadOptions options, ColumnResolver resolver)
            throws IOException {
        this.file = file;
        this.channel = channel;
        FileMetaData footer = readFooter(channel);
        totalRowCount = footer.getNum_rows();
        rowGroups = footer.getRow_groups().iterator();
        List<ParquetField> fields = ParquetField.listFields(footer.getSchema());
        List<String> names = new ArrayList<>(Lists.transform(fields, ParquetField::getName));
        PandasRangeIndex index = PandasRangeIndex.findIndex(footer, options);
        if (index != null && !names.contains(index.name())) {
            names.add(index.name());
        }
        int[] slots = resolver.resolveHeader(names);
        columns = createColumns(fields, slots, resolver);
        boolean readsIndex = slots.length > fields.size() && slots[fields.size()] != ColumnResolver.IGNORED;
        indexColumn = readsIndex ? new IndexColumn(index, slots[fields.size()]) : null;
        if (readsIndex) {
            index.checkRowCount(totalRowCount);
        }
    }

    static ParquetReader open(Path file, ReadOptions options, ColumnResolver resolver) throws IOException {
        FileChannel channel = FileChannel.open(file);
        try {
            return new ParquetReader(file, channel, options, resolver);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    private static FileMetaData readFooter(FileChannel channel) throws IOException {
        long trailerOffset = Math.max(0, channel.size() - TRAILER_SIZE);
        byte[] trailer = ParquetPageReader.openStream(channel, trailerOffset).readNBytes(TRAILER_SIZE);
        if (trailerOffset == 0 || !new String(trailer, ISO_8859_1).endsWith(MAGIC)) {
            throw invalidArgument(
                    "the Parquet footer is missing, so the file is truncated, still being written, or compressed as a whole");
        }
        return Util.readFileMetaData(ParquetPageReader.openStream(channel, trailerOffset - Bytes.getInt(trailer, 0)));
    }

    private static List<Column> createColumns(List<ParquetField> fields, int[] slots, ColumnResolver resolver) {
        List<Column> columns = new ArrayList<>();
        for (int index = 0; index < fields.size(); index++) {
            if (slots[index] == ColumnResolver.IGNORED) {
                continue;
            }
            ParquetField field = fields.get(index);
            ParquetType type = field.isScalarOrList() ? ParquetType.findType(field.getLeaf()) : null;
            if (type == null && field.isScalarOrList() && resolver.isEventTime(slots[index])) {
                type = ParquetType.findInstantType(field.getLeaf());
            }
            if (type == null) {
                resolver.rejectColumnType(slots[index], field.describeType());
            } else {
                columns.add(new Column(field, type, slots[index]));
            }
        }
        return columns;
    }

    @Override
    public @Nullable Chunk readChunk() {
        while (readRowCount == rowGroupEnd) {
            if (!rowGroups.hasNext()) {
                if (readRowCount != totalRowCount) {
                    throw invalidArgument("the row groups have %d rows, expected %d", readRowCount, totalRowCount);
                }
                return null;
            }
            openRowGroup(rowGroups.next());
        }
        int rowCount = (int) Math.min(rowsPerChunk, rowGroupEnd - readRowCount);
        // One task per column: a parallel stream would give adjacent vector columns, the most expensive, to one thread.
        List<ForkJoinTask<ParquetValues>> tasks = IntStream.range(0, columns.size())
                .mapToObj(index -> ForkJoinTask.adapt(
                        () -> new ParquetValues(columns.get(index), columnReaders.get(index), rowCount)))
                .toList();
        // The readers of adjacent columns share cache lines, and write to them for every value.
        List<ForkJoinTask<?>> schedule = new ArrayList<>(tasks);
        Collections.shuffle(schedule);
        ForkJoinTask.invokeAll(schedule);
        ParquetValues[] values = tasks.stream().map(ForkJoinTask::join).toArray(ParquetValues[]::new);
        Chunk chunk = new ParquetChunk(file, readRowCount + 1, rowCount, values, indexColumn);
        readRowCount += rowCount;
        checkEntryCounts(values);
        return chunk;
    }

    /** A reader that disagrees with the writer on where rows end would give values to other entities. */
    private void checkEntryCounts(ParquetValues[] values) {
        for (int index = 0; index < values.length; index++) {
            unreadEntryCounts[index] -= values[index].getEntryCount();
            if (readRowCount == rowGroupEnd && unreadEntryCounts[index] != 0) {
                throw invalidArgument(
                        "column '%s' has %d %s values than the rows of its row group",
                        columns.get(index).field().getName(),
                        Math.abs(unreadEntryCounts[index]),
                        unreadEntryCounts[index] > 0 ? "more" : "fewer");
            }
        }
    }

    private void openRowGroup(RowGroup rowGroup) {
        long rowCount = rowGroup.getNum_rows();
        if (rowCount <= 0) {
            return;
        }
        columnReaders = List.of(); // Frees the previous row group's pages before the next are allocated.
        columnReaders = columns.parallelStream()
                .map(column -> openColumn(rowGroup, column.field()))
                .toList();
        unreadEntryCounts = columns.stream()
                .mapToLong(column -> getMetadata(rowGroup, column.field()).getNum_values())
                .toArray();
        long valueCount = rowGroup.getColumns().stream()
                .mapToLong(chunk -> chunk.getMeta_data().getNum_values())
                .sum();
        rowsPerChunk = Math.clamp(VALUES_PER_CHUNK * rowCount / Math.max(1, valueCount), 1, MAX_ROWS_PER_CHUNK);
        rowGroupEnd += rowCount;
    }

    private static ColumnMetaData getMetadata(RowGroup rowGroup, ParquetField field) {
        return rowGroup.getColumns().get(field.leafIndex()).getMeta_data();
    }

    private ColumnReader openColumn(RowGroup rowGroup, ParquetField field) {
        ColumnMetaData chunk = getMetadata(rowGroup, field);
        // Past a final null, a ColumnReader returns further nulls instead of failing.
        if (chunk.getNum_values() < rowGroup.getNum_rows()) {
            throw invalidArgument(
                    "column '%s' has %d values for %d rows",
                    field.getName(), chunk.getNum_values(), rowGroup.getNum_rows());
        }
        ColumnDescriptor descriptor = field.toDescriptor();
        return new ColumnReaderImpl(
                descriptor, new ParquetPageReader(channel, chunk, descriptor), new PrimitiveConverter() {}, null);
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
        channel.close();
    }
}
