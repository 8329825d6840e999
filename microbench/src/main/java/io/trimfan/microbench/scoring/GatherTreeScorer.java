package io.trimfan.microbench.scoring;

import static io.trimfan.microbench.scoring.DenseInputs.LANE_COUNT;

import io.trimfan.model.TreeEnsemble;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * A losing design (journal/tree-scoring.md): each lane follows one row down a tree, with gathers of the node's fields
 * and the row's value at every level. Sums are float32.
 */
final class GatherTreeScorer {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    // A descriptor holds the left child in bits 18 to 31, these flags, and the input's offset in a block.
    private static final int CHILD_SHIFT = 18;
    private static final int MISSING_GOES_RIGHT = 1 << 17;
    private static final int SPLIT = 1 << 16;

    private final float baseScore;
    private final NodeArrays[] trees;
    private final int[][] descriptors;
    private final int blockLength;
    private final int[] nodes;
    private final int[] valueIndexes;
    private final int[] rowDescriptors;

    GatherTreeScorer(TreeEnsemble ensemble, int paddedRowCount) {
        baseScore = (float) ensemble.baseScore();
        trees = ensemble.trees().stream().map(NodeArrays::new).toArray(NodeArrays[]::new);
        descriptors =
                Arrays.stream(trees).map(GatherTreeScorer::createDescriptors).toArray(int[][]::new);
        blockLength = ensemble.inputs().size() * LANE_COUNT;
        nodes = new int[paddedRowCount];
        valueIndexes = new int[paddedRowCount];
        rowDescriptors = new int[paddedRowCount];
    }

    void scoreBlocks(float[] blocks, float[] scores) {
        Arrays.fill(scores, baseScore);
        for (int treeIndex = 0; treeIndex < trees.length; treeIndex++) {
            float[] values = trees[treeIndex].values;
            Arrays.fill(nodes, 0);
            for (int level = 0; level < trees[treeIndex].depth; level++) {
                gatherDescriptors(descriptors[treeIndex]);
                selectChildren(values, blocks);
            }
            for (int row = 0; row < nodes.length; row++) {
                scores[row] += values[nodes[row]];
            }
        }
    }

    private void gatherDescriptors(int[] treeDescriptors) {
        IntVector lanes = IntVector.zero(INTS).addIndex(1);
        for (int row = 0; row < nodes.length; row += LANE_COUNT) {
            IntVector descriptor = IntVector.fromArray(INTS, treeDescriptors, 0, nodes, row);
            descriptor.intoArray(rowDescriptors, row);
            descriptor.and(SPLIT - 1).add(lanes).intoArray(valueIndexes, row);
        }
    }

    private void selectChildren(float[] thresholds, float[] blocks) {
        for (int row = 0; row < nodes.length; row += LANE_COUNT) {
            IntVector descriptor = IntVector.fromArray(INTS, rowDescriptors, row);
            FloatVector threshold = FloatVector.fromArray(FLOATS, thresholds, 0, nodes, row);
            FloatVector value =
                    FloatVector.fromArray(FLOATS, blocks, row / LANE_COUNT * blockLength, valueIndexes, row);
            VectorMask<Integer> goesRight = IntVector.zero(INTS)
                    .blend(SPLIT, threshold.lt(value).cast(INTS))
                    .blend(
                            MISSING_GOES_RIGHT,
                            value.compare(VectorOperators.NE, value).cast(INTS))
                    .and(descriptor)
                    .compare(VectorOperators.NE, 0);
            descriptor
                    .lanewise(VectorOperators.LSHR, CHILD_SHIFT)
                    .add(1, goesRight)
                    .intoArray(nodes, row);
        }
    }

    private static int[] createDescriptors(NodeArrays tree) {
        return IntStream.range(0, tree.values.length)
                .map(node -> (tree.leftChildren[node] << CHILD_SHIFT)
                        | (tree.isLeaf(node) ? 0 : SPLIT | (tree.missingGoesLeft[node] ? 0 : MISSING_GOES_RIGHT))
                        | (tree.inputIndexes[node] * LANE_COUNT))
                .toArray();
    }
}
