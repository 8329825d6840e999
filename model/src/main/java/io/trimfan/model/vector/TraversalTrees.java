package io.trimfan.model.vector;

import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;

/**
 * An ensemble compiled for {@link TraversalTreeScorer}. Immutable.
 *
 * <p>A node's tag is the offset of a column in the {@link InputMatrix}, and its operand is a threshold: the sign of
 * {@code threshold - value} is the outcome. A leaf has its value as threshold and reads the column of negative
 * infinities, so it selects itself.
 *
 * <p>Any other node is irregular: its tag is the complement of the offset, and its operand an index into {@link
 * #irregularNodes}.
 */
final class TraversalTrees {
    /** A categorical split, a linear leaf, or a node whose threshold or value is not finite. */
    record IrregularNode(TreeNode source, DoublePredicate goesLeft) {}

    final InputMatrix.Layout layout;
    final NodeTable nodes;
    final List<IrregularNode> irregularNodes = new ArrayList<>();

    TraversalTrees(TreeEnsemble ensemble) {
        layout = new InputMatrix.Layout(InputColumn.compileInputs(ensemble));
        nodes = new NodeTable(ensemble.trees(), (node, _) -> encodeNode(node));
    }

    private NodeTable.Entry encodeNode(TreeNode node) {
        if (node instanceof TreeNode.Split split) {
            int offset = layout.addColumn(split.inputIndex(), split.missingGoesLeft());
            if (split instanceof TreeNode.NumericSplit numeric && numeric.threshold() > Double.NEGATIVE_INFINITY) {
                // Adding 0.0 replaces -0.0, whose difference from 0.0 has a negative sign.
                double threshold = Math.min(numeric.threshold(), Double.MAX_VALUE) + 0.0;
                return new NodeTable.Entry(Double.doubleToRawLongBits(threshold), offset, false);
            }
            return addIrregularNode(split, offset, CategoryPredicate.compilePredicate(split));
        }
        if (node instanceof TreeNode.Leaf(double value) && Double.isFinite(value)) {
            return new NodeTable.Entry(Double.doubleToRawLongBits(value), InputMatrix.NEGATIVE_INFINITY_OFFSET, false);
        }
        if (node instanceof TreeNode.LinearLeaf leaf) {
            leaf.inputIndexes().forEach(inputIndex -> layout.addColumn(inputIndex, true));
        }
        return addIrregularNode(node, InputMatrix.NEGATIVE_INFINITY_OFFSET, _ -> true);
    }

    private NodeTable.Entry addIrregularNode(TreeNode source, int offset, DoublePredicate goesLeft) {
        irregularNodes.add(new IrregularNode(source, goesLeft));
        return new NodeTable.Entry(irregularNodes.size() - 1, ~offset, false);
    }
}
