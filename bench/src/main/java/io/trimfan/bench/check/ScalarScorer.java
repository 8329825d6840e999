package io.trimfan.bench.check;

/** Scores from a model's specification, one float32 operation at a time. Immutable. */
sealed interface ScalarScorer permits ScalarLinearScorer, ScalarTreeScorer {
    /** Returns the accumulator before the first term that depends on the candidate. */
    float computePrefix(GeneratedRowBlock block);

    /** Adds the remaining terms to {@code sums}, which has one accumulator per row. */
    void addTerms(GeneratedRowBlock block, float[] sums);
}
