package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.storeserver.raft.LogRetention.Member;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class LogRetentionTest {
    private static final long GIBIBYTE = 1L << 30;
    private static final LogRetention NOTHING = new LogRetention(Long.MAX_VALUE, false);

    /** The log has 10 segments of 1 GiB, which start at 100, 200 and so on. */
    private static LogRetention computeRetention(long snapshotBytes, Member... members) {
        NavigableMap<Long, Long> segments = new TreeMap<>();
        for (long firstIndex = 100; firstIndex <= 1000; firstIndex += 100) {
            segments.put(firstIndex, GIBIBYTE);
        }
        return LogRetention.compute(List.of(members), segments, snapshotBytes);
    }

    private static Member createFollower(long nextIndex) {
        return new Member(nextIndex, null, Duration.ZERO);
    }

    @Test
    void theLogIsKeptUpToOneAndAHalfSnapshotsPlusTheBase() {
        assertThat(computeRetention(2 * GIBIBYTE, createFollower(700))).isEqualTo(new LogRetention(698, false));
        assertThat(computeRetention(2 * GIBIBYTE, createFollower(699))).isEqualTo(NOTHING);
    }

    @Test
    void aMemberPastTheLimitDoesNotAffectAnother() {
        assertThat(computeRetention(2 * GIBIBYTE, createFollower(300), createFollower(750), createFollower(1050)))
                .isEqualTo(new LogRetention(748, false));
    }

    @Test
    void aMemberThatNeedsPurgedEntriesRetainsNothing() {
        assertThat(computeRetention(100 * GIBIBYTE, createFollower(99))).isEqualTo(NOTHING);
    }

    @Test
    void aTransferPinsItsSnapshotWithinTheSameLimit() {
        assertThat(computeRetention(2 * GIBIBYTE, new Member(0, 699L, Duration.ZERO)))
                .isEqualTo(new LogRetention(698, true));
        assertThat(computeRetention(2 * GIBIBYTE, new Member(0, 698L, Duration.ZERO)))
                .isEqualTo(NOTHING);
    }

    @Test
    void theTimeoutOfASilentMemberGrowsWithTheSnapshot() {
        Duration timeout = LogRetention.BASE_TIMEOUT.plusSeconds(81);

        assertThat(computeRetention(2 * GIBIBYTE, new Member(1000, null, timeout.minusMillis(1))))
                .isEqualTo(new LogRetention(998, false));
        assertThat(computeRetention(2 * GIBIBYTE, new Member(1000, null, timeout)))
                .isEqualTo(NOTHING);
        assertThat(computeRetention(0, new Member(1000, null, LogRetention.BASE_TIMEOUT)))
                .isEqualTo(NOTHING);
    }

    @Test
    void theNumberOfRetainedEntriesIsLimited() {
        NavigableMap<Long, Long> segments = new TreeMap<>();
        List.of(0L, 10L, 10 + LogRetention.MAX_ENTRY_COUNT).forEach(firstIndex -> segments.put(firstIndex, 1L));

        assertThat(LogRetention.compute(List.of(createFollower(9), createFollower(10)), segments, 0))
                .isEqualTo(new LogRetention(8, false));
    }
}
