package io.trimfan.microbench.format;

import static com.google.common.base.Preconditions.checkState;
import static io.trimfan.microbench.format.KernelInput.ROW_COUNT;

import io.trimfan.core.Bytes;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupTransposer;
import io.trimfan.core.row.PackedRows;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/**
 * Compares row layouts and kernels on 900 rows of 1,000 nullable float32 features. The rejected kernels make one pass,
 * into columns that each have room for every row. Inputs rotate, so that the branch predictor cannot learn them.
 */
@SuppressWarnings("NullAway.Init") // JMH initializes the fields.
public class SparseKernelBenchmark extends ColdCacheBenchmark {
    private static final int INPUT_COUNT = 8;
    private static final int COLUMN_COUNT = 1_000;
    private static final int BITMAP_SIZE = COLUMN_COUNT / Byte.SIZE;
    private static final int PAIR_SIZE = Short.BYTES + Float.BYTES;
    private static final int STRIDE = ROW_COUNT * Float.BYTES;
    private static final int WORD_COUNT = Math.ceilDiv(ROW_COUNT, Long.SIZE);

    @Param({"0.95", "0.1"})
    public double nullFraction;

    private final byte[] values = new byte[COLUMN_COUNT * STRIDE];
    private final long[] presence = new long[WORD_COUNT * COLUMN_COUNT];
    private final int[] cursors = new int[COLUMN_COUNT];
    private List<KernelInput> inputs;
    private List<byte[][]> indexListInputs;
    private GroupTransposer transposer;
    private int inputIndex;

    @Setup
    public void createInputs() {
        inputs = IntStream.range(0, INPUT_COUNT)
                .mapToObj(seed -> KernelInput.of(ValueType.FLOAT32, COLUMN_COUNT, nullFraction, seed))
                .toList();
        indexListInputs =
                inputs.stream().map(input -> toIndexLists(input.rows())).toList();
        transposer = GroupTransposer.of(inputs.getFirst().rows().layout());
        scatterBitmapRows();
        checkColumns();
        scatterIndexListRows();
        checkColumns();
    }

    /** The production kernel. */
    @Benchmark
    public void gatherBitmapRows() {
        transposer.transposeRows(inputs.get(advanceInput()).rows());
    }

    /** The production row layout, with a loop over the set bits of each word. */
    @Benchmark
    public void scatterBitmapRows() {
        PackedRows rows = inputs.get(advanceInput()).rows();
        resetColumns();
        for (int row = 0; row < ROW_COUNT; row++) {
            byte[] bytes = rows.arrays()[row];
            int offset = rows.offsets()[row] + BITMAP_SIZE;
            for (int first = 0; first < COLUMN_COUNT; first += Long.SIZE) {
                long bits = Bytes.getBits(bytes, rows.offsets()[row] + first / Byte.SIZE, COLUMN_COUNT - first);
                for (; bits != 0; bits &= bits - 1, offset += Float.BYTES) {
                    appendValue(row, first + Long.numberOfTrailingZeros(bits), Bytes.getInt(bytes, offset));
                }
            }
        }
    }

    /** Another row layout: a uint16 feature index before each non-null value, and no presence bits. */
    @Benchmark
    public void scatterIndexListRows() {
        byte[][] rows = indexListInputs.get(advanceInput());
        resetColumns();
        for (int row = 0; row < ROW_COUNT; row++) {
            byte[] bytes = rows[row];
            for (int offset = 0; offset < bytes.length; offset += PAIR_SIZE) {
                appendValue(row, Bytes.getShort(bytes, offset), Bytes.getInt(bytes, offset + Short.BYTES));
            }
        }
    }

    private int advanceInput() {
        inputIndex = (inputIndex + 1) % INPUT_COUNT;
        return inputIndex;
    }

    private void resetColumns() {
        Arrays.fill(presence, 0);
        Arrays.setAll(cursors, column -> column * STRIDE);
    }

    private void appendValue(int row, int column, int value) {
        presence[(row >>> 6) * COLUMN_COUNT + column] |= 1L << row;
        Bytes.setInt(values, cursors[column], value);
        cursors[column] += Float.BYTES;
    }

    private void checkColumns() {
        KernelInput input = inputs.get(inputIndex);
        input.checkColumns(values, STRIDE);
        for (int index = 0; index < presence.length; index++) {
            long expected = input.expected().getPresenceWord(index % COLUMN_COUNT, index / COLUMN_COUNT);
            checkState(presence[index] == expected, "kernel wrote a wrong presence word at index %s", index);
        }
    }

    private static byte[][] toIndexLists(PackedRows rows) {
        byte[][] lists = new byte[ROW_COUNT][];
        for (int row = 0; row < ROW_COUNT; row++) {
            byte[] bytes = rows.arrays()[row];
            int offset = rows.offsets()[row];
            int[] columns = IntStream.range(0, COLUMN_COUNT)
                    .filter(bit -> Bytes.isBitSet(bytes, offset, bit))
                    .toArray();
            lists[row] = new byte[columns.length * PAIR_SIZE];
            for (int index = 0; index < columns.length; index++) {
                Bytes.setShort(lists[row], index * PAIR_SIZE, (short) columns[index]);
                System.arraycopy(
                        bytes,
                        offset + BITMAP_SIZE + index * Float.BYTES,
                        lists[row],
                        index * PAIR_SIZE + Short.BYTES,
                        Float.BYTES);
            }
        }
        return lists;
    }
}
