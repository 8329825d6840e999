package io.trimfan.root.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
    private static final int REQUIRED_BYTES = 1000;
    /** With one lane, savings and debt are each limited to 4 frames. */
    private final ByteBudget budget = new ByteBudget(1);

    @Test
    void onlySavingsCanBeSpent() {
        assertThat(budget.canSpend(1)).isFalse();
        assertThat(budget.addBytes(300, REQUIRED_BYTES)).isZero();
        assertThat(budget.canSpend(300)).isTrue();
        assertThat(budget.canSpend(301)).isFalse();
    }

    @Test
    void bytesAboveSavingsLimitAreReturned() {
        assertThat(budget.addBytes(4500, REQUIRED_BYTES)).isEqualTo(500);
        assertThat(budget.canSpend(4001)).isFalse();
    }

    @Test
    void smallRequestKeepsSavingsOfLargeOnes() {
        assertThat(budget.addBytes(4000, REQUIRED_BYTES)).isZero();
        assertThat(budget.addBytes(5, 10)).isEqualTo(5);
        assertThat(budget.canSpend(4000)).isTrue();
    }

    @Test
    void debtIsLimitedAndDoesNotBlockFramesWithinAllowance() {
        assertThat(budget.addBytes(-3000, REQUIRED_BYTES)).isZero();
        assertThat(budget.canBorrow(1000)).isTrue();
        assertThat(budget.addBytes(-1, REQUIRED_BYTES)).isZero();
        assertThat(budget.canBorrow(1000)).isFalse();
        assertThat(budget.canSpend(0)).isTrue();
    }

    @Property(tries = 50, seed = "1")
    void callerThatSpendsAllItCanStaysWithinAllowance(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ByteBudget shared = new ByteBudget(random.nextInt(1, 9));
        double requiredTotal = 0;
        double sentTotal = 0;
        for (int count = 0; count < 500; count++) {
            int requiredBytes = random.nextInt(1000, 100_000);
            double allowance = ByteBudget.getAllowance(requiredBytes);
            double size = requiredBytes * random.nextDouble(0.9, 1.4);
            double sentBytes = shared.canSpend(size - allowance) ? size : requiredBytes;
            assertThat(shared.addBytes(allowance - sentBytes, requiredBytes)).isNotNegative();
            requiredTotal += requiredBytes;
            sentTotal += sentBytes;
        }
        assertThat(sentTotal / requiredTotal).isBetween(1.02, 1.03);
    }
}
