package io.trimfan.model.vector;

import io.trimfan.core.Bytes;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeNode;
import java.util.Arrays;

/**
 * Scores trees by {@link TreeAlgorithm#TRAVERSAL}. Each pair of a tree and a row has a cursor, and all cursors of a
 * group of trees descend together. Their steps are independent and branch-free, so the CPU overlaps their cache misses.
 */
final class TraversalTreeScorer extends TreeScorer {
    // A slot is (index of the tree in its group) << rowBitCount | row.
    private static final int SLOT_COUNT = 256;

    private final TraversalTrees trees;
    private final NodeTable nodes;
    private final InputMatrix matrix;
    private final int[] nodeBySlot = new int[SLOT_COUNT];
    private final long[] activeSlots = new long[SLOT_COUNT / Long.SIZE];
    private final double[] rowInputs;

    TraversalTreeScorer(TreeEnsemble ensemble, TraversalTrees trees) {
        super(ensemble, trees.layout.getInputs(), InputMatrix.MAX_ROW_COUNT);
        this.trees = trees;
        nodes = trees.nodes;
        matrix = new InputMatrix(trees.layout, ensemble.precision());
        rowInputs = new double[ensemble.inputs().size()];
    }

    @Override
    void sumTrees(TiledBatch batch, double[] sums) {
        int rowCount = tile.getRowCount();
        int rowBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount - 1);
        int groupSize = SLOT_COUNT >> rowBitCount;
        matrix.decodeTile(tile);
        Arrays.fill(sums, 0, rowCount, ensemble.baseScore());
        for (int firstTree = 0; firstTree < nodes.getTreeCount(); firstTree += groupSize) {
            int treeCount = Math.min(groupSize, nodes.getTreeCount() - firstTree);
            for (int tree = 0; tree < treeCount; tree++) {
                startCursors(nodes.getRoot(firstTree + tree), tree << rowBitCount, rowCount);
            }
            long anyActive;
            do {
                anyActive = 0;
                for (int word = 0; word < activeSlots.length; word++) {
                    activeSlots[word] = advanceCursors(word * Long.SIZE, activeSlots[word], (1 << rowBitCount) - 1);
                    anyActive |= activeSlots[word];
                }
            } while (anyActive != 0);
            for (int tree = 0; tree < treeCount; tree++) {
                addLeaves(tree << rowBitCount, sums, rowCount);
            }
            batch.reportProgress();
        }
    }

    private void startCursors(int root, int firstSlot, int rowCount) {
        Arrays.fill(nodeBySlot, firstSlot, firstSlot + rowCount, root);
        for (int row = 0; row < rowCount; row += Long.SIZE) {
            activeSlots[(firstSlot + row) >>> 6] |= Bytes.getLowMask(rowCount - row) << firstSlot;
        }
    }

    /** Advances the cursors of up to 64 slots, and returns the bits of those that have not reached a leaf. */
    private long advanceCursors(int firstSlot, long slotBits, int rowMask) {
        long remainingBits = 0;
        for (long bits = slotBits; bits != 0; bits &= bits - 1) {
            int slot = firstSlot + Long.numberOfTrailingZeros(bits);
            int node = selectChild(nodeBySlot[slot], slot & rowMask);
            nodeBySlot[slot] = node;
            remainingBits |= (long) ((node - nodes.getChild(node, 0)) >>> 31) << slot;
        }
        return remainingBits;
    }

    private int selectChild(int node, int row) {
        int tag = nodes.getTag(node);
        if (tag < 0) {
            boolean goesLeft = getIrregularNode(node).goesLeft().test(matrix.getExactValue(~tag, row));
            return nodes.getChild(node, goesLeft ? 0 : 1);
        }
        // C2 decides by profile whether a comparison becomes a branch. A subtraction never does.
        double difference = Double.longBitsToDouble(nodes.getOperand(node)) - matrix.getValue(tag, row);
        return nodes.getChild(node, (int) (Double.doubleToRawLongBits(difference) >>> 63));
    }

    private void addLeaves(int firstSlot, double[] sums, int rowCount) {
        Precision precision = ensemble.precision();
        for (int row = 0; row < rowCount; row++) {
            int node = nodeBySlot[firstSlot + row];
            double value = nodes.getTag(node) < 0
                    ? evaluateIrregularLeaf(getIrregularNode(node).source(), row)
                    : Double.longBitsToDouble(nodes.getOperand(node));
            sums[row] = precision.roundDouble(sums[row] + value);
        }
    }

    private double evaluateIrregularLeaf(TreeNode source, int row) {
        if (!(source instanceof TreeNode.LinearLeaf leaf)) {
            return ((TreeNode.Leaf) source).value();
        }
        for (int index = 0; index < leaf.inputIndexes().length(); index++) {
            int inputIndex = leaf.inputIndexes().get(index);
            rowInputs[inputIndex] = matrix.getInputValue(inputIndex, row);
        }
        return leaf.computeValue(rowInputs, ensemble.precision());
    }

    private TraversalTrees.IrregularNode getIrregularNode(int node) {
        return trees.irregularNodes.get((int) nodes.getOperand(node));
    }
}
