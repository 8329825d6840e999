package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.storeserver.raft.StopWitness.Configuration;
import io.trimfan.storeserver.raft.StopWitness.Deposit;
import io.trimfan.storeserver.raft.StopWitness.Poll;
import io.trimfan.storeserver.raft.StopWitness.Reply;
import io.trimfan.storeserver.raft.StopWitness.StopRecord;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class StopWitnessTest {
    private static final Configuration VOTERS = new Configuration(5, List.of(Set.of(1, 2, 3)));
    private static final StopRecord STOP = new StopRecord(4, new LogPosition(4, 90));

    private final StopWitness witness = new StopWitness();
    private final Deposit deposit = new Deposit(1, sendPoll(1, VOTERS).token(), VOTERS.voterSets(), STOP);

    private Reply sendPoll(int incarnation, Configuration configuration) {
        return witness.handlePoll(new Poll(1, new UUID(0, incarnation)), configuration);
    }

    @Test
    void onlyTheNextIncarnationGetsTheRecord() {
        assertThat(witness.handleDeposit(deposit, VOTERS)).isTrue();

        assertThat(sendPoll(1, VOTERS).previousStop()).isNull();
        assertThat(sendPoll(2, VOTERS).previousStop()).isEqualTo(STOP);
        assertThat(sendPoll(2, VOTERS).previousStop()).isEqualTo(STOP);
        assertThat(sendPoll(3, VOTERS).previousStop()).isNull();
    }

    @Test
    void depositAfterTheNextIncarnationsPollIsRefusedEvenBehindADelayedPoll() {
        var _ = sendPoll(2, VOTERS);
        var _ = sendPoll(1, VOTERS);

        assertThat(witness.handleDeposit(deposit, VOTERS)).isFalse();
        assertThat(sendPoll(3, VOTERS).previousStop()).isNull();
    }

    @Test
    void pollOfAnEarlierReleaseVoidsTheRecordAndTheToken() {
        assertThat(witness.handleDeposit(deposit, VOTERS)).isTrue();

        assertThat(witness.handlePoll(Poll.EARLIER_RELEASE, VOTERS)).isNull();

        assertThat(witness.handleDeposit(deposit, VOTERS)).isFalse();
        assertThat(sendPoll(2, VOTERS).previousStop()).isNull();
    }

    @Test
    void pollWithoutAReplicaLeavesTheRecord() {
        assertThat(witness.handleDeposit(deposit, VOTERS)).isTrue();

        assertThat(witness.handlePoll(Poll.WITHOUT_REPLICA, VOTERS)).isNull();

        assertThat(sendPoll(2, VOTERS).previousStop()).isEqualTo(STOP);
    }

    @Test
    void changeOfTheMembersVoidsTheRecordEvenIfItIsUndone() {
        assertThat(witness.handleDeposit(deposit, VOTERS)).isTrue();

        assertThat(sendPoll(2, new Configuration(9, VOTERS.voterSets())).previousStop())
                .isNull();
    }

    @Test
    void depositIsRefusedUnlessBothNodesHaveTheSameSingleSetOfVoters() {
        Configuration joint = new Configuration(6, List.of(Set.of(1, 2, 3), Set.of(1, 3, 4)));

        assertThat(witness.handleDeposit(deposit, new Configuration(7, List.of(Set.of(1, 2, 4)))))
                .isFalse();
        assertThat(witness.handleDeposit(new Deposit(1, deposit.token(), joint.voterSets(), STOP), joint))
                .isFalse();
    }
}
