package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;

import io.trimfan.core.column.WordLayout;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeNode;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/**
 * The candidate and pair inputs of an ensemble with a split that is no comparison of a stored word, such as a categorical one. Each
 * gets a word column of its {@link InputBins}, in which either direction of any split is a few ranges. Immutable.
 */
final class BinnedInputs {
    /** Above every bin. */
    private static final int END_BIN = 1 << 30;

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
                MemorySegment.copy(rowBins, 0, ALL, INT, firstColumn + (long) index * WordLayout.COLUMN_SIZE, rowCount);
            }
        }
    }

    private final TreeEnsemble ensemble;
    private final InputColumn[] inputs;

    /** In ascending order. */
    private final int[] inputIndexes;

    private final InputBins[] bins;

    BinnedInputs(TreeEnsemble ensemble, InputColumn[] inputs) {
        this.ensemble = ensemble;
        this.inputs = inputs;
        SortedMap<Integer, DoubleStream.Builder> cutsByInput = new TreeMap<>();
        ensemble.trees().forEach(tree -> collectCuts(tree, cutsByInput));
        inputIndexes = cutsByInput.keySet().stream().mapToInt(Integer::intValue).toArray();
        bins = cutsByInput.values().stream()
                .map(cuts -> new InputBins(cuts.build(), 0))
                .toArray(InputBins[]::new);
    }

    static boolean needsBins(TreeEnsemble ensemble, InputColumn input, TreeNode.Split split) {
        return input.perCandidate()
                && !(split instanceof TreeNode.NumericSplit
                        && input.isMonotonic()
                        && WordLayout.supportsFeature(
                                ensemble.getSignature().getFeatures().get(input.featureIndex())));
    }

    int getCount() {
        return bins.length;
    }

    /** Returns the index of the column that {@code split} tests, or -1 if it needs no bins. */
    int indexOf(TreeNode.Split split) {
        return needsBins(ensemble, inputs[split.inputIndex()], split)
                ? Arrays.binarySearch(inputIndexes, split.inputIndex())
                : -1;
    }

    /** Returns the bins whose direction at {@code split} is {@code goesLeft}. */
    List<BinRange> listRanges(TreeNode.Split split, boolean goesLeft) {
        InputBins inputBins = bins[indexOf(split)];
        List<BinRange> ranges = new ArrayList<>();
        int first = split.missingGoesLeft() == goesLeft ? 0 : END_BIN;
        for (double cut : InputBins.listCuts(split)) {
            int bin = inputBins.getBinAbove(cut);
            if (split.goesLeft(InputBins.getValueAbove(cut)) == goesLeft) {
                first = Math.min(first, bin);
            } else if (first != END_BIN) {
                ranges.add(new BinRange(first, bin));
                first = END_BIN;
            }
        }
        if (first != END_BIN) {
            ranges.add(new BinRange(first, END_BIN));
        }
        return ranges;
    }

    private void collectCuts(TreeNode node, SortedMap<Integer, DoubleStream.Builder> cutsByInput) {
        if (node instanceof TreeNode.Split split) {
            if (needsBins(ensemble, inputs[split.inputIndex()], split)) {
                Arrays.stream(InputBins.listCuts(split))
                        .forEach(cutsByInput.computeIfAbsent(split.inputIndex(), _ -> DoubleStream.builder()));
            }
            collectCuts(split.left(), cutsByInput);
            collectCuts(split.right(), cutsByInput);
        }
    }
}
