package io.trimfan.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZipfSamplerTest {
    private static final int RANK_COUNT = 6;
    private static final int SAMPLE_COUNT = 200_000;

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5, 1, 2.5})
    void pairsFollowSamplingWithoutReplacement(double exponent) {
        ZipfSampler sampler = new ZipfSampler(RANK_COUNT, exponent);
        SplittableRandom random = new SplittableRandom(1);
        double[][] frequencies = new double[RANK_COUNT + 1][RANK_COUNT + 1];
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            int[] ranks = sampler.drawRanks(2, random);
            frequencies[ranks[0]][ranks[1]] += 1.0 / SAMPLE_COUNT;
        }
        double total = IntStream.rangeClosed(1, RANK_COUNT)
                .mapToDouble(rank -> Math.pow(rank, -exponent))
                .sum();
        for (int first = 1; first <= RANK_COUNT; first++) {
            for (int second = 1; second <= RANK_COUNT; second++) {
                double firstWeight = Math.pow(first, -exponent);
                double expected =
                        first == second ? 0 : firstWeight / total * Math.pow(second, -exponent) / (total - firstWeight);
                assertThat(frequencies[first][second])
                        .isCloseTo(expected, within(5 * Math.sqrt(expected / SAMPLE_COUNT)));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 1, 4})
    void drawsEveryRankWhenCountEqualsRankCount(double exponent) {
        int[] ranks = new ZipfSampler(4000, exponent).drawRanks(4000, new SplittableRandom(2));
        Arrays.sort(ranks);
        assertThat(ranks).isEqualTo(IntStream.rangeClosed(1, 4000).toArray());
    }
}
