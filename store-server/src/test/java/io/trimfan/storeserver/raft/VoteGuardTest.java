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
import org.junit.jupiter.params.provider.ValueSource;

final class VoteGuardTest {
    private static final int SEED_COUNT = 20_000;
    private static final int STEP_COUNT = 400;
    private static final LogState EMPTY_STATE = createState(LogPosition.NONE, 1, 2, 3);

    @Test
    void oneOldDiskBreaksNoPromiseAndBlocksNoRecovery() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedShard shard = new SimulatedShard(seed, EnumSet.allOf(Rule.class), false);
            shard.runFaults(STEP_COUNT);
            assertThat(shard.tryCommit()).as("seed=%d", seed).isTrue();
        }
    }

    @Test
    void cleanRestartsOpenGuardsEarlyAndBreakNoPromise() {
        int earlyOpeningCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedShard shard = new SimulatedShard(seed, EnumSet.allOf(Rule.class), true);
            shard.runFaults(STEP_COUNT);
            assertThat(shard.tryCommit()).as("seed=%d", seed).isTrue();
            earlyOpeningCount += shard.getEarlyOpeningCount();
        }
        assertThat(earlyOpeningCount).isGreaterThan(SEED_COUNT / 10);
    }

    @Test
    void stopRecordOpensTheGuardOnlyIfTheDiskHasReachedIt() {
        LogPosition lastEntry = new LogPosition(4, 90);
        VoteGuard guard = new VoteGuard(1, true, false);
        guard.recordPreviousStop(new StopWitness.StopRecord(4, lastEntry));
        LogState current = createState(lastEntry, 1, 2, 3);

        for (LogState ownState : List.of(
                EMPTY_STATE,
                createState(new LogPosition(4, 89), 1, 2, 3),
                new LogState(3, lastEntry, false, null, null, current.voterSets()))) {
            guard.recordRound(new PollRound(0, Map.of(1, ownState, 2, current)), false, Set.of());
            assertThat(guard.isOpen()).isFalse();
            assertThat(guard.createStopRecord(ownState)).isNull();
        }
        guard.recordRound(new PollRound(0, Map.of(1, current, 2, current)), false, Set.of());

        assertThat(guard.allowsVote(4, lastEntry)).isFalse();
        assertThat(guard.allowsVote(5, lastEntry)).isTrue();
        guard.seal();
        assertThat(guard.allowsVote(5, lastEntry)).isFalse();
        assertThat(guard.allowsLeader(5)).isFalse();
    }

    @ParameterizedTest
    @EnumSource(Rule.class)
    void eachRuleIsNeeded(Rule skippedRule) {
        Set<Rule> rules = EnumSet.complementOf(EnumSet.of(skippedRule));

        boolean hasCleanStops = skippedRule == Rule.SINGLE_WITNESS || skippedRule == Rule.CLAIM;
        assertThatThrownBy(() -> IntStream.range(0, SEED_COUNT)
                        .forEach(seed -> new SimulatedShard(seed, rules, hasCleanStops).runFaults(STEP_COUNT)))
                .isInstanceOf(SimulatedShard.Violation.class);
    }

    @Test
    void aReplacedVoterVotesOnlyForALogThatHasItsReplacement() {
        VoteGuard guard = new VoteGuard(2, true, true);
        LogState empty = new LogState(0, LogPosition.NONE, false, null, null, List.of(Set.of(1, 2, 3)));
        LogState follower = new LogState(4, new LogPosition(4, 90), true, null, null, List.of(Set.of(3, 4, 5)));
        LogState leader = new LogState(4, new LogPosition(4, 91), true, 90L, null, follower.voterSets());

        guard.recordRound(new PollRound(0, Map.of(2, empty, 3, leader, 4, follower)), false, Set.of());

        assertThat(guard.allowsLeader(4)).isTrue();
        assertThat(guard.allowsPreVote(new LogPosition(1, 20))).isFalse();
        assertThat(guard.allowsVote(5, new LogPosition(1, 20))).isFalse();
        assertThat(guard.allowsVote(5, follower.lastEntry())).isTrue();
    }

    @Test
    void overrideNeedsOneLogWithEntries() {
        VoteGuard guard = new VoteGuard(1, true, true);
        LogState empty = new LogState(0, LogPosition.NONE, false, null, null, List.of(Set.of(1, 2, 3)));
        LogState survivor = new LogState(4, new LogPosition(4, 90), false, null, null, empty.voterSets());

        guard.recordRound(new PollRound(0, Map.of(1, empty, 2, empty)), true, Set.of());
        assertThat(guard.isOpen()).isFalse();

        guard = new VoteGuard(1, true, true);
        guard.recordRound(new PollRound(0, Map.of(1, empty, 3, survivor)), true, Set.of());
        assertThat(guard.allowsVote(5, survivor.lastEntry())).isTrue();
    }

    @Test
    void overrideWaitsForALoadingNodeThatNoLogNames() {
        VoteGuard guard = new VoteGuard(2, true, true);
        LogState stale = createState(new LogPosition(1, 20), 1, 2, 3);
        LogState current = createState(new LogPosition(2, 90), 1, 2, 4);

        guard.recordRound(new PollRound(0, Map.of(1, EMPTY_STATE, 2, stale)), true, Set.of(1, 4));
        assertThat(guard.isOpen()).isFalse();
        assertThat(guard.getMissingVoterIds()).containsExactly(3, 4);

        guard.recordRound(new PollRound(0, Map.of(2, stale, 4, current)), true, Set.of(1, 4));
        assertThat(guard.allowsVote(3, stale.lastEntry())).isFalse();
        assertThat(guard.allowsVote(3, current.lastEntry())).isTrue();
    }

    @Test
    void overrideTakesEffectOnceTheLoadingNodeStops() {
        VoteGuard guard = new VoteGuard(2, true, true);
        PollRound round = new PollRound(0, Map.of(1, EMPTY_STATE, 2, createState(new LogPosition(1, 20), 1, 2, 3)));
        guard.recordRound(round, true, Set.of(1, 4));

        guard.recordRound(round, true, Set.of(1));

        assertThat(guard.isOpen()).isTrue();
    }

    @Test
    void overrideNeedsEntriesOnAVoterRatherThanAListener() {
        VoteGuard guard = new VoteGuard(1, true, false);
        LogState current = createState(new LogPosition(2, 90), 1, 2, 4);

        guard.recordRound(new PollRound(0, Map.of(1, EMPTY_STATE, 2, EMPTY_STATE, 3, current)), true, Set.of(2, 3));
        assertThat(guard.isOpen()).isFalse();

        guard.recordRound(new PollRound(0, Map.of(1, EMPTY_STATE, 4, current)), true, Set.of(2, 3, 4));
        assertThat(guard.allowsVote(3, LogPosition.NONE)).isFalse();
        assertThat(guard.allowsVote(3, current.lastEntry())).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyAPendingCreationStartsTheLog(boolean isCreationPending) {
        VoteGuard guard = new VoteGuard(1, true, isCreationPending);

        guard.recordRound(new PollRound(0, Map.of(1, EMPTY_STATE, 2, EMPTY_STATE, 3, EMPTY_STATE)), false, Set.of());
        assertThat(guard.isOpen()).isEqualTo(isCreationPending);

        guard.recordRound(new PollRound(0, Map.of(2, createState(new LogPosition(1, 0), 1, 2, 3))), false, Set.of());
        assertThat(guard.isOpen()).isTrue();
    }

    @Test
    void overrideStartsTheLogIfNoNodeHasOrLoadsOne() {
        VoteGuard guard = new VoteGuard(1, true, false);
        PollRound round = new PollRound(0, Map.of(1, EMPTY_STATE, 2, EMPTY_STATE, 3, EMPTY_STATE));

        guard.recordRound(round, true, Set.of(4));
        assertThat(guard.isOpen()).isFalse();

        guard.recordRound(round, true, Set.of());
        assertThat(guard.isOpen()).isTrue();
    }

    @Test
    void diskThatHasLostItsEntriesStartsNoLog() {
        VoteGuard guard = new VoteGuard(1, true, false);
        LogState truncated = new LogState(4, LogPosition.NONE, false, null, null, EMPTY_STATE.voterSets());

        guard.recordRound(new PollRound(0, Map.of(1, truncated, 2, truncated, 3, EMPTY_STATE)), false, Set.of());

        assertThat(guard.isOpen()).isFalse();
    }

    private static LogState createState(LogPosition lastEntry, Integer... voterIds) {
        return new LogState(lastEntry.term(), lastEntry, false, null, null, List.of(Set.of(voterIds)));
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
        VoteGuard guard = new VoteGuard(1, true, true);
        LogState old = new LogState(1, new LogPosition(1, 5), true, null, null, List.of(Set.of(1, 2, 3)));
        LogState current = new LogState(2, new LogPosition(2, 9), true, null, null, List.of(Set.of(1, 3, 4)));

        guard.recordRound(new PollRound(0, Map.of(1, old, 2, old, 3, current)), false, Set.of());

        assertThat(guard.isOpen()).isFalse();
        assertThat(guard.getMissingVoterIds()).containsExactly(4);
    }
}
