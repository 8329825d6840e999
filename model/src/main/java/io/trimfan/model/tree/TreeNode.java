package io.trimfan.model.tree;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.ImmutableDoubleArray;
import com.google.common.primitives.ImmutableIntArray;

/** A node of a binary decision tree. Importers enforce {@link #MAX_DEPTH}, so recursion over a tree is safe. */
public sealed interface TreeNode {
    /** The largest number of splits between a root and a leaf. */
    int MAX_DEPTH = 256;

    /** Returns the number of splits on the longest path from this node to a leaf. */
    default int computeDepth() {
        return this instanceof Split split
                ? 1 + Math.max(split.left().computeDepth(), split.right().computeDepth())
                : 0;
    }

    default int countLeaves() {
        return this instanceof Split split
                ? split.left().countLeaves() + split.right().countLeaves()
                : 1;
    }

    /** A leaf with a constant value. */
    record Leaf(double value) implements TreeNode {}

    /** A leaf whose value is a linear function of inputs, or {@code missingValue} if any of them is missing. */
    record LinearLeaf(
            double intercept, ImmutableIntArray inputIndexes, ImmutableDoubleArray coefficients, double missingValue)
            implements TreeNode {
        /** Returns the leaf's value for one row. {@code inputValues} holds all of the ensemble's inputs. */
        public double computeValue(double[] inputValues, Precision precision) {
            double sum = intercept;
            for (int i = 0; i < inputIndexes.length(); i++) {
                double value = inputValues[inputIndexes.get(i)];
                if (Double.isNaN(value)) {
                    return missingValue;
                }
                sum += coefficients.get(i) * value;
            }
            return precision.roundDouble(sum);
        }
    }

    /** An internal node, which tests one input. */
    sealed interface Split extends TreeNode {
        int inputIndex();

        boolean missingGoesLeft();

        TreeNode left();

        TreeNode right();

        /** Whether a row with this input value, which is NaN if missing, continues at {@link #left}. */
        boolean goesLeft(double value);
    }

    /** Goes left if {@code value <= threshold}. The threshold may be infinite, but is never NaN. */
    record NumericSplit(int inputIndex, double threshold, boolean missingGoesLeft, TreeNode left, TreeNode right)
            implements Split {
        @Override
        public boolean goesLeft(double value) {
            return Double.isNaN(value) ? missingGoesLeft : value <= threshold;
        }
    }

    /**
     * Goes left if the value, truncated to an integer, is one of the non-negative {@code categories}.
     *
     * @param minValue the smallest value that counts as category 0; the libraries disagree about (-1, 0)
     */
    record CategoricalSplit(
            int inputIndex,
            ImmutableSet<Integer> categories,
            double minValue,
            boolean missingGoesLeft,
            TreeNode left,
            TreeNode right)
            implements Split {
        @Override
        public boolean goesLeft(double value) {
            return Double.isNaN(value) ? missingGoesLeft : value >= minValue && categories.contains((int) value);
        }
    }
}
