package io.trimfan.bench.check;

/** Scores one row at a time from a model's specification. Immutable. */
sealed interface ScalarScorer permits ScalarLinearScorer, ScalarTreeScorer {
    /** Returns the accumulator before the first term that depends on the candidate. */
    float computePrefix(ReferenceRow row);

    float scoreRow(ReferenceRow row, float prefix);
}
