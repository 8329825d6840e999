package io.trimfan.core.canary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class ScoreComparisonTest {
    @Test
    void monotonicChangeKeepsRanking() {
        assertThat(ScoreComparison.compareScores(new float[] {-2, 0, 1, -1}, new float[] {-4, 0, 2, -2}))
                .isEqualTo(new ScoreComparison(1, 1, 1));
    }

    @Test
    void reversedRankingSharesNoTopCandidate() {
        assertThat(ScoreComparison.compareScores(new float[] {1, 2, 3, 4}, new float[] {4, 3, 2, 1}))
                .isEqualTo(new ScoreComparison(-1, 0, 2));
    }

    @Test
    void tiesGetMeanRanks() {
        // The centered ranks are -1.5, 0, 0, 1.5 and -1.5, -0.5, 0.5, 1.5.
        assertThat(ScoreComparison.compareScores(new float[] {-1, 0f, -0f, 3}, new float[] {1, 2, 3, 4})
                        .rankCorrelation())
                .isCloseTo(4.5 / Math.sqrt(4.5 * 5), within(1e-12));
        assertThat(ScoreComparison.compareScores(new float[] {1, 2}, new float[] {7, 7})
                        .rankCorrelation())
                .isZero();
    }

    @Test
    void unscoredCandidatesAreLeftOut() {
        assertThat(ScoreComparison.compareScores(new float[] {Float.NaN, 1, 2, 9}, new float[] {9, 1, 2, Float.NaN}))
                .isEqualTo(new ScoreComparison(1, 1, 0));
        assertThat(ScoreComparison.compareScores(new float[] {Float.NaN, 1}, new float[] {1, 2}))
                .isNull();
    }
}
