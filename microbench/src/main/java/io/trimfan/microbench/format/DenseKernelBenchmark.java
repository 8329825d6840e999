package io.trimfan.microbench.format;

import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupTransposer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** Compares kernels on 900 rows of 320 bytes of non-nullable elements, which are in the CPU cache. */
@SuppressWarnings("NullAway.Init") // JMH initializes the fields.
public class DenseKernelBenchmark extends FormatBenchmark {
    private static final int ROW_SIZE = 320;

    @Param({"PRODUCTION", "WORD_MATRIX", "ROW_BY_ROW", "BLOCKED", "SCALAR_SWAR", "VECTOR_GATHER"})
    public String kernel;

    @Param({"INT8", "FLOAT16", "FLOAT32"})
    public ValueType type;

    private Runnable transposition;

    @Setup
    public void createKernel() {
        int width = type.getByteWidth();
        KernelInput input = KernelInput.of(type, ROW_SIZE / width, 0, 1);
        if (kernel.equals("PRODUCTION")) {
            GroupTransposer transposer = GroupTransposer.of(input.rows().layout());
            transposition = () -> transposer.transposeRows(input.rows());
            return;
        }
        if (kernel.equals("WORD_MATRIX")) {
            WordMatrix matrix = new WordMatrix(width * Byte.SIZE, ROW_SIZE / width);
            transposition = () -> matrix.transposeRows(input.rows());
            transposition.run();
            input.checkColumns(matrix.getBytes(), matrix.getColumnStride());
            return;
        }
        DenseKernel rejected = DenseKernel.valueOf(kernel);
        int stride = ((KernelInput.ROW_COUNT * width / 64 + 2) | 1) * 64; // An odd number of cache lines.
        byte[] output = new byte[ROW_SIZE / width * stride];
        transposition = () -> rejected.transposeRows(input.rows(), width, ROW_SIZE / width, output, stride);
        transposition.run();
        input.checkColumns(output, stride);
    }

    @Benchmark
    public void transposeRows() {
        transposition.run();
    }
}
