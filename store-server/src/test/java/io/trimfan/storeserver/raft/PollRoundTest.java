package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which responses cover the acknowledged writes without a leader. */
final class PollRoundTest {
    @Test
    void aMajorityGivesItsHighestCommitIndex() {
        assertThat(findIndex(Map.of(1, createState(7L, 1, 2, 3), 2, createState(9L, 1, 2, 3))))
                .isEqualTo(9);
    }

    @Test
    void listenersAndVotersWithoutAnIndexMakeNoMajority() {
        assertThat(findIndex(Map.of(
                        1, createState(7L, 1, 2, 3), 2, createState(null, 1, 2, 3), 4, createState(7L, 1, 2, 3))))
                .isNull();
    }

    @Test
    void replacedVotersMakeNoMajority() {
        assertThat(findIndex(
                        Map.of(1, createState(7L, 1, 2, 3), 2, createState(7L, 1, 2, 3), 3, createState(9L, 3, 4, 5))))
                .isNull();
    }

    private static @Nullable Long findIndex(Map<Integer, LogState> states) {
        return new PollRound(0, states).findAcknowledgedIndex();
    }

    private static LogState createState(@Nullable Long knownCommitIndex, Integer... voterIds) {
        return new LogState(1, new LogPosition(1, 10), true, null, knownCommitIndex, List.of(Set.of(voterIds)));
    }
}
