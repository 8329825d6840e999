package io.trimfan.registryserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.registryserver.VotingGate.Decision;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class VotingGateTest {
    private static final MemberStatus EMPTY = new MemberStatus(1, 0, 0, false, false, false);
    private static final MemberStatus LAGGING = new MemberStatus(2, 1, 10, true, false, false);

    @Test
    void restartedMemberWaitsForUnreachableMemberUnlessOverridden() {
        assertThat(VotingGate.makeDecision(EMPTY, List.of(EMPTY, LAGGING), 3, false))
                .isEqualTo(Decision.WAIT);
        MemberStatus overridden = new MemberStatus(2, 1, 10, true, false, true);
        assertThat(VotingGate.makeDecision(EMPTY, List.of(EMPTY, overridden), 3, false))
                .isEqualTo(Decision.VOTE_BY_OVERRIDE);
        assertThat(VotingGate.makeDecision(EMPTY, List.of(EMPTY, overridden), 5, false))
                .isEqualTo(Decision.WAIT);
    }

    @Test
    void restartedMemberFollowsEstablishedLeaderWithoutVoting() {
        MemberStatus leader = new MemberStatus(3, 1, 20, true, true, false);
        assertThat(VotingGate.makeDecision(EMPTY, List.of(EMPTY, leader), 3, false))
                .isEqualTo(Decision.FOLLOW);
    }

    @Test
    void newEpochIsRequiredUnlessQuorumHasLongestLog() {
        MemberStatus equal = new MemberStatus(3, 1, 10, false, false, false);
        assertThat(VotingGate.makeDecision(equal, List.of(EMPTY, LAGGING, equal), 3, false))
                .isEqualTo(Decision.VOTE);
        MemberStatus stale = new MemberStatus(3, 1, 5, false, false, false);
        assertThat(VotingGate.makeDecision(stale, List.of(EMPTY, LAGGING, stale), 3, false))
                .isEqualTo(Decision.VOTE_AFTER_POSSIBLE_LOSS);
    }

    /** K463. The two disks may only be unmounted, and have changes that the lagging member lacks. */
    @Test
    void laggingMemberLeadsEmptyOnesOnlyByOverride() {
        MemberStatus secondEmpty = new MemberStatus(3, 0, 0, false, false, false);
        List<MemberStatus> members = List.of(EMPTY, LAGGING, secondEmpty);
        for (MemberStatus member : members) {
            assertThat(VotingGate.makeDecision(member, members, 3, false)).isEqualTo(Decision.WAIT);
        }

        MemberStatus overridden = new MemberStatus(2, 1, 10, true, false, true);
        assertThat(VotingGate.makeDecision(secondEmpty, List.of(EMPTY, overridden, secondEmpty), 3, false))
                .isEqualTo(Decision.VOTE_BY_OVERRIDE);
    }

    @Test
    void emptyMembersVoteOnlyForARequestedCreationThatAllTakePartIn() {
        List<MemberStatus> members = IntStream.of(1, 2, 3)
                .mapToObj(id -> new MemberStatus(id, 0, 0, false, false, false))
                .toList();

        assertThat(VotingGate.makeDecision(members.getLast(), members, 3, false))
                .isEqualTo(Decision.WAIT);
        assertThat(VotingGate.makeDecision(members.getLast(), members.subList(1, 3), 3, true))
                .isEqualTo(Decision.WAIT);
        assertThat(VotingGate.makeDecision(members.getLast(), members, 3, true)).isEqualTo(Decision.VOTE);
    }

    @Property(seed = "1", tries = 2000)
    void exactlyOneQuorumCanFormAndItHasLongestLog(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 7) int memberCount) {
        Random random = new Random(seed);
        int quorumSize = memberCount / 2 + 1;
        Set<Integer> verifiedIds =
                random.ints(random.nextInt(quorumSize), 0, memberCount).boxed().collect(Collectors.toSet());
        List<MemberStatus> members = IntStream.range(0, memberCount)
                .mapToObj(id -> new MemberStatus(
                        id,
                        random.nextInt(3),
                        random.nextInt(3),
                        verifiedIds.contains(id),
                        false,
                        random.nextBoolean()))
                .toList();
        // An empty majority votes only on an operator's command.
        boolean isCreation = members.stream().filter(MemberStatus::hasLog).count() < quorumSize;
        List<MemberStatus> voters = members.stream()
                .filter(member -> member.verified()
                        || VotingGate.makeDecision(member, members, memberCount, isCreation) != Decision.WAIT)
                .toList();
        assertThat(voters).hasSize(quorumSize);
        assertThat(Collections.max(voters, MemberStatus.LOG_ORDER))
                .usingComparator(MemberStatus.LOG_ORDER)
                .isEqualTo(Collections.max(members, MemberStatus.LOG_ORDER));
    }
}
