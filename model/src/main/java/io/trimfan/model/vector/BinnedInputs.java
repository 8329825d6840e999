package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;

import io.trimfan.core.Bytes;
import io.trimfan.core.column.WordLayout;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeNode;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/**
 * The candidate and pair inputs of an ensemble with a split that is no comparison of a stored word, such as a categorical one. Each
 * gets a word column of its {@link InputBins}, in which either direction of any split is a set of ranges. Immutable.
 *
 * <p>A categorical split may have many ranges, so it can instead look up its bins in a bitset. A <em>chunk</em> is the bins whose
 * bits fit one vector. An input with such splits has a further column per chunk: each row's bit in its int of the bitset, or 0 if
 * its bin is in another chunk.
 */
final class BinnedInputs {
    static final int CHUNK_BIN_COUNT = Species.BIT_SIZE;

    private static final int NO_BIN = Integer.MAX_VALUE;

    /** The bins from {@code first}, without {@code end}. */
    record BinRange(int first, int end) {}

    /** Writes the columns of a block. Not thread-safe. */
    final class Writer {
        private final double[] values = new double[WordLayout.ROW_COUNT];
        private final long[] keys = new long[WordLayout.ROW_COUNT];
        private final int[] rowBins = new int[WordLayout.ROW_COUNT];

        void writeColumns(TileInputs tile, long firstColumn) {
            for (int index = 0; index < bins.length; index++) {
                int rowCount = tile.decodeColumn(inputs[inputIndexes[index]], values, 0);
                for (int row = 0; row < rowCount; row++) {
                    keys[row] = InputBins.toKey(values[row]);
                }
                bins[index].findBins(keys, rowBins, rowCount);
                long column = firstColumn + (long) binColumns[index] * WordLayout.COLUMN_SIZE;
                MemorySegment.copy(rowBins, 0, ALL, INT, column, rowCount);
                int chunkCount = binColumns[index + 1] - binColumns[index] - 1;
                if (chunkCount > 0) {
                    writeBits(column + WordLayout.COLUMN_SIZE, chunkCount, rowCount);
                }
            }
        }

        private void writeBits(long firstColumn, int chunkCount, int rowCount) {
            ScalarKernels.fillFloats(firstColumn, chunkCount * WordLayout.ROW_COUNT, 0);
            for (int row = 0; row < rowCount; row++) {
                long column = firstColumn + (long) (rowBins[row] / CHUNK_BIN_COUNT) * WordLayout.COLUMN_SIZE;
                ALL.set(INT, column + (long) row * Integer.BYTES, 1 << (rowBins[row] % Integer.SIZE));
            }
        }
    }

    private final TreeEnsemble ensemble;
    private final InputColumn[] inputs;

    /** In ascending order. */
    private final int[] inputIndexes;

    private final InputBins[] bins;

    /** The column of each input's bins, which its chunks' columns follow; and then the number of columns. */
    private final int[] binColumns;

    private final BitSet categoricalInputs = new BitSet();

    BinnedInputs(TreeEnsemble ensemble, InputColumn[] inputs) {
        this.ensemble = ensemble;
        this.inputs = inputs;
        SortedMap<Integer, DoubleStream.Builder> cutsByInput = new TreeMap<>();
        ensemble.trees().forEach(tree -> collectCuts(tree, cutsByInput));
        inputIndexes = cutsByInput.keySet().stream().mapToInt(Integer::intValue).toArray();
        bins = cutsByInput.values().stream()
                .map(cuts -> new InputBins(cuts.build(), 0))
                .toArray(InputBins[]::new);
        binColumns = new int[bins.length + 1];
        for (int index = 0; index < bins.length; index++) {
            int chunkCount = categoricalInputs.get(inputIndexes[index])
                    ? Math.ceilDiv(bins[index].getBinCount(), CHUNK_BIN_COUNT)
                    : 0;
            binColumns[index + 1] = binColumns[index] + 1 + chunkCount;
        }
    }

    static boolean needsBins(TreeEnsemble ensemble, InputColumn input, TreeNode.Split split) {
        return input.perCandidate()
                && !(split instanceof TreeNode.NumericSplit
                        && input.isMonotonic()
                        && WordLayout.supportsFeature(
                                ensemble.getSignature().getFeatures().get(input.featureIndex())));
    }

    int getColumnCount() {
        return binColumns[bins.length];
    }

    /** Returns the column of the bins that {@code split} tests. */
    int getBinColumn(TreeNode.Split split) {
        return binColumns[indexOf(split)];
    }

    boolean containsSplit(TreeNode.Split split) {
        return needsBins(ensemble, inputs[split.inputIndex()], split);
    }

    /** Returns by chunk the bitset of the bins in {@code ranges}, unless it is empty. */
    static SortedMap<Integer, int[]> createBitsets(List<BinRange> ranges) {
        SortedMap<Integer, int[]> bitsets = new TreeMap<>();
        for (BinRange range : ranges) {
            // One step per int of the bitset.
            for (int bin = range.first; bin < range.end; bin = (bin | (Integer.SIZE - 1)) + 1) {
                int[] bitset = bitsets.computeIfAbsent(bin / CHUNK_BIN_COUNT, _ -> new int[Species.INT_LANE_COUNT]);
                bitset[bin % CHUNK_BIN_COUNT / Integer.SIZE] |=
                        (int) (Bytes.getLowMask(range.end - bin) << (bin % Integer.SIZE));
            }
        }
        return bitsets;
    }

    /** Returns the bins whose direction at {@code split} is {@code goesLeft}. */
    List<BinRange> listRanges(TreeNode.Split split, boolean goesLeft) {
        InputBins inputBins = bins[indexOf(split)];
        List<BinRange> ranges = new ArrayList<>();
        int first = split.missingGoesLeft() == goesLeft ? 0 : NO_BIN;
        for (double cut : InputBins.listCuts(split)) {
            int bin = inputBins.getBinAbove(cut);
            if (split.goesLeft(InputBins.getValueAbove(cut)) == goesLeft) {
                first = Math.min(first, bin);
            } else if (first != NO_BIN) {
                ranges.add(new BinRange(first, bin));
                first = NO_BIN;
            }
        }
        if (first != NO_BIN) {
            ranges.add(new BinRange(first, inputBins.getBinCount()));
        }
        return ranges;
    }

    private int indexOf(TreeNode.Split split) {
        return Arrays.binarySearch(inputIndexes, split.inputIndex());
    }

    private void collectCuts(TreeNode node, SortedMap<Integer, DoubleStream.Builder> cutsByInput) {
        if (node instanceof TreeNode.Split split) {
            if (containsSplit(split)) {
                if (split instanceof TreeNode.CategoricalSplit) {
                    categoricalInputs.set(split.inputIndex());
                }
                Arrays.stream(InputBins.listCuts(split))
                        .forEach(cutsByInput.computeIfAbsent(split.inputIndex(), _ -> DoubleStream.builder()));
            }
            collectCuts(split.left(), cutsByInput);
            collectCuts(split.right(), cutsByInput);
        }
    }
}
