package io.trimfan.registryserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.registry.storage.ClusterRecord;
import java.util.List;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemberLogStatusTest {
    private static final MemberLogStatus OWN = createStatus("a", 10);

    @Test
    void laterEpochSupersedesALogOnlyOnceAQuorumHasCommittedIt() {
        MemberLogStatus later = createStatus("a", 11);
        assertThat(OWN.isSupersededBy(List.of(later, later), 3)).isTrue();
        assertThat(OWN.isSupersededBy(List.of(later, later), 5)).isFalse();
        assertThat(OWN.isSupersededBy(List.of(later, later.withCommitted(false)), 3))
                .isFalse();
        assertThat(OWN.isSupersededBy(List.of(later, OWN), 3)).isFalse();
    }

    @Test
    void otherClusterConflictsWithContentAndNeverSupersedesIt() {
        MemberLogStatus other = createStatus("b", 20);
        assertThat(OWN.isSupersededBy(List.of(other, other), 3)).isFalse();
        assertThat(OWN.conflictsWith(other)).isTrue();
        assertThat(OWN.conflictsWith(createStatus("a", 20))).isFalse();
        assertThat(OWN.conflictsWith(MemberLogStatus.createEmpty(2))).isFalse();
    }

    @Test
    void emptyLogIsNotSuperseded() {
        assertThat(MemberLogStatus.readStatus(1, new DataTree()).isSupersededBy(List.of(OWN, OWN), 3))
                .isFalse();
    }

    @Test
    void unusedClusterIsSupersededByAnyOtherWithContent() {
        MemberLogStatus unused = new MemberLogStatus(1, new ClusterRecord("b", 20), false, false, true);
        assertThat(unused.isSupersededBy(List.of(OWN.withCommitted(false)), 3)).isTrue();
        assertThat(unused.isSupersededBy(List.of(createStatus("b", 20)), 3)).isFalse();
    }

    @Test
    void logThatEndsDuringARestoreIsSupersededByTheRestoredQuorum() {
        MemberLogStatus interrupted = new MemberLogStatus(1, new ClusterRecord("b", 5), true, false, true);
        assertThat(interrupted.isSupersededBy(List.of(OWN, OWN), 3)).isTrue();
        assertThat(interrupted.isSupersededBy(List.of(OWN), 3)).isFalse();
    }

    @Test
    void logMayDivergeFromAQuorumInAnyOtherEpochOfItsCluster() {
        assertThat(OWN.mayDivergeFrom(createStatus("a", 9))).isTrue();
        assertThat(OWN.mayDivergeFrom(createStatus("a", 11))).isTrue();
        assertThat(OWN.mayDivergeFrom(OWN)).isFalse();
        assertThat(OWN.mayDivergeFrom(createStatus("b", 11))).isFalse();
    }

    @Test
    void earlierEpochReplacesALogOnlyIfAMajorityServesIt() {
        MemberLogStatus earlier = createStatus("a", 9);
        assertThat(OWN.isReplacedBy(List.of(earlier), 3)).isFalse();
        assertThat(OWN.isReplacedBy(List.of(earlier, earlier), 3)).isTrue();
        assertThat(OWN.isReplacedBy(List.of(createStatus("a", 11)), 3)).isTrue();
    }

    @Test
    @ExpectedToFail("K505: a log with a partition looks like that of another cluster that is in use")
    void logWithAPartitionThatMissedARestoreIsSuperseded() {
        assertThat(createStatus("b", 5).isSupersededBy(List.of(OWN, OWN), 3)).isTrue();
    }

    private static MemberLogStatus createStatus(String clusterId, long epoch) {
        return new MemberLogStatus(1, new ClusterRecord(clusterId, epoch), true, true, true);
    }
}
