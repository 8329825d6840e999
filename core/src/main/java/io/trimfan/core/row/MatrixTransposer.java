package io.trimfan.core.row;

import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Transposes a range of 1-, 2-, 4- or 8-byte elements that every row has at the same offset. Not thread-safe. */
final class MatrixTransposer {
    /*
     * A vector holds n elements, so one vector of each of n rows is a square tile. A strip of adjacent tiles is copied
     * to a buffer that stays in the L1 cache. log2(n) rounds of swaps transpose its tiles in place (Hacker's Delight,
     * section 7-3), after which each vector is a piece of one column. The rows and the columns are both cold, and each
     * of their bytes is accessed once.
     */
    static final VectorSpecies<Byte> SPECIES =
            ByteVector.SPECIES_PREFERRED.vectorBitSize() > 512 ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;

    private static final int VECTOR_SIZE = SPECIES.length();
    private static final ByteVector LANE_INDEXES = ByteVector.zero(SPECIES).addIndex(1);
    private static final int MAX_STRIP_WIDTH = 384;

    private final int width;
    private final int offset;
    private final int size;
    private final int tileRowCount;
    private final byte[] strip;

    MatrixTransposer(int width, int offset, int size) {
        this.width = width;
        this.offset = offset;
        this.size = size;
        tileRowCount = VECTOR_SIZE / width;
        strip = new byte[tileRowCount * getStride(Math.min(size, MAX_STRIP_WIDTH))];
    }

    /**
     * Writes rows {@code [fromRow, toRow)} of every column. Columns have room for {@code rowCapacity} rows, and lie
     * back to back from {@code targetOffset}.
     */
    void transposeRows(
            byte[][] arrays, int[] offsets, int fromRow, int toRow, byte[] target, int targetOffset, int rowCapacity) {
        for (int row = fromRow; row < toRow; row += tileRowCount) {
            int rowCount = Math.min(tileRowCount, toRow - row);
            for (int start = 0; start < size; start += MAX_STRIP_WIDTH) {
                int stripWidth = Math.min(MAX_STRIP_WIDTH, size - start);
                int stride = getStride(stripWidth);
                for (int index = 0; index < rowCount; index++) {
                    System.arraycopy(
                            arrays[row + index],
                            offsets[row + index] + offset + start,
                            strip,
                            index * stride,
                            stripWidth);
                }
                for (int distance = 1; distance < tileRowCount; distance *= 2) {
                    swapBlocks(strip, tileRowCount * stride, distance * stride, distance * width);
                }
                storeStrip(
                        stripWidth,
                        rowCount * width,
                        target,
                        targetOffset + start * rowCapacity + row * width,
                        rowCapacity * width);
            }
        }
    }

    /** In each pair of runs, swaps the odd blocks of the first with the even blocks of the second. */
    private static void swapBlocks(byte[] bytes, int end, int runSize, int blockSize) {
        ByteVector partnerLanes = LANE_INDEXES.lanewise(XOR, (byte) blockSize);
        VectorMask<Byte> odd = LANE_INDEXES.and((byte) blockSize).compare(NE, (byte) 0);
        for (int offset = 0, runEnd = runSize; offset < end; ) {
            ByteVector first = ByteVector.fromArray(SPECIES, bytes, offset);
            ByteVector second = ByteVector.fromArray(SPECIES, bytes, offset + runSize);
            ByteVector swapped = partnerLanes.selectFrom(second.blend(first, odd));
            first.blend(swapped, odd).intoArray(bytes, offset);
            swapped.blend(second, odd).intoArray(bytes, offset + runSize);
            offset += VECTOR_SIZE;
            // Runs are a few vectors long, so a nested loop would spend its time in C2's pre- and post-loops.
            if (offset == runEnd) {
                offset += runSize;
                runEnd = offset + runSize;
            }
        }
    }

    private void storeStrip(int stripWidth, int pieceSize, byte[] target, int targetOffset, int columnSize) {
        int stride = getStride(stripWidth);
        int columnCount = Math.ceilDiv(stripWidth, width);
        int rowMask = tileRowCount - 1;
        for (int column = 0; column < columnCount; column++) {
            int from = (column & rowMask) * stride + (column & ~rowMask) * width;
            int to = targetOffset + column * columnSize;
            if (pieceSize == VECTOR_SIZE) {
                ByteVector.fromArray(SPECIES, strip, from).intoArray(target, to);
            } else {
                System.arraycopy(strip, from, target, to, pieceSize);
            }
        }
    }

    private static int getStride(int stripWidth) {
        return Math.ceilDiv(stripWidth, VECTOR_SIZE) * VECTOR_SIZE;
    }
}
