package io.trimfan.stream.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.stream.wire.EpochHistory.Epoch;
import org.junit.jupiter.api.Test;

final class EpochHistoryTest {
    private static final EpochHistory FIRST = EpochHistory.EMPTY.appendEpoch(new Epoch(1, 11, 0));
    private static final EpochHistory SECOND = FIRST.appendEpoch(new Epoch(2, 22, 100));

    @Test
    void lastCommonBatchIsTheEarliestAtWhichEitherSideLeftTheCommonEpoch() {
        assertThat(SECOND.findLastCommonBatch(SECOND)).isEqualTo(Integer.MAX_VALUE);
        assertThat(FIRST.findLastCommonBatch(SECOND)).isEqualTo(100);
        assertThat(SECOND.findLastCommonBatch(FIRST.appendEpoch(new Epoch(2, 23, 120))))
                .isEqualTo(100);
        // A standby adopted the second epoch, and took over before it had reached that epoch's start.
        assertThat(FIRST.findLastCommonBatch(SECOND.appendEpoch(new Epoch(3, 33, 90))))
                .isEqualTo(90);
    }

    @Test
    void unrelatedOrForgottenEpochsShareNoBatch() {
        assertThat(FIRST.findLastCommonBatch(EpochHistory.EMPTY.appendEpoch(new Epoch(1, 12, 0))))
                .isZero();
        EpochHistory history = FIRST;
        for (int number = 2; number < 100; number++) {
            history = history.appendEpoch(new Epoch(number, number, 100 * number));
        }
        assertThat(history.epochs()).hasSize(16);
        assertThat(FIRST.findLastCommonBatch(history)).isZero();
    }
}
