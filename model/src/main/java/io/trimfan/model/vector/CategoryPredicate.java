package io.trimfan.model.vector;

import io.trimfan.model.tree.TreeNode;
import java.util.Arrays;
import java.util.function.DoublePredicate;

/** Equals {@link TreeNode.CategoricalSplit#goesLeft}, without boxing the category. */
final class CategoryPredicate implements DoublePredicate {
    private final long smallCategoryBits;
    private final int[] sortedLargeCategories;
    private final double minValue;
    private final boolean missingGoesLeft;

    private CategoryPredicate(TreeNode.CategoricalSplit split) {
        smallCategoryBits = split.categories().stream()
                .filter(category -> category < Long.SIZE)
                .mapToLong(category -> 1L << category)
                .sum();
        sortedLargeCategories = split.categories().stream()
                .mapToInt(Integer::intValue)
                .filter(category -> category >= Long.SIZE)
                .sorted()
                .toArray();
        minValue = split.minValue();
        missingGoesLeft = split.missingGoesLeft();
    }

    /** Returns an allocation-free equivalent of {@code split::goesLeft}. */
    static DoublePredicate compilePredicate(TreeNode.Split split) {
        return split instanceof TreeNode.CategoricalSplit categorical
                ? new CategoryPredicate(categorical)
                : split::goesLeft;
    }

    @Override
    public boolean test(double value) {
        if (Double.isNaN(value)) {
            return missingGoesLeft;
        }
        int category = (int) value;
        if (value < minValue || category < 0) {
            return false;
        }
        return category < Long.SIZE
                ? ((smallCategoryBits >>> category) & 1) != 0
                : Arrays.binarySearch(sortedLargeCategories, category) >= 0;
    }
}
