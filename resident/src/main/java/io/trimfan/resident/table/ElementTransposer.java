package io.trimfan.resident.table;

import static io.trimfan.resident.table.TranspositionKernels.BLOCK_ROW_COUNT;
import static io.trimfan.resident.table.TranspositionKernels.BLOCK_SIZE;
import static io.trimfan.resident.table.TranspositionKernels.LANE_COUNT;
import static io.trimfan.resident.table.TranspositionKernels.VECTOR_SIZE;
import static io.trimfan.resident.table.TranspositionKernels.WORD_COLUMN_SIZE;

import io.trimfan.core.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Turns rows of 1-, 2-, 4- or 8-byte elements into columns. Not thread-safe. */
final class ElementTransposer {
    /*
     * A block holds one vector from each of 64 rows, and stays in the L1 cache. An unzip moves the block's even words to its
     * first half and its odd words to its second. Once that is repeated for each bit of the lane number, every 32-bit word of
     * the rows is a column. The last pass narrows or joins those.
     */
    private final MemorySegment blocks = NativeMemory.allocateAligned(2L * BLOCK_SIZE);

    /** The addresses of the vectors of the first block. */
    private final long[] blockVectors = new long[BLOCK_ROW_COUNT];

    ElementTransposer() {
        Arrays.setAll(blockVectors, index -> blocks.address() + (long) index * VECTOR_SIZE);
    }

    /**
     * Writes 1 to 64 rows to the columns of {@code matrices}, which are in word order, from index {@code firstRow}. It overwrites
     * the rest of the 64 addresses in {@code rows}, and as many arbitrary values follow in each column.
     */
    void transposeRows(long[] rows, int rowCount, ElementMatrix[] matrices, int firstRow) {
        Arrays.fill(rows, rowCount, BLOCK_ROW_COUNT, rows[0]);
        int endWord = matrices[matrices.length - 1].endWord;
        for (int word = matrices[0].firstWord & -LANE_COUNT; word < endWord; word += LANE_COUNT) {
            long wordColumns = blocks.address() + BLOCK_SIZE;
            transposeBlock(rows, word * Integer.BYTES, wordColumns);
            for (ElementMatrix matrix : matrices) {
                writeColumns(wordColumns, word, matrix, firstRow);
            }
        }
    }

    /** Writes the word columns of the vectors at {@code offsets} of each row, back to back. Overwrites {@code rows} likewise. */
    void transposeWords(long[] rows, int rowCount, int[] offsets, long target) {
        Arrays.fill(rows, rowCount, BLOCK_ROW_COUNT, rows[0]);
        for (int index = 0; index < offsets.length; index++) {
            transposeBlock(rows, offsets[index], target + (long) index * BLOCK_SIZE);
        }
    }

    /** Writes the word columns of the vectors at {@code offset}. */
    private void transposeBlock(long[] rows, int offset, long target) {
        switch (LANE_COUNT) {
            case 16 -> {
                TranspositionKernels.unzipFourWays(rows, offset, blocks.address());
                TranspositionKernels.unzipFourWays(blockVectors, 0, target);
            }
            case 8 -> TranspositionKernels.transposeEightWords(rows, offset, target);
            default -> TranspositionKernels.unzipFourWays(rows, offset, target);
        }
    }

    private static void writeColumns(long wordColumns, int blockWord, ElementMatrix matrix, int firstRow) {
        int firstWord = Math.max(blockWord, matrix.firstWord);
        int wordCount = Math.min(blockWord + LANE_COUNT, matrix.endWord) - firstWord;
        if (wordCount <= 0) {
            return;
        }
        long source = wordColumns + (long) (firstWord - blockWord) * WORD_COLUMN_SIZE;
        long target = matrix.getWordColumnAddress(firstWord) + (long) firstRow * matrix.width;
        switch (matrix.width) {
            case Byte.BYTES -> TranspositionKernels.writeBytes(source, wordCount, target, matrix.getStride());
            case Short.BYTES -> TranspositionKernels.writeShorts(source, wordCount, target, matrix.getStride());
            case Integer.BYTES -> TranspositionKernels.writeInts(source, wordCount, target, matrix.getStride());
            default -> TranspositionKernels.writeLongs(source, wordCount, target, matrix.getStride());
        }
    }
}
