package io.trimfan.model.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.model.vector.BatchScorer;
import io.trimfan.model.vector.CompiledModel;
import java.util.List;
import java.util.Map;

/** Scores rows for any number of outputs. Scores are in the order of the rows, and then of the outputs. */
public final class ScoreAssertions {
    private ScoreAssertions() {}

    public static float[] computeReferenceScores(Model model, List<Map<String, FeatureValue>> rows) {
        int outputCount = model.getOutputNames().size();
        float[] scores = new float[rows.size() * outputCount];
        for (int row = 0; row < rows.size(); row++) {
            System.arraycopy(
                    ReferenceScorer.scoreOutputs(model, rows.get(row)), 0, scores, row * outputCount, outputCount);
        }
        return scores;
    }

    public static float[] computeVectorScores(Model model, List<Map<String, FeatureValue>> rows) {
        return computeVectorScores(model, CompiledModel.compile(model).createScorer(), rows);
    }

    public static float[] computeVectorScores(Model model, BatchScorer scorer, List<Map<String, FeatureValue>> rows) {
        ColumnBatch batch = PayloadBuilder.buildBatch(model.getSignature(), rows);
        int outputCount = model.getOutputNames().size();
        float[] columns = new float[rows.size() * outputCount];
        scorer.scoreBatch(batch, columns);
        float[] scores = new float[columns.length];
        for (int index = 0; index < scores.length; index++) {
            scores[index] = columns[index % outputCount * rows.size() + index / outputCount];
        }
        return scores;
    }

    /** Asserts that the vector scorer returns the bits of the reference, and returns those scores. */
    public static float[] computeEqualScores(Model model, List<Map<String, FeatureValue>> rows) {
        float[] scores = computeReferenceScores(model, rows);
        assertThat(computeVectorScores(model, rows)).isEqualTo(scores);
        return scores;
    }

    /** {@code tolerance} is relative above a magnitude of 1, and absolute below. */
    public static void assertClose(float[] actual, float[] expected, double tolerance) {
        assertThat(actual).hasSameSizeAs(expected);
        for (int index = 0; index < actual.length; index++) {
            if (Float.compare(actual[index], expected[index]) != 0) {
                assertThat(Math.abs(actual[index] - expected[index]) / Math.max(1.0, Math.abs(expected[index])))
                        .as("error of score %d: %s, expected %s", index, actual[index], expected[index])
                        .isBetween(0.0, tolerance);
            }
        }
    }
}
