package io.trimfan.reuse.leaf;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.common.primitives.Ints;
import io.trimfan.core.Bytes;
import io.trimfan.core.row.GroupLayout;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The nullable scalars of one width: an int32 count, the 16-bit index of each non-null one, and their values. Unlike a bit
 * set, that form can be turned into columns at a cost per value, however many features are null.
 */
final class SparsePart implements RowPart {
    private static final int ROW_SHIFT = Short.SIZE;

    private final GroupLayout.SparseSection section;

    // By the index of a feature within this part.
    private final int[] columnIndexes;
    private final int[] firstBits;
    private final int[] counts;
    private final int[] targetOffsets;

    // The values of all rows, and for each its row and its feature's index. Loops over them have no exit to mispredict
    // per row.
    private MemorySegment values = RowMemory.allocateAligned(0);
    private int[] keys = new int[0];
    private int valueCount;

    SparsePart(GroupLayout layout, GroupLayout.SparseSection section, int firstColumn) {
        this.section = section;
        columnIndexes = IntStream.range(0, section.bitCount())
                .map(index -> firstColumn + layout.getFeatureOfBit(section.firstBit() + index))
                .toArray();
        firstBits = new int[section.bitCount()];
        counts = new int[section.bitCount()];
        targetOffsets = new int[section.bitCount()];
    }

    @Override
    public void convertRow(RowConverter converter) {
        int firstOffset = converter.outputOffset + Integer.BYTES;
        int offset = firstOffset;
        for (int bit = 0; bit < section.bitCount(); bit += Long.SIZE) {
            long word = section.getPresenceWord(converter.input, converter.groupOffset, bit);
            for (; word != 0; word &= word - 1, offset += Short.BYTES) {
                Bytes.setShort(converter.output, offset, (short) (bit + Long.numberOfTrailingZeros(word)));
            }
        }
        int count = (offset - firstOffset) / Short.BYTES;
        Bytes.setInt(converter.output, converter.outputOffset, count);
        converter.outputOffset = offset;
        converter.copyBytes(count * section.width());
    }

    @Override
    public void measureColumns(long[] cursors, int rowCount, CandidateColumns columns) {
        valueCount = 0;
        for (int row = 0; row < rowCount; row++) {
            valueCount += RowMemory.ALL.get(RowMemory.INT, cursors[row]);
        }
        keys = Ints.ensureCapacity(keys, valueCount + Vectors.LANE_COUNT, valueCount / 4);
        values = RowMemory.ensureCapacity(values, (long) valueCount * section.width() + Vectors.SIZE);
        collectValues(cursors, rowCount, section.width(), keys, values);

        for (int index = 0; index < counts.length; index++) {
            firstBits[index] = columns.getFirstBit(columnIndexes[index]);
            counts[index] = 0;
        }
        setPresenceBits(columns.presenceWords);
        for (int index = 0; index < counts.length; index++) {
            columns.valueSizes[columnIndexes[index]] = (long) counts[index] * section.width();
        }
    }

    @Override
    public void writeColumns(MemorySegment payload, CandidateColumns columns) {
        for (int index = 0; index < targetOffsets.length; index++) {
            targetOffsets[index] = columns.valueOffsets[columnIndexes[index]];
        }
        // The most common type, float32, has a loop that does not test the width.
        if (section.width() == Integer.BYTES) {
            scatterInts(payload);
        } else {
            scatterElements(payload, section.width());
        }
    }

    @Override
    public long getRetainedSize() {
        return values.byteSize() + (long) keys.length * Integer.BYTES;
    }

    private static void collectValues(long[] cursors, int rowCount, int width, int[] keys, MemorySegment values) {
        int end = 0;
        for (int row = 0; row < rowCount; row++) {
            int count = RowMemory.ALL.get(RowMemory.INT, cursors[row]);
            long indexAddress = cursors[row] + Integer.BYTES;
            long valueAddress = indexAddress + (long) count * Short.BYTES;
            copyKeys(indexAddress, row, keys, end);
            for (long index = Vectors.LANE_COUNT; index < count; index += Vectors.LANE_COUNT) {
                copyKeys(indexAddress + index * Short.BYTES, row, keys, end + (int) index);
            }
            Vectors.copyWithSurplus(valueAddress, values, (long) end * width, count * width);
            cursors[row] = valueAddress + (long) count * width;
            end += count;
        }
    }

    private static void copyKeys(long address, int row, int[] keys, int keyIndex) {
        ShortVector indexes =
                ShortVector.fromMemorySegment(Vectors.NARROW_SHORTS, RowMemory.ALL, address, LITTLE_ENDIAN);
        ((IntVector) indexes.convertShape(VectorOperators.S2I, Vectors.INTS, 0))
                .and(Character.MAX_VALUE)
                .or(row << ROW_SHIFT)
                .intoArray(keys, keyIndex);
    }

    private void setPresenceBits(long[] presenceWords) {
        for (int index = 0; index < valueCount; index++) {
            int feature = (char) keys[index];
            int bit = firstBits[feature] + (keys[index] >>> ROW_SHIFT);
            presenceWords[bit >>> 6] |= 1L << bit;
            counts[feature]++;
        }
    }

    private void scatterInts(MemorySegment payload) {
        MemorySegment source = Vectors.NATIVE_SEGMENT.cast(values);
        MemorySegment target = Vectors.NATIVE_SEGMENT.cast(payload);
        for (int index = 0; index < valueCount; index++) {
            int feature = (char) keys[index];
            int offset = targetOffsets[feature];
            targetOffsets[feature] = offset + Integer.BYTES;
            target.set(RowMemory.INT, offset, source.getAtIndex(RowMemory.INT, index));
        }
    }

    private void scatterElements(MemorySegment payload, int width) {
        MemorySegment source = Vectors.NATIVE_SEGMENT.cast(values);
        MemorySegment target = Vectors.NATIVE_SEGMENT.cast(payload);
        for (int index = 0; index < valueCount; index++) {
            int feature = (char) keys[index];
            int offset = targetOffsets[feature];
            targetOffsets[feature] = offset + width;
            switch (width) {
                case Byte.BYTES -> target.set(JAVA_BYTE, offset, source.get(JAVA_BYTE, index));
                case Short.BYTES -> target.set(RowMemory.SHORT, offset, source.getAtIndex(RowMemory.SHORT, index));
                default -> target.set(RowMemory.LONG, offset, source.getAtIndex(RowMemory.LONG, index));
            }
        }
    }
}
