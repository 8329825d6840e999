package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ByteBudgetTest {
    private static final int REQUIRED_BYTES = 100_000;
    private static final int HEDGE_BYTES = 99_000;

    private final TrafficClock clock = new TrafficClock(0);

    /** Saves at most 4 frames. */
    private final ByteBudget budget = new ByteBudget(1, clock);

    @Test
    void reservedCreditIsUnavailableUntilTheAccountCloses() {
        assertThat(reserveAllHedges()).isZero();
        for (int index = 0; index < 2; index++) {
            ByteBudget.Account saving = budget.openAccount(true, 0);
            saving.recordFrame(3 * REQUIRED_BYTES / 100, REQUIRED_BYTES);
            saving.close();
        }
        ByteBudget.Account account = budget.openAccount(false, 0);
        assertThat(account.tryReserveFrame(REQUIRED_BYTES, 2L * HEDGE_BYTES + ByteBudget.FRAME_HEADER_BYTES))
                .isTrue();
        assertThat(reserveAllHedges()).isZero();
        assertThat(budget.openAccount(true, 0).tryReserveFrame(REQUIRED_BYTES, REQUIRED_BYTES))
                .isTrue();
        assertThat(budget.openAccount(true, 0).tryReserveFrame(REQUIRED_BYTES, 10_000 + REQUIRED_BYTES))
                .isFalse();
        account.close();
        assertThat(reserveAllHedges()).isEqualTo(2);
    }

    @Test
    void balanceIsLimitedAndSmallRequestKeepsIt() {
        IntStream.range(0, 100).forEach(_ -> sendSmallFrame(REQUIRED_BYTES));
        sendSmallFrame(1000);
        assertThat(reserveAllHedges()).isEqualTo(4);
    }

    @Test
    void savingsExpireAfter30SecondsOfCallsToOtherLeaves() {
        IntStream.range(0, 100).forEach(_ -> sendSmallFrame(REQUIRED_BYTES));
        IntStream.range(1, 30).forEach(second -> clock.recordCall(SECONDS.toNanos(second)));
        IntStream.range(0, 2).forEach(_ -> sendSmallFrame(REQUIRED_BYTES));
        clock.recordCall(SECONDS.toNanos(30));
        assertThat(reserveAllHedges()).isEqualTo(1);
    }

    @Test
    void idleRootKeepsItsSavings() {
        IntStream.range(0, 100).forEach(_ -> sendSmallFrame(REQUIRED_BYTES));
        clock.recordCall(SECONDS.toNanos(3600));
        assertThat(reserveAllHedges()).isEqualTo(4);
    }

    @Property(tries = 50, seed = "1")
    void boundHoldsWhenEveryReservedFrameIsSent(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ByteBudget shared = new ByteBudget(random.nextInt(1, 9), clock);
        Deque<ByteBudget.Account> openAccounts = new ArrayDeque<>();
        int maxRequiredBytes = 1024 << random.nextInt(8);
        double requiredTotal = 0;
        double sentTotal = 0;
        for (int count = 0; count < 2000; count++) {
            int requiredBytes = random.nextInt(1000, maxRequiredBytes);
            int reuseBytes = random.nextInt(requiredBytes);
            ByteBudget.Account account = shared.openAccount(random.nextInt(4) > 0, 0);
            boolean reserved = account.tryReserveFrame(
                    requiredBytes, (long) reuseBytes + ByteBudget.FRAME_HEADER_BYTES + requiredBytes);
            if (reserved) {
                account.recordFrame(reuseBytes, requiredBytes);
                sentTotal += reuseBytes + ByteBudget.FRAME_HEADER_BYTES;
            }
            if (reserved || account.isFirstRouting()) {
                account.recordFrame(requiredBytes, requiredBytes);
                sentTotal += requiredBytes + ByteBudget.FRAME_HEADER_BYTES;
            }
            requiredTotal += account.isFirstRouting() ? requiredBytes : 0;
            openAccounts.add(account);
            while (openAccounts.size() > random.nextInt(30)) {
                openAccounts.remove().close();
            }
        }
        assertThat(sentTotal / requiredTotal).isBetween(1.02, 1.1);
    }

    @Test
    @ExpectedToFail("K434: the budget does not count the 22 bytes of each TLS record")
    void hedgesOfSmallRequestsKeepTheBoundWithTls() {
        int requiredBytes = 1024;
        int requestCount = 1000;
        long frameCount = 0;
        for (int index = 0; index < 2 * requestCount; index++) {
            ByteBudget.Account account = budget.openAccount(/* firstRouting= */ index % 2 == 0, 0);
            if (account.isFirstRouting() || account.tryReserveFrame(requiredBytes, requiredBytes)) {
                account.recordFrame(requiredBytes, requiredBytes);
                frameCount++;
            }
            account.close();
        }

        assertThat(frameCount * (requiredBytes + ByteBudget.FRAME_HEADER_BYTES + 22.0))
                .isLessThanOrEqualTo(1.1 * requestCount * requiredBytes);
    }

    private void sendSmallFrame(int requiredBytes) {
        ByteBudget.Account account = budget.openAccount(true, 0);
        assertThat(account.tryReserveFrame(requiredBytes, requiredBytes / 10)).isTrue();
        account.recordFrame(requiredBytes / 10, requiredBytes);
        account.close();
    }

    private long reserveAllHedges() {
        return IntStream.range(0, 100)
                .filter(_ -> budget.openAccount(false, 0).tryReserveFrame(REQUIRED_BYTES, HEDGE_BYTES))
                .count();
    }
}
