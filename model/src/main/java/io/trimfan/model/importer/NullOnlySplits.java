package io.trimfan.model.importer;

import com.google.common.collect.ImmutableSet;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.TreeInput;
import io.trimfan.model.tree.TreeNode;
import io.trimfan.model.tree.TreeNode.NumericSplit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds an XGBoost split that sends every value one way and only null the other, on a feature that cannot be null.
 * Training then saw missing values where the store has numbers, usually the omitted zeros of a sparse matrix.
 */
final class NullOnlySplits {
    // XGBoost puts such a threshold at max + (|max| + epsilon) or min - (|min| + epsilon) of the training values. If
    // that bound is a small integer, the epsilon survives rounding and identifies the threshold, as in 2.00001.
    private static final float[] EPSILONS = {1e-5f, 1e-6f};
    private static final int MAX_INTEGER_BOUND = 128;
    private static final ImmutableSet<Double> THRESHOLDS_ABOVE_MAX = computeThresholds(Double::sum);
    private static final ImmutableSet<Double> THRESHOLDS_BELOW_MIN = computeThresholds((min, gap) -> min - gap);

    private final TreeEnsemble ensemble;
    // The ancestors of the current node at which a missing value takes the branch towards it.
    private final List<NumericSplit> ancestors = new ArrayList<>();

    private NullOnlySplits(TreeEnsemble ensemble) {
        this.ensemble = ensemble;
    }

    /** Returns the feature of the first such split, or null if there is none. */
    static @Nullable Feature findFeature(TreeEnsemble ensemble) {
        NullOnlySplits search = new NullOnlySplits(ensemble);
        for (TreeNode tree : ensemble.trees()) {
            Feature feature = search.searchNode(tree);
            if (feature != null) {
                return feature;
            }
        }
        return null;
    }

    private @Nullable Feature searchNode(TreeNode node) {
        if (!(node instanceof TreeNode.Split split)) {
            return null;
        }
        Feature found;
        TreeNode defaultChild = split.missingGoesLeft() ? split.left() : split.right();
        if (split instanceof NumericSplit numeric) {
            TreeInput input = ensemble.inputs().get(split.inputIndex());
            Feature feature = ensemble.signature().getFeatures().get(input.featureIndex());
            if (!feature.nullable()
                    && input.encoding() == InputEncoding.Numeric.IDENTITY
                    && (isOutsideValues(numeric, feature) || repeatsAncestor(numeric))) {
                return feature;
            }
            ancestors.add(numeric);
            found = searchNode(defaultChild);
            ancestors.removeLast();
        } else {
            found = searchNode(defaultChild);
        }
        return found != null ? found : searchNode(split.missingGoesLeft() ? split.right() : split.left());
    }

    private static boolean isOutsideValues(NumericSplit split, Feature feature) {
        double max = switch (feature.type()) {
            case BOOL -> 1;
            case INT8 -> Byte.MAX_VALUE;
            case INT32 -> Integer.MAX_VALUE;
            default -> Math.nextDown(Float.MAX_VALUE);
        };
        double min = max == 1 ? 0 : -max - 1;
        return split.missingGoesLeft()
                ? split.threshold() < min || THRESHOLDS_BELOW_MIN.contains(split.threshold())
                : split.threshold() >= max || THRESHOLDS_ABOVE_MAX.contains(split.threshold());
    }

    // The ancestor sent missing values along with those on one side of the threshold, and this split separates them.
    private boolean repeatsAncestor(NumericSplit split) {
        return ancestors.stream()
                .anyMatch(ancestor -> ancestor.inputIndex() == split.inputIndex()
                        && ancestor.threshold() == split.threshold()
                        && ancestor.missingGoesLeft() != split.missingGoesLeft());
    }

    /** Returns thresholds as {@link XgboostImporter} converts them. A sparse matrix has no bound of 0. */
    private static ImmutableSet<Double> computeThresholds(DoubleBinaryOperator applyGap) {
        ImmutableSet.Builder<Double> thresholds = ImmutableSet.builder();
        for (float epsilon : EPSILONS) {
            for (int bound = -MAX_INTEGER_BOUND; bound <= MAX_INTEGER_BOUND; bound++) {
                float condition = (float) applyGap.applyAsDouble(bound, Math.abs(bound) + epsilon);
                if (bound != 0 && condition != Math.rint(condition)) {
                    thresholds.add((double) Math.nextDown(condition));
                }
            }
        }
        return thresholds.build();
    }
}
