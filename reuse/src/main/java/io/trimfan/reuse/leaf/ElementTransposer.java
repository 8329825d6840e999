package io.trimfan.reuse.leaf;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** Turns rows of 1-, 2-, 4- or 8-byte elements into columns. Not thread-safe. */
final class ElementTransposer {
    /*
     * A tile holds one vector from each row of a block, and stays in the L1 cache. An unzip moves the tile's even elements
     * to its first half and its odd elements to its second. Once that is repeated for each bit of the lane number, every
     * 32-bit word of the rows is a column. One more unzip splits those into 16-bit columns, and another into 8-bit columns.
     * Only permutes of ints are used, which every instruction set has.
     */
    private static final int BLOCK_ROW_COUNT = 128;

    /** Makes each column of words a whole number of vector pairs. */
    private static final int ROW_ALIGNMENT = 2 * Vectors.LANE_COUNT;

    private static final IntVector LANES = IntVector.zero(Vectors.INTS).addIndex(1);
    private static final int LOW_HALF = 0xffff;

    private MemorySegment tile = RowMemory.allocateAligned((long) BLOCK_ROW_COUNT * Vectors.SIZE);
    private MemorySegment spareTile = RowMemory.allocateAligned((long) BLOCK_ROW_COUNT * Vectors.SIZE);

    /** Writes element {@code e} of all rows, which start at {@code addresses}, at {@code targetOffsets[e]}. */
    void transposeRows(long[] addresses, int rowCount, int width, MemorySegment target, int[] targetOffsets) {
        int elementsPerVector = Vectors.SIZE / width;
        for (int firstRow = 0; firstRow < rowCount; firstRow += BLOCK_ROW_COUNT) {
            int blockRowCount = Math.min(BLOCK_ROW_COUNT, rowCount - firstRow);
            int paddedRowCount = Math.ceilDiv(blockRowCount, ROW_ALIGNMENT) * ROW_ALIGNMENT;
            for (int first = 0; first < targetOffsets.length; first += elementsPerVector) {
                int count = Math.min(elementsPerVector, targetOffsets.length - first);
                int wordCount = Math.ceilDiv(count * width, Integer.BYTES);
                loadTile(addresses, firstRow, blockRowCount, first * width, tile);
                transposeTile(paddedRowCount, width, wordCount);
                for (int element = 0; element < count; element++) {
                    MemorySegment.copy(
                            tile,
                            (long) getColumnIndex(element, width, wordCount) * paddedRowCount * width,
                            target,
                            targetOffsets[first + element] + (long) firstRow * width,
                            (long) blockRowCount * width);
                }
            }
        }
    }

    private void transposeTile(int rowCount, int width, int wordCount) {
        int lanesPerElement = Math.ceilDiv(width, Integer.BYTES);
        for (int count = Vectors.LANE_COUNT / lanesPerElement; count > 1; count /= 2) {
            unzipWords(tile, spareTile, rowCount / 2, lanesPerElement);
            swapTiles();
        }
        int pairCount = wordCount * rowCount / ROW_ALIGNMENT;
        if (width <= Short.BYTES) {
            unzipShorts(tile, spareTile, pairCount);
            swapTiles();
        }
        if (width == Byte.BYTES) {
            swapMiddleBytes(tile, 2 * pairCount);
            unzipShorts(tile, spareTile, pairCount);
            swapTiles();
        }
    }

    /** The unzips of shorts and bytes each put one more of an element's low index bits first. */
    private static int getColumnIndex(int element, int width, int wordCount) {
        return switch (width) {
            case Byte.BYTES -> (element % 2 * 2 + element / 2 % 2) * wordCount + element / 4;
            case Short.BYTES -> element % 2 * wordCount + element / 2;
            default -> element;
        };
    }

    private void swapTiles() {
        MemorySegment result = spareTile;
        spareTile = tile;
        tile = result;
    }

    private static void loadTile(long[] addresses, int firstRow, int rowCount, int offset, MemorySegment tile) {
        MemorySegment target = Vectors.NATIVE_SEGMENT.cast(tile);
        for (int row = 0; row < rowCount; row++) {
            IntVector.fromMemorySegment(Vectors.INTS, RowMemory.ALL, addresses[firstRow + row] + offset, LITTLE_ENDIAN)
                    .intoMemorySegment(target, (long) row * Vectors.SIZE, LITTLE_ENDIAN);
        }
    }

    private static void unzipWords(MemorySegment input, MemorySegment output, int pairCount, int lanesPerElement) {
        MemorySegment source = Vectors.NATIVE_SEGMENT.cast(input);
        MemorySegment target = Vectors.NATIVE_SEGMENT.cast(output);
        IntVector evenLanes = LANES.add(LANES.and(-lanesPerElement));
        IntVector oddLanes = evenLanes.add(lanesPerElement);
        long halfSize = (long) pairCount * Vectors.SIZE;
        for (int pair = 0; pair < pairCount; pair++) {
            long offset = (long) pair * Vectors.SIZE;
            IntVector first = IntVector.fromMemorySegment(Vectors.INTS, source, 2 * offset, LITTLE_ENDIAN);
            IntVector second =
                    IntVector.fromMemorySegment(Vectors.INTS, source, 2 * offset + Vectors.SIZE, LITTLE_ENDIAN);
            evenLanes.selectFrom(first, second).intoMemorySegment(target, offset, LITTLE_ENDIAN);
            oddLanes.selectFrom(first, second).intoMemorySegment(target, halfSize + offset, LITTLE_ENDIAN);
        }
    }

    private static void unzipShorts(MemorySegment input, MemorySegment output, int pairCount) {
        MemorySegment source = Vectors.NATIVE_SEGMENT.cast(input);
        MemorySegment target = Vectors.NATIVE_SEGMENT.cast(output);
        IntVector evenLanes = LANES.add(LANES);
        IntVector oddLanes = evenLanes.add(1);
        long halfSize = (long) pairCount * Vectors.SIZE;
        for (int pair = 0; pair < pairCount; pair++) {
            long offset = (long) pair * Vectors.SIZE;
            IntVector first = IntVector.fromMemorySegment(Vectors.INTS, source, 2 * offset, LITTLE_ENDIAN);
            IntVector second =
                    IntVector.fromMemorySegment(Vectors.INTS, source, 2 * offset + Vectors.SIZE, LITTLE_ENDIAN);
            IntVector even = evenLanes.selectFrom(first, second);
            IntVector odd = oddLanes.selectFrom(first, second);
            even.and(LOW_HALF)
                    .or(odd.lanewise(VectorOperators.LSHL, Short.SIZE))
                    .intoMemorySegment(target, offset, LITTLE_ENDIAN);
            even.lanewise(VectorOperators.LSHR, Short.SIZE)
                    .or(odd.and(~LOW_HALF))
                    .intoMemorySegment(target, halfSize + offset, LITTLE_ENDIAN);
        }
    }

    /** Turns each word's bytes 0 1 2 3 into 0 2 1 3, after which an unzip of shorts is one of bytes. */
    private static void swapMiddleBytes(MemorySegment tile, int vectorCount) {
        MemorySegment segment = Vectors.NATIVE_SEGMENT.cast(tile);
        for (int index = 0; index < vectorCount; index++) {
            IntVector words =
                    IntVector.fromMemorySegment(Vectors.INTS, segment, (long) index * Vectors.SIZE, LITTLE_ENDIAN);
            IntVector difference = words.lanewise(VectorOperators.XOR, words.lanewise(VectorOperators.LSHR, Byte.SIZE))
                    .and(0xff00);
            IntVector swapped = words.lanewise(
                    VectorOperators.XOR, difference.or(difference.lanewise(VectorOperators.LSHL, Byte.SIZE)));
            swapped.intoMemorySegment(segment, (long) index * Vectors.SIZE, LITTLE_ENDIAN);
        }
    }
}
