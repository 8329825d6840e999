package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnBatch;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeNode;

/**
 * Scores trees by {@link TreeAlgorithm#BITSET}: one depth-first pass per tree, with a bitset of the rows at each node.
 *
 * <p>A split on a user or context feature is one scalar comparison, and a subtree without rows is never visited.
 */
final class BitsetTreeScorer implements BatchScorer {
    private final TreeEnsemble ensemble;
    private final NodeTable nodes;
    private final RowTile tile;
    private final RowSets rowSets;
    private final SplitEvaluator evaluator;
    private final LeafAccumulator accumulator;

    // A stack of the subtrees that have rows and are not visited yet.
    private final int[] pendingNodes = new int[TreeNode.MAX_DEPTH];
    private final int[] pendingRowSets = new int[TreeNode.MAX_DEPTH];

    BitsetTreeScorer(TreeEnsemble ensemble, BitsetTrees trees) {
        this.ensemble = ensemble;
        nodes = trees.nodes;
        tile = new RowTile(ensemble.getSignature(), RowSets.MAX_ROW_COUNT);
        rowSets = new RowSets(trees.maxLeafCount);
        evaluator = new SplitEvaluator(trees, tile);
        accumulator = new LeafAccumulator(rowSets, ensemble.precision());
    }

    @Override
    public void scoreBatch(ColumnBatch batch, float[] scores) {
        // In a batch of one row, every column is a scalar.
        int columnFlag = batch.getRowCount() > 1 ? BitsetTrees.PER_CANDIDATE : 0;
        tile.moveToFirst(batch);
        do {
            accumulator.resetSums(ensemble.baseScore(), tile.getWordCount());
            for (int treeIndex = 0; treeIndex < nodes.getTreeCount(); treeIndex++) {
                addTree(nodes.getRoot(treeIndex), columnFlag);
                accumulator.flushLeaves();
            }
            for (int row = 0; row < tile.getRowCount(); row++) {
                scores[tile.getFirstRow() + row] = ensemble.link().apply(accumulator.getSum(row));
            }
        } while (tile.moveToNext());
    }

    private void addTree(int root, int columnFlag) {
        int node = root;
        int rowSet = rowSets.resetSets(tile.getRowCount());
        int pendingCount = 0;
        while (true) {
            int tag = nodes.getTag(node);
            long operand = nodes.getOperand(node);
            if ((tag & BitsetTrees.LEAF) != 0) {
                accumulator.addLeaf(rowSet, Double.longBitsToDouble(operand));
                if (pendingCount == 0) {
                    return;
                }
                node = pendingNodes[--pendingCount];
                rowSet = pendingRowSets[pendingCount];
            } else if ((tag & columnFlag) == 0) {
                node = nodes.getChild(node, evaluator.evaluateScalar(tag, operand));
            } else {
                long[] matches = evaluator.evaluateColumn(tag, operand, rowSets.getWords(), rowSet);
                int outcome = rowSets.splitSet(rowSet, matches);
                if (outcome == RowSets.SOME_MATCH) {
                    pendingNodes[pendingCount] = nodes.getChild(node, 1);
                    pendingRowSets[pendingCount++] = rowSets.getLastSet();
                    outcome = 0;
                }
                node = nodes.getChild(node, outcome);
            }
        }
    }
}
