package io.trimfan.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.client.BalancingModel.Result;
import io.trimfan.client.BalancingModel.Scenario;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each client sends each root about 3 requests per second, as at full size. */
class BalancingModelTest {
    private static final int CLIENT_COUNT = 60;
    private static final int ROOT_COUNT = 24;
    private static final int REQUESTS_PER_ROOT = 200;

    @Test
    void clientsLeaveAStarvedRootWithinASecondAndReturnWhenItRecovers() {
        double[][] stolenShares = new double[ROOT_COUNT][3];
        stolenShares[0][1] = 0.5;

        int[] counts = runScenario(stolenShares, BalancingPolicy.CURRENT).requestCounts()[0];

        // The root is starved from second 6 to second 12.
        assertThat(computeLoad(counts, 3, 6)).isBetween(0.8, 1.2);
        assertThat(computeLoad(counts, 7, 8)).isLessThan(0.2);
        assertThat(computeLoad(counts, 8, 12)).isLessThan(0.1);
        assertThat(computeLoad(counts, 15, 18)).isBetween(0.8, 1.2);
    }

    @Test
    void busyHostsCostUnderATenthOfAPercentWithinTheHedgeBudget() {
        double[][] stolenShares = Hosts.QUARTER.drawStolenShares(ROOT_COUNT, 3, new SplittableRandom(1));

        Result result = runScenario(stolenShares, BalancingPolicy.CURRENT);

        assertThat(result.incompleteShare()).isLessThan(0.001);
        assertThat(result.hedgeShare()).isLessThan(0.045);
        assertThat(runScenario(stolenShares, BalancingPolicy.RELEASE_0_2).incompleteShare())
                .isGreaterThan(0.002);
    }

    @Test
    void clientsDoNotHerdWhenEveryRootIsStarved() {
        double[][] stolenShares = new double[ROOT_COUNT][3];
        Arrays.stream(stolenShares).forEach(shares -> Arrays.fill(shares, 0.3));

        Result result = runScenario(stolenShares, BalancingPolicy.CURRENT);

        for (int[] counts : result.requestCounts()) {
            for (int second = 0; second < 18; second++) {
                assertThat(computeLoad(counts, second, second + 1)).isLessThan(1.7);
            }
        }
    }

    private static Result runScenario(double[][] stolenShares, BalancingPolicy policy) {
        return BalancingModel.runScenario(
                new Scenario(
                        Hosts.QUARTER,
                        CLIENT_COUNT,
                        ROOT_COUNT * REQUESTS_PER_ROOT,
                        /* utilization= */ 0.4,
                        stolenShares,
                        /* periodMillis= */ 6000,
                        /* meanPauseMillis= */ 10),
                policy,
                /* seed= */ 1);
    }

    /** Returns a root's requests relative to an equal share. */
    private static double computeLoad(int[] counts, int startSecond, int endSecond) {
        return (double) Arrays.stream(counts, 10 * startSecond, 10 * endSecond).sum()
                / (endSecond - startSecond)
                / REQUESTS_PER_ROOT;
    }
}
