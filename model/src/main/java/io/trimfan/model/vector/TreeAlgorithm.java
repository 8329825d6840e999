package io.trimfan.model.vector;

import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeNode;

/** The ways to score a tree ensemble. They return equal scores; journal/tree-scoring.md compares their speed. */
public enum TreeAlgorithm {
    /** Compares a whole payload column at each split that rows reach. It suits models with few splits per input. */
    SCAN,

    /** Builds a bitmap index of each input, and answers every split from it. It suits many splits per input. */
    INDEX,

    /** Evaluates every split for all rows, on a bit mask of leaves per row. It suits many small trees. */
    MASK,
    /** Follows each row's path in scalar code. It suits small batches, and only it supports linear leaves. */
    TRAVERSAL;

    boolean supportsEnsemble(TreeEnsemble ensemble) {
        return this == TRAVERSAL || ensemble.trees().stream().allMatch(TreeAlgorithm::hasConstantLeaves);
    }

    private static boolean hasConstantLeaves(TreeNode node) {
        return node instanceof TreeNode.Split split
                ? hasConstantLeaves(split.left()) && hasConstantLeaves(split.right())
                : node instanceof TreeNode.Leaf;
    }
}
