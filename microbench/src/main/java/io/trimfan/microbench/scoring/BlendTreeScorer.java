package io.trimfan.microbench.scoring;

import static io.trimfan.microbench.scoring.DenseInputs.LANE_COUNT;

import io.trimfan.model.TreeEnsemble;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * A losing design (journal/tree-scoring.md): for each vector of rows it evaluates every split, children first, and
 * blends the values of the two children. It has no gather and no data-dependent branch. Sums are float32.
 */
final class BlendTreeScorer {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;

    /** Selects the result at {@code matchOffset} if {@code sign * value <= bound}, which is false for NaN. */
    private record Step(int inputOffset, float sign, float bound, int matchOffset, int otherOffset, int resultOffset) {
        static Step of(NodeArrays tree, int node) {
            int inputOffset = tree.inputIndexes[node] * LANE_COUNT;
            int left = tree.leftChildren[node] * LANE_COUNT;
            int right = left + LANE_COUNT;
            return tree.missingGoesLeft[node]
                    ? new Step(inputOffset, -1, -Math.nextUp(tree.values[node]), right, left, node * LANE_COUNT)
                    : new Step(inputOffset, 1, tree.values[node], left, right, node * LANE_COUNT);
        }
    }

    private final float baseScore;
    private final int inputCount;
    private final NodeArrays[] trees;
    private final Step[][] steps;
    private final float[] results;

    BlendTreeScorer(TreeEnsemble ensemble) {
        baseScore = (float) ensemble.baseScore();
        inputCount = ensemble.inputs().size();
        trees = ensemble.trees().stream().map(NodeArrays::new).toArray(NodeArrays[]::new);
        steps = Arrays.stream(trees).map(BlendTreeScorer::createSteps).toArray(Step[][]::new);
        results = new float
                [Arrays.stream(trees).mapToInt(tree -> tree.values.length).max().orElse(0) * LANE_COUNT];
    }

    void scoreBlocks(float[] blocks, float[] scores) {
        Arrays.fill(scores, baseScore);
        for (int treeIndex = 0; treeIndex < trees.length; treeIndex++) {
            float[] values = trees[treeIndex].values;
            for (int node = 0; node < values.length; node++) {
                FloatVector.broadcast(FLOATS, values[node]).intoArray(results, node * LANE_COUNT);
            }
            addTree(steps[treeIndex], blocks, scores);
        }
    }

    private void addTree(Step[] treeSteps, float[] blocks, float[] scores) {
        for (int row = 0; row < scores.length; row += LANE_COUNT) {
            for (Step step : treeSteps) {
                FloatVector value = FloatVector.fromArray(FLOATS, blocks, row * inputCount + step.inputOffset());
                FloatVector.fromArray(FLOATS, results, step.otherOffset())
                        .blend(
                                FloatVector.fromArray(FLOATS, results, step.matchOffset()),
                                value.mul(step.sign()).compare(VectorOperators.LE, step.bound()))
                        .intoArray(results, step.resultOffset());
            }
            FloatVector.fromArray(FLOATS, scores, row)
                    .add(FloatVector.fromArray(FLOATS, results, 0))
                    .intoArray(scores, row);
        }
    }

    private static Step[] createSteps(NodeArrays tree) {
        return IntStream.iterate(tree.values.length - 1, node -> node >= 0, node -> node - 1)
                .filter(node -> !tree.isLeaf(node))
                .mapToObj(node -> Step.of(tree, node))
                .toArray(Step[]::new);
    }
}
