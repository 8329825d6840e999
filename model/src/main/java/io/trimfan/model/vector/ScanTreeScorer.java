package io.trimfan.model.vector;

import static io.trimfan.model.vector.NodeLists.END;
import static io.trimfan.model.vector.ScanTrees.SPLIT_LIST_COUNT;

import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.TreeEnsemble;
import java.util.Arrays;

/**
 * Scores trees by {@link TreeAlgorithm#SCAN}, with a bitset of the rows at each node. A split on a user or context
 * feature is one scalar comparison, and a subtree without rows is never visited.
 *
 * <p>A group of trees descends together. Its reached splits wait in one list per column type, and each step is a short
 * loop over many splits of a list. The CPU predicts those loops and overlaps their cache misses, which it cannot do in
 * a depth-first descent. See journal/cold-scoring.md.
 */
final class ScanTreeScorer extends TreeScorer {
    private static final int MAX_VISIT_COUNT = 24;

    private final ScanTrees trees;
    private final NodeTable nodes;
    private final NodeLists lists;
    private final RowSets rowSets;
    private final SplitEvaluator evaluator;
    private final LeafAccumulator accumulator;
    private final SplitVisit[] visits = new SplitVisit[MAX_VISIT_COUNT];
    private int visitCount;

    ScanTreeScorer(TreeEnsemble ensemble, ScanTrees trees) {
        super(ensemble, trees.inputs, RowSets.MAX_ROW_COUNT);
        this.trees = trees;
        nodes = trees.nodes;
        lists = new NodeLists(nodes, 2 * trees.maxGroupLeafCount);
        rowSets = new RowSets(trees.maxGroupLeafCount);
        evaluator = new SplitEvaluator(trees, tile, rowSets);
        accumulator = new LeafAccumulator(rowSets, ensemble.precision());
        Arrays.setAll(visits, _ -> new SplitVisit());
    }

    @Override
    void sumTrees(TiledBatch batch, double[] sums) {
        nodes.prefetchNodes();
        evaluator.prefetchLocations();
        lists.prefetchLinks();
        rowSets.setRowCount(tile.getRowCount());
        accumulator.resetSums(ensemble.baseScore(), tile.getRowCount());
        for (int firstTree = 0; firstTree < nodes.getTreeCount(); firstTree += trees.treesPerGroup) {
            addGroup(firstTree, Math.min(trees.treesPerGroup, nodes.getTreeCount() - firstTree));
            batch.reportProgress();
        }
        accumulator.copySums(sums, tile.getRowCount());
    }

    private void addGroup(int firstTree, int treeCount) {
        rowSets.releaseSets();
        for (int index = 0; index < treeCount; index++) {
            lists.addNode(nodes.getRoot(firstTree + index), rowSets.createSetOfAllRows(), 1);
        }
        descendTrees();
        for (int index = 0; index < treeCount; index++) {
            addLeaves(lists.detachList(SPLIT_LIST_COUNT + index));
        }
    }

    /** Cycles through the lists of splits until all are empty. */
    private void descendTrees() {
        // In a tile of one row, every column is a scalar.
        int columnFlag = tile.getRowCount() > 1 ? ScanTrees.PER_CANDIDATE : 0;
        int emptyListCount = 0;
        for (int list = 0; emptyListCount < SPLIT_LIST_COUNT; list = (list + 1) % SPLIT_LIST_COUNT) {
            int node = lists.detachList(list);
            emptyListCount = node == END ? emptyListCount + 1 : 0;
            while (node != END) {
                node = startVisits(node);
                if ((list & columnFlag) == 0) {
                    applyScalarSplits();
                } else {
                    evaluateColumns();
                    splitRowSets();
                }
            }
        }
    }

    /** Fills {@code visits} from a list, and returns the first node that did not fit. */
    private int startVisits(int firstNode) {
        int node = firstNode;
        for (visitCount = 0; node != END && visitCount < MAX_VISIT_COUNT; node = lists.getNext(node)) {
            SplitVisit visit = visits[visitCount++];
            visit.node = node;
            visit.rowSet = lists.getRowSet(node);
            visit.tag = nodes.getTag(node);
            visit.operand = nodes.getOperand(node);
            evaluator.locateColumn(visit);
        }
        return node;
    }

    private void applyScalarSplits() {
        for (int index = 0; index < visitCount; index++) {
            visits[index].outcome = evaluator.evaluateScalar(visits[index]);
        }
        for (int index = 0; index < visitCount; index++) {
            SplitVisit visit = visits[index];
            lists.addNode(nodes.getChild(visit.node, visit.outcome), visit.rowSet, 1);
        }
    }

    private void evaluateColumns() {
        for (int index = 0; index < visitCount; index++) {
            evaluator.evaluateColumn(visits[index]);
        }
    }

    private void splitRowSets() {
        for (int index = 0; index < visitCount; index++) {
            SplitVisit visit = visits[index];
            int matchSet = rowSets.getSpareSet();
            int nonEmptySets = rowSets.splitSet(visit.rowSet, visit.matches, visit.firstMatchBit);
            lists.addNode(nodes.getChild(visit.node, 0), visit.rowSet, nonEmptySets & 1);
            lists.addNode(nodes.getChild(visit.node, 1), matchSet, nonEmptySets >> 1);
        }
    }

    private void addLeaves(int firstNode) {
        for (int node = firstNode; node != END; node = lists.getNext(node)) {
            accumulator.addLeaf(lists.getRowSet(node), Double.longBitsToDouble(nodes.getOperand(node)));
        }
        accumulator.flushLeaves();
    }
}
