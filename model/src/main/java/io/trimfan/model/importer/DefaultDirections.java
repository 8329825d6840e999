package io.trimfan.model.importer;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeNode;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * What the default directions of an XGBoost model's splits show about missing values in its training data. A split learns
 * a direction only if it sees missing values, and otherwise has the fixed one of its tree method.
 */
final class DefaultDirections {
    /** Smaller models from sparse matrices often have one direction too. See journal/bugs/k30-sparse-matrices.md. */
    private static final int MIN_UNIFORM_SPLIT_COUNT = 1000;

    private static final int MIN_THRESHOLD_COUNT = 4;
    private static final int MAX_COUNT_THRESHOLD = 128;

    private final TreeEnsemble ensemble;
    private final BitSet leftInputs = new BitSet();
    private final BitSet rightInputs = new BitSet();
    private final SetMultimap<Integer, Double> firstThresholdsByInput = HashMultimap.create();
    /** The inputs that cannot be 0 at the current node. */
    private final BitSet nonZeroInputs = new BitSet();

    private int numericSplitCount;
    private boolean hasZeroSensitiveCategory;
    private @Nullable Feature zeroSensitiveFeature;

    DefaultDirections(TreeEnsemble ensemble) {
        this.ensemble = ensemble;
        ensemble.trees().forEach(this::visitNode);
    }

    private void visitNode(TreeNode node) {
        if (!(node instanceof TreeNode.Split split)) {
            return;
        }
        boolean isNonZero = nonZeroInputs.get(split.inputIndex());
        boolean isZeroSensitive = !isNonZero && split.goesLeft(0) != split.missingGoesLeft();
        // A categorical split can have either direction without missing values, so it is no evidence against them.
        hasZeroSensitiveCategory |= isZeroSensitive && split instanceof TreeNode.CategoricalSplit;
        if (zeroSensitiveFeature == null && isZeroSensitive) {
            zeroSensitiveFeature = getFeature(split.inputIndex());
        }
        if (split instanceof TreeNode.NumericSplit numeric) {
            numericSplitCount++;
            (split.missingGoesLeft() ? leftInputs : rightInputs).set(split.inputIndex());
            if (firstThresholdsByInput.get(split.inputIndex()).size() < MIN_THRESHOLD_COUNT) {
                firstThresholdsByInput.put(split.inputIndex(), numeric.threshold());
            }
        }
        visitNode(split.goesLeft(0) ? split.left() : split.right());
        nonZeroInputs.set(split.inputIndex());
        visitNode(split.goesLeft(0) ? split.right() : split.left());
        nonZeroInputs.set(split.inputIndex(), isNonZero);
    }

    /** Returns a feature for which some split sends 0 and a missing value different ways, or null. */
    @Nullable
    Feature findZeroSensitiveFeature() {
        return zeroSensitiveFeature;
    }

    /** Returns a feature that is not nullable although it had missing values in training, or null. */
    @Nullable
    Feature findNonNullableFeatureWithMissingValues() {
        return leftInputs.stream()
                .filter(input -> rightInputs.get(input) && !getFeature(input).nullable())
                .mapToObj(this::getFeature)
                .findFirst()
                .orElse(null);
    }

    /** Whether training evidently had no missing values, so that it cannot have read a 0 as one. */
    boolean excludesMissingValues() {
        return !hasZeroSensitiveCategory
                && numericSplitCount >= MIN_UNIFORM_SPLIT_COUNT
                && (leftInputs.isEmpty() || rightInputs.isEmpty())
                && firstThresholdsByInput.asMap().values().stream().allMatch(DefaultDirections::separatesValues);
    }

    // A split past the training range separates only missing values, and has the fixed direction too. Its threshold
    // includes an epsilon, so it is not a small multiple of 0.5.
    private static boolean separatesValues(Collection<Double> thresholds) {
        return thresholds.size() >= MIN_THRESHOLD_COUNT
                || thresholds.stream()
                        .map(threshold -> Math.nextUp(threshold.floatValue()))
                        .allMatch(condition -> Math.abs(condition) <= MAX_COUNT_THRESHOLD && condition % 0.5f == 0);
    }

    private Feature getFeature(int inputIndex) {
        return ensemble.signature()
                .getFeatures()
                .get(ensemble.inputs().get(inputIndex).featureIndex());
    }
}
