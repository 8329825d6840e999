package io.trimfan.model.vector;

import io.trimfan.core.Bytes;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeNode;

/**
 * Scores trees by {@link TreeAlgorithm#SCAN}: one depth-first pass per tree, with a bitset of the rows at each node.
 *
 * <p>A split on a user or context feature is one scalar comparison, and a subtree without rows is never visited.
 */
final class ScanTreeScorer extends TreeScorer {
    private final NodeTable nodes;
    private final RowSets rowSets;
    private final SplitEvaluator evaluator;
    private final LeafAccumulator accumulator;
    private final long[] allRows = new long[RowSets.WORD_COUNT];

    // A stack of the subtrees that have rows and are not visited yet.
    private final int[] pendingNodes = new int[TreeNode.MAX_DEPTH];
    private final int[] pendingRowSets = new int[TreeNode.MAX_DEPTH];

    ScanTreeScorer(TreeEnsemble ensemble, ScanTrees trees) {
        super(ensemble, RowSets.MAX_ROW_COUNT);
        nodes = trees.nodes;
        rowSets = new RowSets(trees.maxLeafCount);
        evaluator = new SplitEvaluator(trees, tile);
        accumulator = new LeafAccumulator(rowSets, ensemble.precision());
    }

    @Override
    void sumTrees(double[] sums) {
        int rowCount = tile.getRowCount();
        for (int word = 0; word < allRows.length; word++) {
            allRows[word] = Bytes.getLowMask(Math.max(rowCount - word * Long.SIZE, 0));
        }
        // In a batch of one row, every column is a scalar.
        int columnFlag = tile.getBatch().getRowCount() > 1 ? ScanTrees.PER_CANDIDATE : 0;
        nodes.prefetchNodes();
        accumulator.resetSums(ensemble.baseScore(), rowCount);
        for (int treeIndex = 0; treeIndex < nodes.getTreeCount(); treeIndex++) {
            addTree(nodes.getRoot(treeIndex), columnFlag);
            accumulator.flushLeaves();
        }
        accumulator.copySums(sums, rowCount);
    }

    private void addTree(int root, int columnFlag) {
        int node = root;
        int rowSet = rowSets.resetSets(allRows);
        int pendingCount = 0;
        while (true) {
            int tag = nodes.getTag(node);
            long operand = nodes.getOperand(node);
            if ((tag & ScanTrees.LEAF) != 0) {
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
