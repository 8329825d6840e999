package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.storeserver.raft.SimulatedShard.Rule;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class VoteGuardTest {
    private static final int SEED_COUNT = 20_000;
    private static final int STEP_COUNT = 400;

    @Test
    void oneOldDiskBreaksNoPromiseAndBlocksNoRecovery() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedShard shard = new SimulatedShard(seed, EnumSet.allOf(Rule.class));
            shard.runFaults(STEP_COUNT);
            assertThat(shard.tryCommit()).as("seed=%d", seed).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource(Rule.class)
    void eachRuleIsNeeded(Rule skippedRule) {
        Set<Rule> rules = EnumSet.complementOf(EnumSet.of(skippedRule));

        assertThatThrownBy(() -> IntStream.range(0, SEED_COUNT)
                        .forEach(seed -> new SimulatedShard(seed, rules).runFaults(STEP_COUNT)))
                .isInstanceOf(SimulatedShard.Violation.class);
    }

    @Test
    void aReplacedVoterVotesOnlyForALogThatHasItsReplacement() {
        VoteGuard guard = new VoteGuard(2, true);
        LogState empty = new LogState(0, LogPosition.NONE, false, null, null, List.of(Set.of(1, 2, 3)));
        LogState follower = new LogState(4, new LogPosition(4, 90), true, null, null, List.of(Set.of(3, 4, 5)));
        LogState leader = new LogState(4, new LogPosition(4, 91), true, 90L, null, follower.voterSets());

        guard.recordRound(new PollRound(0, Map.of(2, empty, 3, leader, 4, follower)), _ -> false);

        assertThat(guard.allowsLeader(4)).isTrue();
        assertThat(guard.allowsPreVote(new LogPosition(1, 20))).isFalse();
        assertThat(guard.allowsVote(5, new LogPosition(1, 20))).isFalse();
        assertThat(guard.allowsVote(5, follower.lastEntry())).isTrue();
    }

    @Test
    void overrideNeedsOneLogWithEntries() {
        VoteGuard guard = new VoteGuard(1, true);
        LogState empty = new LogState(0, LogPosition.NONE, false, null, null, List.of(Set.of(1, 2, 3)));
        LogState survivor = new LogState(4, new LogPosition(4, 90), false, null, null, empty.voterSets());

        guard.recordRound(new PollRound(0, Map.of(1, empty, 2, empty)), _ -> true);
        assertThat(guard.isOpen()).isFalse();

        guard = new VoteGuard(1, true);
        guard.recordRound(new PollRound(0, Map.of(1, empty, 3, survivor)), _ -> true);
        assertThat(guard.allowsVote(5, survivor.lastEntry())).isTrue();
    }

    @Test
    void aLeaderOfReplacedVotersIsNotConfirmed() {
        LogState replacedLeader = new LogState(9, new LogPosition(9, 20), true, 20L, null, List.of(Set.of(1, 2, 3)));
        LogState replacedFollower = new LogState(9, new LogPosition(9, 20), true, null, null, List.of(Set.of(1, 2, 3)));
        LogState current = new LogState(4, new LogPosition(4, 90), true, null, 90L, List.of(Set.of(3, 4, 5)));

        assertThat(new PollRound(0, Map.of(1, replacedLeader, 2, replacedFollower, 3, current)).findConfirmedLeader())
                .isNull();
    }

    @Test
    void waitsForAVoterThatOnlyANewerLogNames() {
        VoteGuard guard = new VoteGuard(1, true);
        LogState old = new LogState(1, new LogPosition(1, 5), true, null, null, List.of(Set.of(1, 2, 3)));
        LogState current = new LogState(2, new LogPosition(2, 9), true, null, null, List.of(Set.of(1, 3, 4)));

        guard.recordRound(new PollRound(0, Map.of(1, old, 2, old, 3, current)), _ -> false);

        assertThat(guard.isOpen()).isFalse();
        assertThat(guard.getMissingVoterIds()).containsExactly(4);
    }
}
