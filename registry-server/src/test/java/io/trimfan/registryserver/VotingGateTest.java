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
import org.junitpioneer.jupiter.ExpectedToFail;

class VotingGateTest {
    private static final MemberStatus EMPTY = new MemberStatus(1, 0, 0, false, false, false);
    private static final MemberStatus LAGGING = new MemberStatus(2, 1, 10, true, false, false);

    @Test
    void restartedMemberWaitsForUnreachableMemberUnlessOverridden() {
        assertThat(VotingGate.makeDecision(EMPTY, List.of(EMPTY, LAGGING), 3)).isEqualTo(Decision.WAIT);
        MemberStatus overridden = new MemberStatus(2, 1, 10, true, false, true);
        assertThat(VotingGate.makeDecision(EMPTY, List.of(EMPTY, overridden), 3))
                .isEqualTo(Decision.VOTE_BY_OVERRIDE);
        assertThat(VotingGate.makeDecision(EMPTY, List.of(EMPTY, overridden), 5))
                .isEqualTo(Decision.WAIT);
    }

    @Test
    void restartedMemberFollowsEstablishedLeaderWithoutVoting() {
        MemberStatus leader = new MemberStatus(3, 1, 20, true, true, false);
        assertThat(VotingGate.makeDecision(EMPTY, List.of(EMPTY, leader), 3)).isEqualTo(Decision.FOLLOW);
    }

    @Test
    void newEpochIsRequiredUnlessQuorumHasLongestLog() {
        MemberStatus equal = new MemberStatus(3, 1, 10, false, false, false);
        assertThat(VotingGate.makeDecision(equal, List.of(EMPTY, LAGGING, equal), 3))
                .isEqualTo(Decision.VOTE);
        MemberStatus stale = new MemberStatus(3, 1, 5, false, false, false);
        assertThat(VotingGate.makeDecision(stale, List.of(EMPTY, LAGGING, stale), 3))
                .isEqualTo(Decision.VOTE_AFTER_POSSIBLE_LOSS);
    }

    @Test
    @ExpectedToFail("K463: two disks that were not mounted look like one stale disk and one lagging member")
    void laggingMemberThatLedEmptyOnesDoesNotOutvoteTheirReturningDisks() {
        MemberStatus lagging = new MemberStatus(1, 2, (2L << 32) + 1, false, false, false);
        MemberStatus first = new MemberStatus(2, 1, (1L << 32) + 20, false, false, false);
        MemberStatus second = new MemberStatus(3, 1, (1L << 32) + 20, false, false, false);
        assertThat(VotingGate.makeDecision(lagging, List.of(lagging, first, second), 3))
                .isEqualTo(Decision.WAIT);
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
        List<MemberStatus> voters = members.stream()
                .filter(member ->
                        member.verified() || VotingGate.makeDecision(member, members, memberCount) != Decision.WAIT)
                .toList();
        assertThat(voters).hasSize(quorumSize);
        assertThat(Collections.max(voters, MemberStatus.LOG_ORDER))
                .usingComparator(MemberStatus.LOG_ORDER)
                .isEqualTo(Collections.max(members, MemberStatus.LOG_ORDER));
    }
}
