package io.trimfan.model.vector;

import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoublePredicate;

/**
 * An ensemble of constant leaves compiled for {@link ScanTreeScorer}. Immutable.
 *
 * <p>A node's tag holds the index of its list in {@link NodeLists}, then flags, then the input index. There is a list of
 * splits per column type, and a list of leaves per tree of a group. A node's operand is the value of a leaf, the index
 * of a predicate, or the bound of a {@link BitsComparison}.
 */
final class ScanTrees {
    // The list index of a split is log2 of the element width, plus these two flags.
    static final int NULLABLE = 1 << 2;
    static final int PER_CANDIDATE = 1 << 3;
    static final int SPLIT_LIST_COUNT = 1 << 4;
    static final int LIST_COUNT = 1 << 7;

    private static final int NULL_MATCHES_SHIFT = 7;
    private static final int FLIPS_SIGN_SHIFT = 8;

    /** The split is no {@link BitsComparison}. A predicate on the decoded value tells whether a row matches. */
    static final int USES_PREDICATE = 1 << 9;

    /**
     * Leaves 22 bits for the input index. With constant leaves only splits read inputs, and splits are fewer than half
     * of {@link TreeEnsemble#MAX_NODE_COUNT}.
     */
    private static final int INPUT_SHIFT = 10;

    /** Larger groups have longer lists, but need more scratch memory. At most {@link RowSets#MAX_ROW_COUNT}. */
    private static final int TARGET_GROUP_LEAF_COUNT = 512;

    final NodeTable nodes;
    final InputColumn[] inputs;
    final List<DoublePredicate> predicates = new ArrayList<>();
    final int maxLeafCount;
    final int treesPerGroup;
    final int maxGroupLeafCount;

    // The two fields of inputs that every split reads, in fewer cache lines.
    final int[] featureIndexes;
    final int[] elementIndexes;

    /** In the order of {@link #nodes}. */
    private final List<TreeNode> sourceNodes = new ArrayList<>();

    private boolean hasCandidatePredicates;

    ScanTrees(TreeEnsemble ensemble) {
        inputs = InputColumn.compileInputs(ensemble);
        featureIndexes =
                Arrays.stream(inputs).mapToInt(InputColumn::featureIndex).toArray();
        elementIndexes =
                Arrays.stream(inputs).mapToInt(InputColumn::elementIndex).toArray();
        maxLeafCount =
                ensemble.trees().stream().mapToInt(TreeNode::countLeaves).max().orElse(1);
        treesPerGroup = Math.clamp(TARGET_GROUP_LEAF_COUNT / maxLeafCount, 1, LIST_COUNT - SPLIT_LIST_COUNT);
        maxGroupLeafCount = treesPerGroup * maxLeafCount;
        nodes = new NodeTable(ensemble.trees(), this::encodeNode);
    }

    /** Whether a split on a candidate or pair feature has {@link #USES_PREDICATE}. */
    boolean hasCandidatePredicates() {
        return hasCandidatePredicates;
    }

    TreeNode getSourceNode(int node) {
        return sourceNodes.get(node / NodeTable.WORDS_PER_NODE);
    }

    static int getList(int tag) {
        return tag & (LIST_COUNT - 1);
    }

    /** Returns 1 if a null value matches the split, or else 0. */
    static int getNullOutcome(int tag) {
        return (tag >>> NULL_MATCHES_SHIFT) & 1;
    }

    static int getInputIndex(int tag) {
        return tag >>> INPUT_SHIFT;
    }

    static int getByteWidth(int tag) {
        return 1 << (tag & (NULLABLE - 1));
    }

    /** Returns the mask that a split applies to sign-extended elements with XOR before it compares them. */
    static long getFlipMask(int tag) {
        return BitsComparison.getSignMask(getByteWidth(tag)) & -((tag >>> FLIPS_SIGN_SHIFT) & 1);
    }

    private NodeTable.Entry encodeNode(TreeNode node, int treeIndex) {
        sourceNodes.add(node);
        if (!(node instanceof TreeNode.Split split)) {
            long value = Double.doubleToRawLongBits(((TreeNode.Leaf) node).value());
            return new NodeTable.Entry(value, SPLIT_LIST_COUNT + treeIndex % treesPerGroup, false);
        }
        InputColumn input = inputs[split.inputIndex()];
        int tag = Math.unsignedMultiplyExact(split.inputIndex(), 1 << INPUT_SHIFT)
                | Integer.numberOfTrailingZeros(input.type().getByteWidth())
                | (input.nullable() ? NULLABLE : 0)
                | (input.perCandidate() ? PER_CANDIDATE : 0);
        if (split instanceof TreeNode.NumericSplit numeric && input.isMonotonic()) {
            BitsComparison comparison = BitsComparison.of(input, numeric);
            tag |= comparison.flipsSign() ? 1 << FLIPS_SIGN_SHIFT : 0;
            tag |= split.missingGoesLeft() == comparison.matchGoesLeft() ? 1 << NULL_MATCHES_SHIFT : 0;
            return new NodeTable.Entry(comparison.bound(), tag, comparison.matchGoesLeft());
        }
        hasCandidatePredicates |= input.perCandidate();
        predicates.add(CategoryPredicate.compilePredicate(split));
        tag |= USES_PREDICATE | (split.missingGoesLeft() ? 1 << NULL_MATCHES_SHIFT : 0);
        return new NodeTable.Entry(predicates.size() - 1, tag, true);
    }
}
