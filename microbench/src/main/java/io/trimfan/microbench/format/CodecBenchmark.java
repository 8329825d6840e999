package io.trimfan.microbench.format;

import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.RowPacker;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;

/** Packing and validating one main-job candidate row, and validating the main job's largest payload. */
public class CodecBenchmark extends FormatBenchmark {
    private final Dataset dataset = DataShape.MAIN.createDataset();
    private final RowPacker packer = new RowPacker(dataset.getFeatures(Scope.CANDIDATE));
    private final Row row = Row.of(1, List.of(packer.packRow(0)));
    private final Signature signature = RequestPool.createSignatures(dataset).get(1);
    private final ColumnBatch batch =
            PayloadBuilder.buildBatch(signature, new RandomValues(1, 0.95).generateRows(signature, 900));
    private long entityId;

    /** Includes generating the values. */
    @Benchmark
    public PackedGroup packRow() {
        return packer.packRow(dataset.getRowSeed(Scope.CANDIDATE, entityId++, 0));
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
}
