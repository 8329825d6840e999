package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ApplyBacklogTest {
    private static final int HALF_BYTES = (int) (ApplyBacklog.MAX_BYTES / 2);

    private long appliedIndex;
    private long commitIndex = 20;
    private final ApplyBacklog backlog = new ApplyBacklog(() -> appliedIndex, () -> commitIndex);

    @BeforeEach
    void fillBacklog() {
        backlog.recordAppend(1, 10, HALF_BYTES);
        backlog.recordAppend(11, 20, HALF_BYTES);
    }

    @Test
    void itIsFullUntilAWholeAppendIsApplied() {
        appliedIndex = 9;
        assertThat(backlog.awaitCapacity(Duration.ZERO)).isFalse();

        appliedIndex = 10;
        assertThat(backlog.awaitCapacity(Duration.ZERO)).isTrue();
    }

    @Test
    void uncommittedEntriesDoNotStopTheNextAppend() {
        commitIndex = 0;

        assertThat(backlog.awaitCapacity(Duration.ZERO)).isTrue();
    }

    @Test
    void repeatedAppendCountsOnce() {
        backlog.recordAppend(11, 20, HALF_BYTES - 1);

        assertThat(backlog.awaitCapacity(Duration.ZERO)).isTrue();
    }
}
