package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnBatch;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeNode;
import java.util.Arrays;

/**
 * Scores trees by {@link TreeAlgorithm#TRAVERSAL}. Each pair of a tree and a row has a cursor, and all cursors of a
 * group of trees descend together. Their steps are independent and branch-free, so the CPU overlaps their cache misses.
 */
final class TraversalTreeScorer implements BatchScorer {
    // A slot is (index of the tree in its group) << rowBitCount | row.
    private static final int SLOT_COUNT = Integer.getInteger("slots", 1024);
    private static final int STEPS_PER_PASS = Integer.getInteger("steps", 2);

    private final TreeEnsemble ensemble;
    private final TraversalTrees trees;
    private final NodeTable nodes;
    private final RowTile tile;
    private final InputMatrix matrix;
    private final double[] sums = new double[InputMatrix.MAX_ROW_COUNT];
    private final int[] nodeBySlot = new int[SLOT_COUNT];
    private final int[] activeSlots = new int[SLOT_COUNT];
    private final double[] rowInputs;

    TraversalTreeScorer(TreeEnsemble ensemble, TraversalTrees trees) {
        this.ensemble = ensemble;
        this.trees = trees;
        nodes = trees.nodes;
        tile = new RowTile(ensemble.getSignature(), InputMatrix.MAX_ROW_COUNT);
        matrix = new InputMatrix(trees.layout, ensemble.precision());
        rowInputs = new double[ensemble.inputs().size()];
    }

    @Override
    public void scoreBatch(ColumnBatch batch, float[] scores) {
        tile.moveToFirst(batch);
        do {
            scoreTile(scores);
        } while (tile.moveToNext());
    }

    private void scoreTile(float[] scores) {
        int rowCount = tile.getRowCount();
        int rowBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount - 1);
        int groupSize = SLOT_COUNT >> rowBitCount;
        matrix.decodeTile(tile);
        Arrays.fill(sums, 0, rowCount, ensemble.baseScore());
        for (int firstTree = 0; firstTree < nodes.getTreeCount(); firstTree += groupSize) {
            int treeCount = Math.min(groupSize, nodes.getTreeCount() - firstTree);
            for (int tree = 0; tree < treeCount; tree++) {
                startCursors(nodes.getRoot(firstTree + tree), tree << rowBitCount, tree * rowCount, rowCount);
            }
            int activeCount = treeCount * rowCount;
            while (activeCount > 0) {
                activeCount = advanceCursors(activeCount, (1 << rowBitCount) - 1);
            }
            for (int tree = 0; tree < treeCount; tree++) {
                addLeaves(tree << rowBitCount, rowCount);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            scores[tile.getFirstRow() + row] = ensemble.link().apply(sums[row]);
        }
    }

    private void startCursors(int root, int firstSlot, int firstActiveIndex, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            nodeBySlot[firstSlot + row] = root;
            activeSlots[firstActiveIndex + row] = firstSlot + row;
        }
    }

    /** Advances the active cursors, keeps those that have not reached a leaf, and returns their number. */
    private int advanceCursors(int activeCount, int rowMask) {
        int remainingCount = 0;
        for (int index = 0; index < activeCount; index++) {
            int slot = activeSlots[index];
            int node = nodeBySlot[slot];
            for (int step = 0; step < STEPS_PER_PASS; step++) {
                node = selectChild(node, slot & rowMask);
            }
            nodeBySlot[slot] = node;
            activeSlots[remainingCount] = slot;
            remainingCount += (node - nodes.getChild(node, 0)) >>> 31;
        }
        return remainingCount;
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

    private void addLeaves(int firstSlot, int rowCount) {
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
