package io.trimfan.microbench.format;

import io.trimfan.core.Bytes;
import io.trimfan.core.row.PackedRows;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Rejected kernels for a matrix of fixed-width elements. Column {@code c} goes to offset {@code c * stride}, and the
 * stride leaves room for a kernel to write past the last row.
 */
enum DenseKernel {
    /** One load and one store per element, in the order of the input. */
    ROW_BY_ROW {
        @Override
        void transposeRows(PackedRows rows, int width, int columnCount, byte[] output, int stride) {
            for (int row = 0; row < rows.rowCount(); row++) {
                byte[] input = rows.arrays()[row];
                int offset = rows.offsets()[row];
                for (int column = 0; column < columnCount; column++) {
                    Bytes.setElement(
                            output,
                            column * stride + row * width,
                            width,
                            Bytes.getElement(input, offset + column * width, width));
                }
            }
        }
    },

    /** One load and one store per element, in the order of the output within blocks that fit the L1 cache. */
    BLOCKED {
        @Override
        void transposeRows(PackedRows rows, int width, int columnCount, byte[] output, int stride) {
            for (int first = 0; first < rows.rowCount(); first += BLOCK_ROW_COUNT) {
                int end = Math.min(first + BLOCK_ROW_COUNT, rows.rowCount());
                for (int column = 0; column < columnCount; column++) {
                    for (int row = first; row < end; row++) {
                        long element =
                                Bytes.getElement(rows.arrays()[row], rows.offsets()[row] + column * width, width);
                        Bytes.setElement(output, column * stride + row * width, width, element);
                    }
                }
            }
        }
    },

    /** The masked swaps of {@link WordMatrix}, one tile at a time in scalar code. */
    SCALAR_SWAR {
        @Override
        void transposeRows(PackedRows rows, int width, int columnCount, byte[] output, int stride) {
            long[] tile = new long[Long.BYTES / width];
            for (int first = 0; first < rows.rowCount(); first += tile.length) {
                for (int column = 0; column < columnCount; column += tile.length) {
                    for (int index = 0; index < tile.length; index++) {
                        int row = Math.min(first + index, rows.rowCount() - 1);
                        tile[index] = Bytes.getLong(rows.arrays()[row], rows.offsets()[row] + column * width);
                    }
                    transposeTile(tile);
                    for (int index = 0; index < tile.length; index++) {
                        Bytes.setLong(output, (column + index) * stride + first * width, tile[index]);
                    }
                }
            }
        }
    },

    /** Copies one row per lane to an int array, gathers each int of the rows, and narrows it to elements. */
    VECTOR_GATHER {
        @Override
        void transposeRows(PackedRows rows, int width, int columnCount, byte[] output, int stride) {
            int intCount = columnCount * width / Integer.BYTES;
            int[] block = new int[INTS.length() * intCount];
            int[] rowStarts = IntVector.zero(INTS).addIndex(intCount).toArray();
            for (int first = 0; first < rows.rowCount(); first += INTS.length()) {
                for (int row = first; row < Math.min(first + INTS.length(), rows.rowCount()); row++) {
                    MemorySegment.copy(
                            MemorySegment.ofArray(rows.arrays()[row]),
                            ValueLayout.JAVA_INT_UNALIGNED,
                            rows.offsets()[row],
                            block,
                            rowStarts[row - first],
                            intCount);
                }
                for (int index = 0; index < intCount; index++) {
                    gatherColumns(
                            block,
                            index,
                            rowStarts,
                            width,
                            output,
                            index * Integer.BYTES / width * stride + first * width,
                            stride);
                }
            }
        }
    };

    private static final int BLOCK_ROW_COUNT = 64;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    abstract void transposeRows(PackedRows rows, int width, int columnCount, byte[] output, int stride);

    private static void transposeTile(long[] tile) {
        int half = tile.length / 2;
        for (int index = 0; index < half; index++) {
            swapElements(tile, index, half, 32, 0x0000_0000_FFFF_FFFFL);
        }
        for (int index = 0; index < half / 2; index++) {
            swapElements(tile, index, half / 2, 16, 0x0000_FFFF_0000_FFFFL);
            swapElements(tile, half + index, half / 2, 16, 0x0000_FFFF_0000_FFFFL);
        }
        for (int index = 0; index < Long.BYTES && tile.length == Long.BYTES; index += 2) {
            swapElements(tile, index, 1, 8, 0x00FF_00FF_00FF_00FFL);
        }
    }

    private static void swapElements(long[] tile, int index, int distance, int shift, long mask) {
        long difference = ((tile[index] >>> shift) ^ tile[index + distance]) & mask;
        tile[index] ^= difference << shift;
        tile[index + distance] ^= difference;
    }

    private static void gatherColumns(
            int[] block, int index, int[] rowStarts, int width, byte[] output, int offset, int stride) {
        IntVector ints = IntVector.fromArray(INTS, block, index, rowStarts, 0);
        if (width == Integer.BYTES) {
            ints.reinterpretAsBytes().intoArray(output, offset);
        } else if (width == Short.BYTES) {
            for (int part = 0; part < 2; part++) {
                ints.lanewise(VectorOperators.LSHR, part * Short.SIZE)
                        .convert(VectorOperators.I2S, 0)
                        .reinterpretAsBytes()
                        .intoArray(output, offset + part * stride);
            }
        } else {
            for (int part = 0; part < 4; part++) {
                ints.lanewise(VectorOperators.LSHR, part * Byte.SIZE)
                        .convert(VectorOperators.I2B, 0)
                        .reinterpretAsBytes()
                        .intoArray(output, offset + part * stride);
            }
        }
    }
}
