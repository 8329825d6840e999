package io.trimfan.core.row;

import com.google.common.primitives.Ints;
import io.trimfan.core.Bytes;
import io.trimfan.core.Prefetch;
import io.trimfan.core.row.GroupLayout.SparseSection;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * The nullable scalars of one width. The presence bits are transposed as a matrix of bytes. Each column then takes the
 * next unread value of every row whose bit is set, so the output is sequential and a null costs only its bit.
 */
final class SparseColumns implements SectionColumns {
    private static final VectorSpecies<Byte> BYTES = MatrixTransposer.SPECIES;
    private static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);

    /** SSE and Neon have no instruction for {@link IntVector#compress}, which then allocates on every call. */
    private static final boolean HAS_COMPRESS = INTS.vectorBitSize() > 128;

    private static final int DECODE_STEP = 6;

    /** One loop gathers the values of this many columns, because each loop exit is a branch misprediction. */
    private static final int GATHER_COLUMN_COUNT = 32;

    private final SparseSection section;
    private final int[] featureByBit;
    private final int presenceByteCount;
    private final ColumnBuffer columns;
    private final MatrixTransposer matrix;

    /** Byte {@code b * paddedRowCount + r} is presence byte {@code b} of row {@code r}, and 0 for a padding row. */
    private byte[] presenceBytes = new byte[0];

    /** The values in row order, in {@code [0, valueByteCount)}. */
    private byte[] rowValues = new byte[0];

    /** By row, the offset in {@link #rowValues} of the first value that no column has taken. */
    private int[] unreadOffsets = new int[0];

    /** The offsets in {@link #rowValues} of the values to gather next. */
    private int[] takenOffsets = new int[0];

    private int paddedRowCount;
    private int valueByteCount;

    SparseColumns(GroupLayout layout, SparseSection section, ColumnBuffer columns) {
        this.section = section;
        this.columns = columns;
        featureByBit = layout.featureByBit;
        presenceByteCount = Math.ceilDiv(section.bitCount(), Byte.SIZE);
        matrix = new MatrixTransposer(Byte.BYTES, section.firstBit() / Byte.SIZE, presenceByteCount);
    }

    @Override
    public void reset(int rowCount) {
        paddedRowCount = Math.ceilDiv(rowCount, Long.SIZE) * Long.SIZE;
        valueByteCount = 0;
        unreadOffsets = Ints.ensureCapacity(unreadOffsets, paddedRowCount, 0);
        presenceBytes = Bytes.ensureCapacity(presenceBytes, (long) presenceByteCount * paddedRowCount);
        Arrays.fill(presenceBytes, 0, presenceByteCount * paddedRowCount, (byte) 0);
    }

    @Override
    public void loadRows(PackedRows rows, int[] cursors, int fromRow, int toRow) {
        matrix.transposeRows(rows.arrays(), rows.offsets(), fromRow, toRow, presenceBytes, 0, paddedRowCount);
        for (int row = fromRow; row < toRow; row++) {
            byte[] bytes = rows.arrays()[row];
            int size = section.countValues(bytes, rows.offsets()[row]) * section.width();
            if (valueByteCount + size > rowValues.length) {
                rowValues = Bytes.ensureCapacity(rowValues, valueByteCount + size);
            }
            System.arraycopy(bytes, cursors[row], rowValues, valueByteCount, size);
            unreadOffsets[row] = valueByteCount;
            cursors[row] += size;
            valueByteCount += size;
        }
    }

    @Override
    public void finish() {
        int width = section.width();
        int presenceSize = paddedRowCount / Byte.SIZE;
        int presenceOffset = columns.allocateBytes((long) section.bitCount() * presenceSize);
        int valueOffset = columns.allocateBytes(valueByteCount);
        int maxTakenCount = Math.min(valueByteCount / width, GATHER_COLUMN_COUNT * paddedRowCount);
        takenOffsets = Ints.ensureCapacity(takenOffsets, maxTakenCount + Long.SIZE, paddedRowCount);

        // Later rows have evicted the values, and gatherValues reads them in an order that the CPU cannot predict.
        Prefetch.loadRange(rowValues, 0, valueByteCount);
        int takenCount = 0;
        for (int column = 0; column < section.bitCount(); column++, presenceOffset += presenceSize) {
            int valueCount = extractPresence(column, presenceOffset);
            // Below one value per vector of rows, visiting the set bits is faster.
            if (HAS_COMPRESS && valueCount * INTS.length() >= paddedRowCount) {
                takeByCompression(presenceOffset, takenCount);
            } else {
                takeByDecoding(presenceOffset, takenCount);
            }
            int featureIndex = featureByBit[section.firstBit() + column];
            columns.setPresence(featureIndex, presenceOffset);
            columns.setValues(featureIndex, valueOffset + takenCount * width, valueCount * width);
            takenCount += valueCount;
            if ((column + 1) % GATHER_COLUMN_COUNT == 0 || column + 1 == section.bitCount()) {
                gatherValues(takenCount, valueOffset);
                valueOffset += takenCount * width;
                takenCount = 0;
            }
        }
    }

    @Override
    public long getRetainedSize() {
        return (long) presenceBytes.length + rowValues.length + (long) takenOffsets.length * Integer.BYTES;
    }

    /** Writes a column's presence bits, and returns how many are set. */
    private int extractPresence(int column, int presenceOffset) {
        byte[] target = columns.getBytes();
        int offset = column / Byte.SIZE * paddedRowCount;
        ByteVector bit = ByteVector.broadcast(BYTES, (byte) (1 << (column % Byte.SIZE)));
        int valueCount = 0;
        for (int row = 0; row < paddedRowCount; row += Long.SIZE) {
            long word = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                ByteVector bytes = ByteVector.fromArray(BYTES, presenceBytes, offset + row + lane);
                word |= bytes.and(bit).eq(bit).toLong() << lane;
            }
            Bytes.setLong(target, presenceOffset + (row >>> 3), word);
            valueCount += Long.bitCount(word);
        }
        return valueCount;
    }

    /** Lists a column's values in {@link #takenOffsets} from {@code start}. */
    private void takeByCompression(int presenceOffset, int start) {
        byte[] presence = columns.getBytes();
        int[] unread = unreadOffsets;
        int[] taken = takenOffsets;
        IntVector width = IntVector.broadcast(INTS, section.width());
        int end = start;
        for (int row = 0; row < paddedRowCount; row += Long.SIZE) {
            long word = Bytes.getLong(presence, presenceOffset + (row >>> 3));
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                long bits = (word >>> lane) & Bytes.getLowMask(INTS.length());
                VectorMask<Integer> present = VectorMask.fromLong(INTS, bits);
                IntVector offsets = IntVector.fromArray(INTS, unread, row + lane);
                offsets.compress(present).intoArray(taken, end);
                offsets.add(width, present).intoArray(unread, row + lane);
                end += Long.bitCount(bits);
            }
        }
    }

    /** Does the same as {@link #takeByCompression}, by first listing the column's rows. */
    private void takeByDecoding(int presenceOffset, int start) {
        byte[] presence = columns.getBytes();
        int[] taken = takenOffsets;
        int end = start;
        for (int row = 0; row < paddedRowCount; row += Long.SIZE) {
            long word = Bytes.getLong(presence, presenceOffset + (row >>> 3));
            int index = end;
            end += Long.bitCount(word);
            // Whole steps write surplus entries, but stopping at the last bit costs a branch misprediction per word.
            do {
                for (int step = 0; step < DECODE_STEP; step++, word &= word - 1) {
                    taken[index + step] = row + Long.numberOfTrailingZeros(word);
                }
                index += DECODE_STEP;
            } while (index < end);
        }
        for (int index = start; index < end; index++) {
            int row = taken[index];
            taken[index] = unreadOffsets[row];
            unreadOffsets[row] += section.width();
        }
    }

    private void gatherValues(int count, int targetOffset) {
        byte[] target = columns.getBytes();
        int width = section.width();
        // The most common type, float32, has a loop that does not test the width.
        if (width == Float.BYTES) {
            for (int index = 0; index < count; index++) {
                Bytes.setInt(target, targetOffset + index * Float.BYTES, Bytes.getInt(rowValues, takenOffsets[index]));
            }
        } else {
            for (int index = 0; index < count; index++) {
                Bytes.setElement(
                        target,
                        targetOffset + index * width,
                        width,
                        Bytes.getElement(rowValues, takenOffsets[index], width));
            }
        }
    }
}
