package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.state.ShardReplica;
import io.trimfan.storeserver.state.ShardReplica.Commit;
import io.trimfan.storeserver.state.ShardReplica.Scan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplicationTest {
    private static final int ROW_COUNT = 20;

    @TempDir
    private Path directory;

    private TestStore store;

    @BeforeEach
    void createStore() {
        store = new TestStore(directory, 3);
    }

    @AfterEach
    void stopStore() {
        store.close();
    }

    @Test
    void writesThroughAnyNodeAndSurvivesTheLeader() throws IOException {
        store.startAll();
        int leader = store.awaitLeader();
        int follower = leader % 3 + 1;
        Commit first = writeRows(store.getReplica(follower), ROW_COUNT, 1);
        assertThat(first.outcomes()).hasSize(ROW_COUNT).containsOnly(ChangeOutcome.APPLIED_TO_ABSENT);
        await().atMost(TestStore.TIMEOUT).until(() -> store.fetchMetric(store.awaitLeader(), "healthy_voters") == 3);

        store.stopNodes(leader);
        writeRows(store.getReplica(follower), ROW_COUNT, 2);
        await().atMost(TestStore.TIMEOUT).until(() -> store.fetchMetric(store.awaitLeader(), "healthy_voters") == 2);

        store.startNodes(leader);
        assertThat(readRevisions(store.getReplica(leader), ROW_COUNT)).containsExactly(2L);
        assertThat(store.getReplica(leader)
                        .readChanges(first.index(), 1000)
                        .entities()
                        .decode())
                .hasSize(ROW_COUNT)
                .allMatch(entity -> entity.revision() == 2);
    }

    @Test
    void aLeaderWithoutAMajorityKeepsItsRowsButProvesNothing() throws IOException {
        store.startAll();
        int leader = store.awaitLeader();
        ShardReplica replica = store.getReplica(leader);
        writeRows(replica, ROW_COUNT, 1);
        assertThat(readRevisions(replica, ROW_COUNT)).containsExactly(1L);

        store.stopNodes(leader % 3 + 1, (leader + 1) % 3 + 1);
        long quorumLossNanos = System.nanoTime();
        store.awaitStatus(leader, status -> !status.writable());

        assertThat(replica.findReadIndex().nanos() - quorumLossNanos).isNegative();
        assertThat(replica.sampleIds(Scope.CANDIDATE, 1000)).hasSize(ROW_COUNT);
    }

    @Test
    void aListenerJoinsAndReplacesAVoterThatIsDown() throws IOException {
        store.takeSnapshotsOften();
        store.startAll();
        writeRows(store.getReplica(1), ROW_COUNT, 1);
        store.stopNodes(2);
        store.startNodes(4);
        store.awaitStatus(4, status -> status.writable() && status.role() == RaftRole.LISTENER);
        writeRows(store.getReplica(4), ROW_COUNT, 2);

        replaceVoter(2, 4);
        store.stopNodes(1);
        writeRows(store.getReplica(4), ROW_COUNT, 3);
        assertThat(readRevisions(store.getReplica(3), ROW_COUNT)).containsExactly(3L);

        store.eraseDisk(1);
        store.startNodes(1);
        assertThat(readRevisions(store.getReplica(1), ROW_COUNT)).containsExactly(3L);

        store.startNodes(2);
        store.awaitStatus(2, status -> status.writable() && status.role() == RaftRole.LISTENER);
        assertThat(store.getStatus(2).selectVoters())
                .extracting(StoreMember::id)
                .containsExactly(1, 3, 4);
    }

    @Test
    void aListenerReplacesTheLeader() throws IOException {
        store.startAll();
        store.startNodes(4);
        store.awaitWritable(4);
        int leader = store.awaitLeader();

        replaceVoter(leader, 4);

        writeRows(store.getReplica(4), ROW_COUNT, 1);
        store.awaitStatus(leader, status -> status.writable() && status.role() == RaftRole.LISTENER);
        assertThat(readRevisions(store.getReplica(leader), ROW_COUNT)).containsExactly(1L);
    }

    @Test
    void aListenerThatFailsWhileItJoinsDoesNotAffectTheNextOrAnEarlierOne() throws IOException {
        store.startAll();
        store.startNodes(6);
        store.awaitStatus(6, status -> status.writable() && status.members().size() == 4);
        store.interruptJoin(4);

        store.startNodes(5);

        store.awaitStatus(5, status -> status.writable() && status.role() == RaftRole.LISTENER);
        writeRows(store.getReplica(1), ROW_COUNT, 1);
        assertThat(readRevisions(store.getReplica(6), ROW_COUNT)).containsExactly(1L);
    }

    @Test
    void aListenerThatIsDownDoesNotBlockTheNext() throws Exception {
        store.startAll();
        store.startNodes(4);
        store.awaitStatus(1, status -> status.members().size() == 4);
        store.stopNodes(4);
        Thread.sleep(Duration.ofSeconds(3));

        store.startNodes(5);

        // Ratis would wait for node 4 until 30 s after its last response.
        await().atMost(Duration.ofSeconds(25))
                .untilAsserted(() -> assertThat(store.getStatus(1).members())
                        .extracting(StoreMember::id)
                        .containsExactly(1, 2, 3, 5));
    }

    @Test
    void aDroppedListenerReturnsWithALogThatIsLongerThanTheLeadersSnapshot() throws Exception {
        store.setSnapshotBytes(1 << 20);
        store.startAll();
        store.setSnapshotBytes(256 << 20);
        store.startNodes(4);
        store.awaitWritable(4);
        writeRows(store.getReplica(1), 1500, 1);
        await().atMost(TestStore.TIMEOUT)
                .ignoreExceptions()
                .until(() ->
                        !store.listFiles(store.awaitLeader(), "[0-9]+_[0-9]+").isEmpty());
        writeRows(store.getReplica(1), ROW_COUNT, 2);
        assertThat(readRevisions(store.getReplica(4), ROW_COUNT)).containsExactly(2L);
        store.stopNodes(4);
        store.awaitStatus(1, status -> status.members().size() == 3);

        store.startNodes(4);
        writeRows(store.getReplica(1), ROW_COUNT, 3);

        assertThat(readRevisions(store.getReplica(4), ROW_COUNT)).containsExactly(3L);
        assertThat(store.fetchMetric(4, "snapshots_installed_total")).isZero();
        assertThat(store.fetchMetric(4, "replica_restarts_total")).isZero();
    }

    private void replaceVoter(int oldId, int newId) {
        await().atMost(TestStore.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> store.createAdmin().replaceVoter(oldId, newId, false));
        store.awaitStatus(newId, NodeStatus::voting);
    }

    @Test
    void aScanSeesOneStateWhileWritesContinue() throws IOException {
        store = new TestStore(directory, 1);
        store.startAll();
        ShardReplica replica = store.getReplica(1);
        long index = writeRows(replica, ROW_COUNT, 1).index();

        try (Scan scan = replica.openScan(false).join()) {
            List<EntityChange> entities = new ArrayList<>(scan.readEntities(1));
            writeRows(replica, 2 * ROW_COUNT, 2);
            entities.addAll(scan.readEntities(1 << 20));

            assertThat(entities)
                    .hasSize(ROW_COUNT)
                    .allMatch(entity -> RowFormat.readRevision(entity.content().row()) == 1);
            assertThat(scan.readEntities(1)).isEmpty();
            assertThat(scan.readLayouts()).hasSize(1);
            assertThat(scan.getIndex()).isGreaterThanOrEqualTo(index);
        }
    }
}
