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
 * <p>A node's tag holds the flags below, then log2 of the element width, then the input index. Its operand is the value
 * of a leaf, the index of a predicate, or the bound of a {@link BitsComparison}.
 */
final class ScanTrees {
    static final int NULL_MATCHES = 1;
    static final int FLIPS_SIGN = 1 << 1;
    static final int LEAF = 1 << 2;
    static final int PER_CANDIDATE = 1 << 3;

    /** The split is no {@link BitsComparison}. A predicate on the decoded value tells whether a row matches. */
    static final int USES_PREDICATE = 1 << 4;

    private static final int WIDTH_SHIFT = 5;
    private static final int INPUT_SHIFT = 7;

    final NodeTable nodes;
    final InputColumn[] inputs;
    final List<DoublePredicate> predicates = new ArrayList<>();
    final int maxLeafCount;

    // The two fields of inputs that every split reads, in fewer cache lines.
    final int[] featureIndexes;
    final int[] elementIndexes;

    ScanTrees(TreeEnsemble ensemble) {
        inputs = InputColumn.compileInputs(ensemble);
        featureIndexes =
                Arrays.stream(inputs).mapToInt(InputColumn::featureIndex).toArray();
        elementIndexes =
                Arrays.stream(inputs).mapToInt(InputColumn::elementIndex).toArray();
        maxLeafCount =
                ensemble.trees().stream().mapToInt(TreeNode::countLeaves).max().orElse(1);
        nodes = new NodeTable(ensemble.trees(), this::encodeNode);
    }

    static int getInputIndex(int tag) {
        return tag >>> INPUT_SHIFT;
    }

    static int getByteWidth(int tag) {
        return 1 << ((tag >>> WIDTH_SHIFT) & 3);
    }

    /** Returns the mask that a split applies to sign-extended elements with XOR before it compares them. */
    static long getFlipMask(int tag) {
        return BitsComparison.getSignMask(getByteWidth(tag)) & -((tag & FLIPS_SIGN) / FLIPS_SIGN);
    }

    private NodeTable.Entry encodeNode(TreeNode node) {
        if (!(node instanceof TreeNode.Split split)) {
            return new NodeTable.Entry(Double.doubleToRawLongBits(((TreeNode.Leaf) node).value()), LEAF, false);
        }
        InputColumn input = inputs[split.inputIndex()];
        int tag = Math.multiplyExact(split.inputIndex(), 1 << INPUT_SHIFT)
                | (Integer.numberOfTrailingZeros(input.type().getByteWidth()) << WIDTH_SHIFT)
                | (input.perCandidate() ? PER_CANDIDATE : 0);
        if (split instanceof TreeNode.NumericSplit numeric && input.isMonotonic()) {
            BitsComparison comparison = BitsComparison.of(input, numeric);
            tag |= comparison.flipsSign() ? FLIPS_SIGN : 0;
            tag |= split.missingGoesLeft() == comparison.matchGoesLeft() ? NULL_MATCHES : 0;
            return new NodeTable.Entry(comparison.bound(), tag, comparison.matchGoesLeft());
        }
        predicates.add(CategoryPredicate.compilePredicate(split));
        tag |= USES_PREDICATE | (split.missingGoesLeft() ? NULL_MATCHES : 0);
        return new NodeTable.Entry(predicates.size() - 1, tag, true);
    }
}
