package io.trimfan.microbench.scoring;

import io.trimfan.model.tree.TreeNode;
import java.util.ArrayList;
import java.util.List;

/** One tree of numeric splits and constant leaves in breadth-first order. A leaf is its own left child. */
final class NodeArrays {
    final int depth;
    final int[] inputIndexes;
    final int[] leftChildren;
    final boolean[] missingGoesLeft;

    /** The threshold of a split, or the value of a leaf. */
    final float[] values;

    NodeArrays(TreeNode root) {
        depth = root.computeDepth();
        int nodeCount = 2 * root.countLeaves() - 1;
        inputIndexes = new int[nodeCount];
        leftChildren = new int[nodeCount];
        missingGoesLeft = new boolean[nodeCount];
        values = new float[nodeCount];
        List<TreeNode> nodes = new ArrayList<>(List.of(root));
        for (int node = 0; node < nodeCount; node++) {
            if (nodes.get(node) instanceof TreeNode.NumericSplit split) {
                inputIndexes[node] = split.inputIndex();
                leftChildren[node] = nodes.size();
                missingGoesLeft[node] = split.missingGoesLeft();
                values[node] = DenseInputs.getThreshold(split);
                nodes.add(split.left());
                nodes.add(split.right());
            } else {
                leftChildren[node] = node;
                values[node] = (float) ((TreeNode.Leaf) nodes.get(node)).value();
            }
        }
    }

    boolean isLeaf(int node) {
        return leftChildren[node] == node;
    }
}
