package io.trimfan.microbench.format;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.trimfan.core.Bytes;
import io.trimfan.core.row.PackedRows;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A rejected kernel for a matrix of 1-, 8-, 16-, 32- or 64-bit elements, which makes several passes over its output.
 */
final class WordMatrix {
    /*
     * A 64-bit word of a row holds n = 64 / elementBits elements. loadRow copies word w of row r, whole, to word r / n
     * of column w * n + r % n. The words at one index of n adjacent columns then form an n x n tile that is in the right
     * location but still row-major. transposeTiles finishes every tile in place, with log2(n) rounds of masked swaps
     * (Hacker's Delight, section 7-3). A vector lane holds one word and lanes never interact, so the kernel needs no
     * shuffle or gather instruction and is the same at every vector length.
     */
    private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;

    private final int elementBits;
    private final int tileShift;
    private final int wordCount;

    private byte[] bytes = new byte[0];
    private int columnStride;

    WordMatrix(int elementBits, int columnCount) {
        this.elementBits = elementBits;
        tileShift = Integer.numberOfTrailingZeros(Long.SIZE / elementBits);
        wordCount = Math.ceilDiv(columnCount, 1 << tileShift);
    }

    void transposeRows(PackedRows rows) {
        reset(rows.rowCount());
        for (int row = 0; row < rows.rowCount(); row++) {
            loadRow(row, rows.arrays()[row], rows.offsets()[row]);
        }
        transposeTiles();
    }

    private void reset(int rowCount) {
        // An odd number of words keeps the stores of one row out of each other's CPU cache sets.
        columnStride = (Math.ceilDiv(rowCount, 1 << tileShift) | 1) * Long.BYTES;
        long size = ((long) columnStride << tileShift) * wordCount;
        bytes = Bytes.ensureCapacity(bytes, size);
        // A sequential fill brings the array into the CPU cache faster than the strided stores of loadRow would.
        Arrays.fill(bytes, 0, (int) size, (byte) 0);
    }

    private void loadRow(int row, byte[] source, int sourceOffset) {
        byte[] target = bytes;
        int tileStride = columnStride << tileShift;
        int offset = (row & ((1 << tileShift) - 1)) * columnStride + (row >>> tileShift) * Long.BYTES;
        int lastWord = wordCount - 1;
        for (int word = 0; word < lastWord; word++, offset += tileStride) {
            Bytes.setLong(target, offset, Bytes.getLong(source, sourceOffset + word * Long.BYTES));
        }
        Bytes.setLong(target, offset, Bytes.getPaddedLong(source, sourceOffset + lastWord * Long.BYTES));
    }

    /** Turns the loaded rows into columns. */
    private void transposeTiles() {
        int tileStride = columnStride << tileShift;
        for (int word = 0; word < wordCount; word++) {
            int end = (word + 1) * tileStride;
            long mask = 0xFFFF_FFFFL;
            int size = tileStride / 2;
            for (int shift = Integer.SIZE; shift >= elementBits; shift /= 2, size /= 2, mask ^= mask << shift) {
                swapElements(bytes, end - tileStride, end, size, shift, mask);
            }
        }
    }

    byte[] getBytes() {
        return bytes;
    }

    int getColumnStride() {
        return columnStride;
    }

    /** In each pair of runs of {@code size} bytes, swaps the first's {@code mask << shift} with the second's mask. */
    private static void swapElements(byte[] bytes, int start, int end, int size, int shift, long mask) {
        for (int run = start; run < end; run += 2 * size) {
            int offset = run;
            for (; offset <= run + size - SPECIES.length(); offset += SPECIES.length()) {
                LongVector first = ByteVector.fromArray(SPECIES, bytes, offset).reinterpretAsLongs();
                LongVector second =
                        ByteVector.fromArray(SPECIES, bytes, offset + size).reinterpretAsLongs();
                LongVector difference =
                        first.lanewise(LSHR, shift).lanewise(XOR, second).and(mask);
                first.lanewise(XOR, difference.lanewise(LSHL, shift))
                        .reinterpretAsBytes()
                        .intoArray(bytes, offset);
                second.lanewise(XOR, difference).reinterpretAsBytes().intoArray(bytes, offset + size);
            }
            for (; offset < run + size; offset += Long.BYTES) {
                long first = Bytes.getLong(bytes, offset);
                long second = Bytes.getLong(bytes, offset + size);
                long difference = ((first >>> shift) ^ second) & mask;
                Bytes.setLong(bytes, offset, first ^ (difference << shift));
                Bytes.setLong(bytes, offset + size, second ^ difference);
            }
        }
    }
}
