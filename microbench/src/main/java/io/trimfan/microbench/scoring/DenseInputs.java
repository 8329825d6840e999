package io.trimfan.microbench.scoring;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeInput;
import io.trimfan.model.tree.TreeNode;
import java.util.List;
import java.util.Map;
import jdk.incubator.vector.FloatVector;

/** The float32 matrices, with NaN for null, that the other engines read. Building them is not timed. */
final class DenseInputs {
    static final int LANE_COUNT = FloatVector.SPECIES_PREFERRED.length();

    private DenseInputs() {}

    /** Returns blocks of {@code blockSize} rows, each column-major. With a block size of 1 that is row-major. */
    static float[] createMatrix(TreeEnsemble ensemble, List<Map<String, FeatureValue>> rows, int blockSize) {
        int inputCount = ensemble.inputs().size();
        float[] matrix = new float[Math.ceilDiv(rows.size(), blockSize) * blockSize * inputCount];
        for (int row = 0; row < rows.size(); row++) {
            for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
                TreeInput input = ensemble.inputs().get(inputIndex);
                String name = ensemble.getSignature()
                        .getFeatures()
                        .get(input.featureIndex())
                        .name();
                FeatureValue value = requireNonNull(rows.get(row).get(name));
                matrix[(row / blockSize * inputCount + inputIndex) * blockSize + row % blockSize] =
                        value.isNull() ? Float.NaN : value.getFloat(input.elementIndex());
            }
        }
        return matrix;
    }

    /** Returns the largest float32 that goes left. */
    static float getThreshold(TreeNode.NumericSplit split) {
        float nearest = (float) split.threshold();
        return nearest > split.threshold() ? Math.nextDown(nearest) : nearest;
    }
}
