package io.trimfan.leaf;

import io.trimfan.core.catalog.Signature;
import io.trimfan.model.LinearModel;
import io.trimfan.model.Model;
import io.trimfan.model.MultiClassEnsemble;
import io.trimfan.model.Network;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.network.Program;
import io.trimfan.model.tree.TreeNode;

/**
 * Estimates a leaf's CPU time per frame of about 900 candidates, in microseconds. Only the ratios between models matter, and only until
 * the pool has measured them. journal/leaf-pool.md has the calibration.
 */
final class FrameCost {
    /** The network stack, the session and the stream. */
    private static final double FIXED_MICROS = 300;

    private static final double CANDIDATE_FEATURE_MICROS = 0.55;
    private static final double REQUEST_FEATURE_MICROS = 0.1;
    private static final double TREE_LEVEL_MICROS = 0.1;
    private static final double NETWORK_OPERATION_MICROS = 0.05;

    /** A vector of this many elements costs as much as one more feature. */
    private static final double ELEMENTS_PER_FEATURE = 16;

    /** That of XGBoost's JSON at a depth of 5. */
    private static final double BYTES_PER_TREE_LEVEL = 800;

    private FrameCost() {}

    static double estimateMicros(Model model) {
        return estimateInputMicros(model.getSignature()) + estimateOperationMicros(model);
    }

    /** For an artifact that is not imported. */
    static double estimateMicros(int featureCount, int artifactBytes) {
        return FIXED_MICROS
                + featureCount * (CANDIDATE_FEATURE_MICROS + REQUEST_FEATURE_MICROS) / 2
                + TREE_LEVEL_MICROS * artifactBytes / BYTES_PER_TREE_LEVEL;
    }

    private static double estimateInputMicros(Signature signature) {
        return FIXED_MICROS
                + signature.getFeatures().stream()
                        .mapToDouble(feature -> feature.scope().isPerCandidate()
                                ? CANDIDATE_FEATURE_MICROS * (1 + feature.dimension() / ELEMENTS_PER_FEATURE)
                                : REQUEST_FEATURE_MICROS)
                        .sum();
    }

    private static double estimateOperationMicros(Model model) {
        return switch (model) {
            case LinearModel _ -> 0;
            case TreeEnsemble ensemble ->
                TREE_LEVEL_MICROS
                        * ensemble.trees().stream()
                                .mapToInt(TreeNode::computeDepth)
                                .sum();
            case MultiClassEnsemble ensemble ->
                ensemble.classes().stream()
                        .mapToDouble(FrameCost::estimateOperationMicros)
                        .sum();
            case Network network ->
                NETWORK_OPERATION_MICROS
                        * Program.countOperations(network.getProgram().candidateStage());
        };
    }
}
