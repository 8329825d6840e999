package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.FLOAT;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.WordLayout;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeNode;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * A float32 ensemble compiled for {@link WordTreeScorer}. Immutable.
 *
 * <p>A row's candidates for its leaf are the bits of an int, from the lowest. Each split whose comparison holds clears the
 * leaves of its other child, in any order, and the first remaining leaf is the row's. A tree with too many leaves becomes several
 * <em>subtrees</em>. The splits above one are its <em>guards</em>, which send other rows to a last leaf of -0.0. Adding that
 * changes no sum.
 */
final class MaskTrees {
    /** {@link WordKernels#addTrees} selects a leaf's value from at most four vectors. */
    static final int MAX_LEAF_COUNT = Math.min(Integer.SIZE, 4 * Species.INT_LANE_COUNT);

    static final int GUARD_LEAF = 1 << (MAX_LEAF_COUNT - 1);
    static final int LEAF_TABLE_SIZE = MAX_LEAF_COUNT * Float.BYTES;

    /** In larger trees, {@link ScanTreeScorer} gains more by skipping the subtrees that no row reaches. */
    private static final int MAX_TREE_LEAF_COUNT = 256;

    /** A split on a user or context feature. The masks are the leaves that remain after each outcome. */
    record RequestSplit(int subtree, int tag, long operand, int outcome0Mask, int outcome1Mask) {
        int getMask(int outcome) {
            return outcome == 0 ? outcome0Mask : outcome1Mask;
        }
    }

    /** Keeps only {@code keptLeaves} in the rows where {@code element + addend > bound}, with the element in an int's high bits. */
    record RowSplit(int subtree, int inputIndex, int addend, int bound, int keptLeaves) {
        RowSplit withLeaves(int newSubtree, int newKeptLeaves) {
            return new RowSplit(newSubtree, inputIndex, addend, bound, newKeptLeaves);
        }

        /** This rotation of the ints makes those up to the bound the highest ones. It requires a bound below the maximum. */
        RowSplit negateComparison() {
            int rotation = Integer.MAX_VALUE - bound;
            return new RowSplit(subtree, inputIndex, addend + rotation, Integer.MAX_VALUE + rotation, keptLeaves);
        }
    }

    private record Guard(int node, int outcome) {}

    final ScanTrees source;
    final RequestComparisons comparisons;
    final RequestSplit[] predicateSplits;

    /** In the order of their subtrees. */
    final List<RowSplit> rowSplits = new ArrayList<>();

    final int[] rowSplitSubtrees;

    /** The nullable inputs that row splits read. */
    final int[] nullableInputs;

    /** By subtree, all of its leaves; and {@link #GUARD_LEAF} if that is its guards' leaf, or else 0. */
    final int[] allLeaves;

    final int[] guardLeaves;

    /** By subtree, {@link #MAX_LEAF_COUNT} floats. */
    final MemorySegment leafValues;

    private final NodeTable nodes;
    private final List<RequestSplit> requestSplits = new ArrayList<>();
    private final List<Subtree> subtrees = new ArrayList<>();

    private static final class Subtree {
        final float[] values = new float[MAX_LEAF_COUNT];
        int leafCount;
        int leaves;
        int guardLeaf;
    }

    /** Requires {@link #supportsEnsemble}. */
    MaskTrees(ScanTrees source) {
        this.source = source;
        nodes = source.nodes;
        for (int tree = 0; tree < nodes.getTreeCount(); tree++) {
            addSubtrees(nodes.getRoot(tree), new ArrayList<>());
        }
        // Consecutive splits then read adjacent values, and update different subtrees.
        requestSplits.sort(Comparator.comparingInt(split -> source.featureIndexes[ScanTrees.getInputIndex(split.tag)]));
        Predicate<RequestSplit> usesPredicate = split -> (split.tag & ScanTrees.USES_PREDICATE) != 0;
        predicateSplits = requestSplits.stream().filter(usesPredicate).toArray(RequestSplit[]::new);
        comparisons = new RequestComparisons(
                requestSplits.stream().filter(usesPredicate.negate()).toList(), source);
        requestSplits.clear();
        rowSplitSubtrees = rowSplits.stream().mapToInt(RowSplit::subtree).toArray();
        nullableInputs = rowSplits.stream()
                .map(RowSplit::inputIndex)
                .filter(input -> source.inputs[input].nullable())
                .distinct()
                .sorted(Comparator.comparingInt(input -> source.featureIndexes[input]))
                .mapToInt(Integer::intValue)
                .toArray();
        allLeaves = subtrees.stream().mapToInt(subtree -> subtree.leaves).toArray();
        guardLeaves = subtrees.stream().mapToInt(subtree -> subtree.guardLeaf).toArray();
        leafValues = NativeMemory.allocateAligned((long) subtrees.size() * LEAF_TABLE_SIZE);
        for (int index = 0; index < subtrees.size(); index++) {
            MemorySegment.copy(
                    subtrees.get(index).values, 0, leafValues, FLOAT, (long) index * LEAF_TABLE_SIZE, MAX_LEAF_COUNT);
        }
    }

    /** Also excludes trees so unbalanced that guards would outnumber their splits. */
    static boolean supportsEnsemble(TreeEnsemble ensemble, ScanTrees trees) {
        return ensemble.precision() == Precision.FLOAT32
                && trees.maxLeafCount <= MAX_TREE_LEAF_COUNT
                && !trees.hasCandidatePredicates()
                && ensemble.trees().stream()
                                .mapToLong(tree -> countGuards(tree, 0) - tree.countLeaves())
                                .sum()
                        <= 0;
    }

    private static long countGuards(TreeNode node, int depth) {
        return node instanceof TreeNode.Split split && !fitsSubtree(node.countLeaves(), depth)
                ? countGuards(split.left(), depth + 1) + countGuards(split.right(), depth + 1)
                : depth;
    }

    private static boolean fitsSubtree(int leafCount, int guardCount) {
        return leafCount + Math.min(guardCount, 1) <= MAX_LEAF_COUNT;
    }

    /** The kernel indexes a subtree's values by the biased exponent of {@code 2^leaf}. */
    private static int getValueIndex(int leaf) {
        return (leaf + Float.MAX_EXPONENT) % MAX_LEAF_COUNT;
    }

    private void addSubtrees(int node, List<Guard> guards) {
        if (!fitsSubtree(countLeaves(node), guards.size())) {
            for (int outcome = 0; outcome <= 1; outcome++) {
                if (isPossible(node, outcome)) {
                    guards.add(new Guard(node, outcome));
                    addSubtrees(nodes.getChild(node, outcome), guards);
                    guards.removeLast();
                }
            }
            return;
        }
        Subtree subtree = new Subtree();
        subtrees.add(subtree);
        subtree.leaves = addNode(node, subtree);
        if (!guards.isEmpty()) {
            subtree.guardLeaf = GUARD_LEAF;
            subtree.leaves |= GUARD_LEAF;
            subtree.values[getValueIndex(MAX_LEAF_COUNT - 1)] = -0.0f;
            guards.forEach(this::addGuard);
        }
    }

    private void addGuard(Guard guard) {
        if (!isRowSplit(guard.node)) {
            addRequestSplit(guard.node, guard.outcome == 0 ? -1 : GUARD_LEAF, guard.outcome == 1 ? -1 : GUARD_LEAF);
            return;
        }
        RowSplit split = encodeComparison(guard.node).withLeaves(subtrees.size() - 1, GUARD_LEAF);
        rowSplits.add(guard.outcome == getHighOutcome(guard.node) ? split.negateComparison() : split);
    }

    /** Numbers the leaves below {@code node}, adds its splits, and returns those leaves. */
    private int addNode(int node, Subtree subtree) {
        if (isLeaf(node)) {
            subtree.values[getValueIndex(subtree.leafCount)] = (float) Double.longBitsToDouble(nodes.getOperand(node));
            return 1 << subtree.leafCount++;
        }
        int highOutcome = isRowSplit(node) ? getHighOutcome(node) : 1;
        int low = addNode(nodes.getChild(node, 1 - highOutcome), subtree);
        int high = addNode(nodes.getChild(node, highOutcome), subtree);
        if (isRowSplit(node)) {
            rowSplits.add(encodeComparison(node).withLeaves(subtrees.size() - 1, ~low));
        } else {
            addRequestSplit(node, ~high, ~low);
        }
        return low | high;
    }

    private void addRequestSplit(int node, int outcome0Mask, int outcome1Mask) {
        requestSplits.add(new RequestSplit(
                subtrees.size() - 1, nodes.getTag(node), nodes.getOperand(node), outcome0Mask, outcome1Mask));
    }

    /** Returns the comparison that holds for the outcome {@link #getHighOutcome}. */
    private RowSplit encodeComparison(int node) {
        int tag = nodes.getTag(node);
        int paddingBitCount = WordLayout.getPaddingBitCount(ScanTrees.getByteWidth(tag));
        int flipsSign = ScanTrees.getFlipMask(tag) == 0 ? 0 : 1;
        int bound = (int) nodes.getOperand(node);
        int addend;
        if ((tag & ScanTrees.NULLABLE) == 0) {
            // The low bits belong to other elements, and must not affect the comparison.
            addend = flipsSign << (Integer.SIZE - 1);
            bound = ~(~bound << paddingBitCount);
        } else {
            // Adding 1 wraps NULL_WORD to the lowest int.
            addend = ScanTrees.getNullOutcome(tag) ^ getHighOutcome(node);
            bound = (((bound + flipsSign) ^ -flipsSign) << paddingBitCount) + addend;
        }
        return new RowSplit(0, ScanTrees.getInputIndex(tag), addend, bound, 0);
    }

    /** Nullable words are ordered, so the negative values of greater magnitude than the bound are the low ones. */
    private int getHighOutcome(int node) {
        int tag = nodes.getTag(node);
        return (tag & ScanTrees.NULLABLE) != 0 && ScanTrees.getFlipMask(tag) != 0 ? 0 : 1;
    }

    private boolean isPossible(int node, int outcome) {
        return !isRowSplit(node)
                || outcome != getHighOutcome(node)
                || encodeComparison(node).bound != Integer.MAX_VALUE;
    }

    private int countLeaves(int node) {
        return isLeaf(node) ? 1 : countLeaves(nodes.getChild(node, 0)) + countLeaves(nodes.getChild(node, 1));
    }

    private boolean isLeaf(int node) {
        return ScanTrees.getList(nodes.getTag(node)) >= ScanTrees.SPLIT_LIST_COUNT;
    }

    private boolean isRowSplit(int node) {
        return (nodes.getTag(node) & ScanTrees.PER_CANDIDATE) != 0;
    }
}
