package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeNode;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * An ensemble of constant leaves compiled for {@link WordTreeScorer}. Immutable.
 *
 * <p>A row's candidates for its leaf are the bits of an int, from the lowest. Each split whose comparison holds clears the
 * leaves of its other child, in any order, and the first remaining leaf is the row's. A tree with too many leaves becomes several
 * <em>subtrees</em>. The splits above one are its <em>guards</em>, which send other rows to a last leaf of -0.0. Adding that
 * changes no sum.
 *
 * <p>A split that no word column can answer tests ranges or bitsets of {@link BinnedInputs} instead.
 */
final class MaskTrees {
    /** {@link WordKernels#addLeaves} selects a leaf's value from at most four vectors. */
    static final int MAX_LEAF_COUNT = Math.min(Integer.SIZE, 4 * Species.INT_LANE_COUNT);

    static final int GUARD_LEAF = 1 << (MAX_LEAF_COUNT - 1);
    static final int LEAF_TABLE_SIZE = MAX_LEAF_COUNT * Float.BYTES;

    /** The number of range tests that cost as much as the test of one chunk. */
    static final int RANGES_PER_BITSET = 2;

    /** In larger trees, {@link ScanTreeScorer} gains more by skipping the subtrees that no row reaches. */
    private static final int MAX_TREE_LEAF_COUNT = 256;

    /** A split on a user or context feature. The masks are the leaves that remain after each outcome. */
    record RequestSplit(int subtree, int tag, long operand, int outcome0Mask, int outcome1Mask) {
        int getMask(int outcome) {
            return outcome == 0 ? outcome0Mask : outcome1Mask;
        }
    }

    /**
     * Keeps only {@code keptLeaves} in the rows where {@code element + addend > bound}, with the element in an int's high bits.
     *
     * @param column the index of an input, or the number of inputs plus a column of {@link BinnedInputs}
     */
    private record RowSplit(int subtree, int column, int addend, int bound, int keptLeaves) {
        RowSplit withLeaves(int newSubtree, int newKeptLeaves) {
            return new RowSplit(newSubtree, column, addend, bound, newKeptLeaves);
        }

        /** This rotation of the ints makes those up to the bound the highest ones. It requires a bound below the maximum. */
        RowSplit negateComparison() {
            int rotation = Integer.MAX_VALUE - bound;
            return new RowSplit(subtree, column, addend + rotation, Integer.MAX_VALUE + rotation, keptLeaves);
        }

        /** In the order of {@link WordKernels#applySplits}. */
        IntStream streamFields() {
            return IntStream.of(column, addend, bound, keptLeaves);
        }
    }

    /** Keeps only {@code keptLeaves} in the rows whose bin is in {@code bitset}, which covers one chunk. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record SetSplit(int binColumn, int chunk, int keptLeaves, int[] bitset) {
        /** In the order of {@link WordKernels#applySetSplits}. */
        IntStream streamFields() {
            int offset = Math.multiplyExact(binColumn, WordLayout.COLUMN_SIZE);
            return IntStream.concat(
                    IntStream.of(offset, offset + (1 + chunk) * WordLayout.COLUMN_SIZE, keptLeaves),
                    Arrays.stream(bitset));
        }
    }

    private record Guard(int node, int outcome) {}

    final ScanTrees source;
    final RequestComparisons comparisons;
    final RequestSplit[] predicateSplits;

    final BinnedInputs binnedInputs;

    // The row splits in the order of their subtrees: the fields of each, and its subtree.
    final int[] splitFields;
    final int[] splitSubtrees;

    // The fields of each SetSplit; and by subtree the index of its first, followed by their end.
    final int[] setSplitFields;
    final int[] setSplitStarts;

    /** The nullable inputs that row splits read. */
    final int[] nullableInputs;

    /** By subtree, all of its leaves; and {@link #GUARD_LEAF} if that is its guards' leaf, or else 0. */
    final int[] allLeaves;

    final int[] guardLeaves;

    /** By subtree, {@link #MAX_LEAF_COUNT} values of the ensemble's precision. */
    final MemorySegment leafValues;

    private final NodeTable nodes;
    private final List<RowSplit> rowSplits = new ArrayList<>();
    private final List<RequestSplit> requestSplits = new ArrayList<>();
    private final List<Subtree> subtrees = new ArrayList<>();

    private static final class Subtree {
        final double[] values = new double[MAX_LEAF_COUNT];
        final List<SetSplit> setSplits = new ArrayList<>();
        int leafCount;
        int leaves;
        int guardLeaf;
    }

    MaskTrees(TreeEnsemble ensemble, ScanTrees source) {
        this.source = source;
        binnedInputs = new BinnedInputs(ensemble, source.inputs);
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
        splitFields = rowSplits.stream().flatMapToInt(RowSplit::streamFields).toArray();
        splitSubtrees = rowSplits.stream().mapToInt(RowSplit::subtree).toArray();
        setSplitFields = subtrees.stream()
                .flatMap(subtree -> subtree.setSplits.stream())
                .flatMapToInt(SetSplit::streamFields)
                .toArray();
        setSplitStarts = new int[subtrees.size() + 1];
        for (int index = 0; index < subtrees.size(); index++) {
            setSplitStarts[index + 1] =
                    setSplitStarts[index] + subtrees.get(index).setSplits.size() * WordKernels.SET_SPLIT_LENGTH;
        }
        nullableInputs = rowSplits.stream()
                .map(RowSplit::column)
                .filter(column -> column < source.inputs.length && source.inputs[column].nullable())
                .distinct()
                .sorted(Comparator.comparingInt(input -> source.featureIndexes[input]))
                .mapToInt(Integer::intValue)
                .toArray();
        allLeaves = subtrees.stream().mapToInt(subtree -> subtree.leaves).toArray();
        guardLeaves = subtrees.stream().mapToInt(subtree -> subtree.guardLeaf).toArray();
        leafValues = encodeLeafValues(ensemble.precision());
        rowSplits.clear();
        subtrees.clear();
    }

    /**
     * Whether a {@link WordBatch} costs less with these trees than its tiles do with {@code trees}. That excludes trees so
     * unbalanced that guards would outnumber their splits.
     */
    static boolean replacesScan(TreeEnsemble ensemble, ScanTrees trees) {
        return WordLayout.supportsSignature(ensemble.getSignature())
                && trees.maxLeafCount <= MAX_TREE_LEAF_COUNT
                && !trees.hasCandidatePredicates()
                && ensemble.trees().stream()
                                .mapToLong(tree -> countGuards(tree, 0) - tree.countLeaves())
                                .sum()
                        <= 0;
    }

    static int countSubtrees(TreeNode node, int depth) {
        return node instanceof TreeNode.Split split && !fitsSubtree(node.countLeaves(), depth)
                ? countSubtrees(split.left(), depth + 1) + countSubtrees(split.right(), depth + 1)
                : 1;
    }

    static long countGuards(TreeNode node, int depth) {
        return node instanceof TreeNode.Split split && !fitsSubtree(node.countLeaves(), depth)
                ? countGuards(split.left(), depth + 1) + countGuards(split.right(), depth + 1)
                : depth;
    }

    private static boolean fitsSubtree(int leafCount, int guardCount) {
        return leafCount + Math.min(guardCount, 1) <= MAX_LEAF_COUNT;
    }

    private MemorySegment encodeLeafValues(Precision precision) {
        boolean isFloat32 = precision == Precision.FLOAT32;
        MemorySegment tables = NativeMemory.allocateAligned((isFloat32 ? 1L : 2L) * subtrees.size() * LEAF_TABLE_SIZE);
        long firstIndex = 0;
        for (Subtree subtree : subtrees) {
            for (int leaf = 0; leaf < MAX_LEAF_COUNT; leaf++) {
                if (isFloat32) {
                    // The vector kernel indexes a table by the biased exponent of 2^leaf.
                    int index = (leaf + Float.MAX_EXPONENT) % MAX_LEAF_COUNT;
                    tables.setAtIndex(FLOAT, firstIndex + index, (float) subtree.values[leaf]);
                } else {
                    tables.setAtIndex(JAVA_DOUBLE, firstIndex + leaf, subtree.values[leaf]);
                }
            }
            firstIndex += MAX_LEAF_COUNT;
        }
        return tables;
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
            subtree.values[MAX_LEAF_COUNT - 1] = -0.0;
            guards.forEach(this::addGuard);
        }
    }

    private void addGuard(Guard guard) {
        if (!isRowSplit(guard.node)) {
            addRequestSplit(guard.node, guard.outcome == 0 ? -1 : GUARD_LEAF, guard.outcome == 1 ? -1 : GUARD_LEAF);
            return;
        }
        addRowSplits(guard.node, 1 - guard.outcome, GUARD_LEAF);
    }

    /** Numbers the leaves below {@code node}, adds its splits, and returns those leaves. */
    private int addNode(int node, Subtree subtree) {
        if (isLeaf(node)) {
            subtree.values[subtree.leafCount] = Double.longBitsToDouble(nodes.getOperand(node));
            return 1 << subtree.leafCount++;
        }
        int highOutcome = isRowSplit(node) ? getHighOutcome(node) : 1;
        int low = addNode(nodes.getChild(node, 1 - highOutcome), subtree);
        int high = addNode(nodes.getChild(node, highOutcome), subtree);
        if (isRowSplit(node)) {
            addRowSplits(node, highOutcome, ~low);
        } else {
            addRequestSplit(node, ~high, ~low);
        }
        return low | high;
    }

    /** Keeps only {@code keptLeaves} of the latest subtree in the rows with {@code outcome}. */
    private void addRowSplits(int node, int outcome, int keptLeaves) {
        int subtree = subtrees.size() - 1;
        if (!isBinned(node)) {
            RowSplit split = encodeComparison(node).withLeaves(subtree, keptLeaves);
            rowSplits.add(outcome == getHighOutcome(node) ? split : split.negateComparison());
            return;
        }
        int binColumn = binnedInputs.getBinColumn(getSplit(node));
        List<BinnedInputs.BinRange> ranges = listRanges(node, outcome);
        if (getSplit(node) instanceof TreeNode.CategoricalSplit) {
            Map<Integer, int[]> bitsets = BinnedInputs.createBitsets(ranges);
            if (bitsets.size() * RANGES_PER_BITSET < ranges.size()) {
                bitsets.forEach((chunk, bitset) ->
                        subtrees.getLast().setSplits.add(new SetSplit(binColumn, chunk, keptLeaves, bitset)));
                return;
            }
        }
        int column = source.inputs.length + binColumn;
        for (BinnedInputs.BinRange range : ranges) {
            // The addend rotates the range to the highest ints.
            int addend = Integer.MAX_VALUE - (range.end() - 1);
            rowSplits.add(new RowSplit(subtree, column, addend, range.first() - 1 + addend, keptLeaves));
        }
    }

    @SuppressWarnings("ReferenceEquality") // Either child serves if both are one instance.
    private List<BinnedInputs.BinRange> listRanges(int node, int outcome) {
        TreeNode.Split split = getSplit(node);
        return binnedInputs.listRanges(split, source.getSourceNode(nodes.getChild(node, outcome)) == split.left());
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
        if (isBinned(node)) {
            return listRanges(node, 0).size() < listRanges(node, 1).size() ? 0 : 1;
        }
        int tag = nodes.getTag(node);
        return (tag & ScanTrees.NULLABLE) != 0 && ScanTrees.getFlipMask(tag) != 0 ? 0 : 1;
    }

    private boolean isPossible(int node, int outcome) {
        return !isRowSplit(node)
                || isBinned(node)
                || outcome != getHighOutcome(node)
                || encodeComparison(node).bound != Integer.MAX_VALUE;
    }

    private int countLeaves(int node) {
        return isLeaf(node) ? 1 : countLeaves(nodes.getChild(node, 0)) + countLeaves(nodes.getChild(node, 1));
    }

    private boolean isLeaf(int node) {
        return ScanTrees.getList(nodes.getTag(node)) >= ScanTrees.SPLIT_LIST_COUNT;
    }

    private TreeNode.Split getSplit(int node) {
        return (TreeNode.Split) source.getSourceNode(node);
    }

    private boolean isBinned(int node) {
        return binnedInputs.containsSplit(getSplit(node));
    }

    private boolean isRowSplit(int node) {
        return (nodes.getTag(node) & ScanTrees.PER_CANDIDATE) != 0;
    }
}
