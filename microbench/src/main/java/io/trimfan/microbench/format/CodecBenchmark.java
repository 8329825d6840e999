package io.trimfan.microbench.format;

import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.RowPacker;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.openjdk.jmh.annotations.Benchmark;

/** Packing and validating one candidate row of the main benchmark, and validating its largest payload. */
public class CodecBenchmark extends FormatBenchmark {
    private final Dataset dataset = DataShape.MAIN.createDataset();
    private final RowPacker packer = new RowPacker(dataset.getFeatures(Scope.CANDIDATE));
    private final Row row = Row.of(1, List.of(packer.packRow(0)));
    private final Signature signature = RequestPool.createSignatures(dataset).get(1);
    private final ColumnBatch batch =
            PayloadBuilder.buildBatch(signature, new RandomValues(1, 0.95).generateRows(signature, 900));
    private final GroupWriter writer = new GroupWriter(row.getLayout(0));
    private final List<List<Cell>> rows =
            LongStream.range(0, 8).mapToObj(this::createCells).toList();
    private int rowIndex;

    /** One value as a file reader holds it. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Cell(Feature feature, boolean isNull, double scalar, long[] elements) {}

    @Benchmark
    public PackedGroup packRow() {
        rowIndex = (rowIndex + 1) % rows.size();
        int index = 0;
        for (Cell cell : rows.get(rowIndex)) {
            if (cell.isNull()) {
                writer.setNull(index++);
            } else if (cell.feature().isScalar()) {
                writer.setDouble(index++, cell.scalar());
            } else {
                writer.setLongs(index++, cell.elements(), 0, cell.elements().length);
            }
        }
        return writer.finish();
    }

    @Benchmark
    public Row decodeRow() {
        return RowFormat.decode(row.getBytes(), _ -> row.getLayout(0));
    }

    @Benchmark
    public int wrapPayload() {
        batch.wrap(batch.getSegment(), batch.getRowCount());
        return batch.getRequiredBytes();
    }

    private List<Cell> createCells(long entityId) {
        long seed = dataset.getRowSeed(Scope.CANDIDATE, entityId, 0);
        return dataset.getFeatures(Scope.CANDIDATE).stream()
                .map(feature -> new Cell(
                        feature.getDefinition(),
                        feature.isNull(seed),
                        feature.getFloat(seed, 0),
                        IntStream.range(0, feature.getLength(seed))
                                .mapToLong(index -> feature.getLong(seed, index))
                                .toArray()))
                .toList();
    }
}
