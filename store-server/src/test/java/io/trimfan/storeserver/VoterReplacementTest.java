package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.store.member.StoreMember;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Elections around the joint configuration in which listener 4 replaces a voter. */
final class VoterReplacementTest {
    @AutoClose
    private TestStore store;

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        store = new TestStore(directory, 3);
        store.startAll();
        store.startNodes(4);
        store.awaitStatus(4, status -> status.writable() && status.role() == RaftRole.LISTENER);
        writeRows(store.getReplica(4), 1, 1);
    }

    @Test
    void shardElectsALeaderInTheJointConfiguration() throws IOException {
        int oldId = store.awaitLeader();
        int[] otherIds = IntStream.of(1, 2, 3).filter(id -> id != oldId).toArray();
        store.stopNodes(otherIds[0]);
        // The joint configuration cannot be committed while one voter and the listener take no entries.
        startReplacementWithoutListener(oldId, otherIds[1]);

        store.stopNodes(oldId);
        store.startNodes(oldId, otherIds[0]);
        store.openPeerPort(4);

        store.awaitWritable(otherIds);
        assertThat(readRevisions(store.getReplica(otherIds[0]), 1)).containsExactly(1L);
        store.awaitStatus(4, NodeStatus::voting);
        store.awaitStatus(oldId, status -> status.writable() && status.role() == RaftRole.LISTENER);
        store.stopNodes(otherIds[1]);
        assertJointConfigurationPrecedesFinalOneInItsTerm(otherIds[1], oldId);
    }

    /** Otherwise the new voters could commit entries while a majority of the old ones elects another leader. */
    private void assertJointConfigurationPrecedesFinalOneInItsTerm(int nodeId, int oldId) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (Path file : store.listFiles(nodeId, "log_.*")) {
            LogSegment.readSegmentFile(
                    file.toFile(),
                    LogSegmentPath.matchLogSegment(file).getStartEnd(),
                    SizeInBytes.valueOf("16MB"),
                    CorruptionPolicy.EXCEPTION,
                    null,
                    entries::add);
        }
        entries.removeIf(entry -> !entry.hasConfigurationEntry());
        entries.sort(Comparator.comparingLong(LogEntryProto::getIndex));
        ByteString oldPeerId = ByteString.copyFromUtf8(Integer.toString(oldId));
        int finalIndex = Iterables.indexOf(
                entries,
                entry -> Stream.concat(
                                entry.getConfigurationEntry().getPeersList().stream(),
                                entry.getConfigurationEntry().getOldPeersList().stream())
                        .noneMatch(peer -> peer.getId().equals(oldPeerId)));
        LogEntryProto previous = entries.get(finalIndex - 1);

        assertThat(previous.getConfigurationEntry().getOldPeersList()).isNotEmpty();
        assertThat(previous.getTerm()).isEqualTo(entries.get(finalIndex).getTerm());
    }

    @Test
    void newVoterThatLacksItsPromotionVotes() {
        int oldId = store.awaitLeader();
        int[] otherIds = IntStream.of(1, 2, 3).filter(id -> id != oldId).toArray();
        startReplacementWithoutListener(oldId, otherIds[1]);
        store.awaitStatus(oldId, status -> status.writable() && status.role() == RaftRole.LISTENER);
        store.stopNodes(otherIds[0]);
        store.awaitStatus(otherIds[1], status -> status.role() != RaftRole.LEADER && !status.writable());

        store.openPeerPort(4);

        store.awaitStatus(4, status -> status.writable() && status.voting());
        assertThat(readRevisions(store.getReplica(4), 1)).containsExactly(1L);
    }

    /** Leaves the listener's peer port closed, and returns once {@code witnessId} lists it as a voter. */
    private void startReplacementWithoutListener(int oldId, int witnessId) {
        await().atMost(TestStore.TIMEOUT).until(() -> tryStartReplacement(oldId, witnessId));
    }

    private static boolean hasNewVoter(NodeStatus status) {
        return status.selectVoters().stream().anyMatch(voter -> voter.id() == 4);
    }

    private boolean tryStartReplacement(int oldId, int witnessId) {
        store.closePeerPort(4);
        CompletableFuture<?> replacement = CompletableFuture.runAsync(
                () -> store.createAdmin().replaceVoter(oldId, 4, false), Thread::startVirtualThread);
        store.awaitStatus(witnessId, status -> hasNewVoter(status) || replacement.isDone());
        boolean hasStarted = hasNewVoter(store.getStatus(witnessId));
        if (!hasStarted) {
            store.openPeerPort(4);
            long index = store.getStatus(witnessId).appliedIndex();
            store.awaitStatus(4, status -> status.appliedIndex() > index);
        }
        return hasStarted;
    }

    /** The two other voters are a majority of both configurations, so only that leader may fail without stopping the shard. */
    @Test
    void runningVoterLeadsItsOwnReplacement() {
        int leaderId = store.awaitLeader();
        int oldId = leaderId % 3 + 1;
        long term = store.getStatus(leaderId).term();

        replaceVoter(oldId);

        store.awaitStatus(oldId, status -> status.writable() && status.role() == RaftRole.LISTENER);
        writeRows(store.getReplica(4), 1, 2);
        assertThat(store.getStatus(4).term()).isGreaterThan(term);
        assertThat(store.getStatus(4).selectVoters())
                .extracting(StoreMember::id)
                .doesNotContain(oldId);
    }

    @Test
    void voterThatLacksTheReplacementVotesForTheNewVoter() {
        int oldId = store.awaitLeader();
        int laggingId = oldId % 3 + 1;
        store.closePeerPort(laggingId);
        replaceVoter(oldId);
        writeRows(store.getReplica(4), 1, 2);
        store.stopNodes(oldId, laggingId % 3 + 1);
        store.awaitStatus(4, status -> status.role() != RaftRole.LEADER && !status.writable());

        store.openPeerPort(laggingId);

        store.awaitWritable(4, laggingId);
        assertThat(readRevisions(store.getReplica(laggingId), 1)).containsExactly(2L);
    }

    @Test
    void oldVoterStopsRightAfterItsReplacement() {
        int oldId = store.awaitLeader();
        replaceVoter(oldId);

        assertThat(CompletableFuture.runAsync(() -> store.stopNodes(oldId), Thread::startVirtualThread))
                .succeedsWithin(TestStore.TIMEOUT);
    }

    /** K404. */
    @Test
    void emptyInitialVotersCreateNoSecondStoreWhileTheNewVoterIsDown() throws IOException {
        replaceVoter(store.awaitLeader());
        store.stopNodes(1, 2, 3, 4);
        for (int nodeId : List.of(1, 2, 3)) {
            store.eraseDisk(nodeId);
        }

        store.startNodes(1, 2, 3);

        // Earlier releases created one after 2 s.
        await().during(Duration.ofSeconds(4))
                .atMost(TestStore.TIMEOUT)
                .until(() ->
                        IntStream.of(1, 2, 3).allMatch(id -> store.getStatus(id).storeId() == null));
        assertThat(store.getStatus(1).detail()).contains("admin create-store");
    }

    private void replaceVoter(int oldId) {
        await().atMost(TestStore.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> store.createAdmin().replaceVoter(oldId, 4, false));
    }

    /** The old voter cannot be elected, and the others must not be without its log. */
    @Test
    void shardRestartsWhenOnlyTheOldVoterHasTheJointConfiguration() throws IOException {
        int restoredId = store.awaitLeader() % 3 + 1;
        store.stopNodes(restoredId);
        store.saveDisk(restoredId);
        store.startNodes(restoredId);
        store.awaitStatus(restoredId, status -> status.writable() && status.voting());
        int oldId = restoredId % 3 + 1;
        int laggingId = oldId % 3 + 1;
        store.stopNodes(laggingId);
        writeRows(store.getReplica(oldId), 1, 2);
        startReplacementWithoutListener(oldId, oldId);
        store.stopNodes(restoredId, oldId, 4);
        store.restoreDisk(restoredId);

        store.startNodes(1, 2, 3, 4);

        store.awaitWritable(restoredId, laggingId, 4);
        assertThat(readRevisions(store.getReplica(laggingId), 1)).containsExactly(2L);
        store.awaitStatus(4, NodeStatus::voting);
        store.awaitStatus(oldId, status -> status.writable() && status.role() == RaftRole.LISTENER);
    }
}
