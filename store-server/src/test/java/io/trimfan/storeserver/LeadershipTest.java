package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.util.concurrent.MoreExecutors;
import io.trimfan.node.Credentials;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import io.trimfan.storeserver.raft.RaftReplica;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** A leader that still sends heartbeats, but cannot serve, gives way. */
final class LeadershipTest {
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
    void aLeaderThatAcceptsNoConnectionsHandsOver() throws IOException {
        store.startAll();
        int leader = store.awaitLeader();
        int follower = leader % 3 + 1;

        store.closePeerPort(leader);

        writeRows(store.getReplica(follower), ROW_COUNT, 1);
        assertThat(readRevisions(store.getReplica(follower), ROW_COUNT)).containsExactly(1L);
    }

    @Test
    void aLeaderWritesAfterAHandoverThatFailsAtOnce() throws IOException, ReflectiveOperationException {
        store.startAll();
        int leader = store.awaitLeader();
        int successor = leader % 3 + 1;
        RaftReplica replica = ((LocalReplica) store.getReplica(leader)).getReplica();
        var division = (RaftServer.Division) openField(replica, "division").get(replica);
        writeRows(store.getReplica(leader), ROW_COUNT, 1);
        // Ratis waits with a timer for a successor that lags.
        await().atMost(TestStore.TIMEOUT)
                .during(Duration.ofMillis(200))
                .until(() -> store.getStatus(successor).appliedIndex()
                        == division.getRaftLog().getLastEntryTermIndex().getIndex());
        // Ratis then sees the refused connection before it starts the transfer's timer, which is otherwise a race.
        openField(division, "serverExecutor").set(division, MoreExecutors.newDirectExecutorService());
        store.closePeerPort(successor);

        RaftClientReply reply = division.getRaftServer()
                .transferLeadership(new TransferLeadershipRequest(
                        ClientId.randomId(),
                        division.getId(),
                        division.getGroup().getGroupId(),
                        1,
                        RaftPeerId.valueOf(Integer.toString(successor)),
                        1000));

        assertThat(reply.isSuccess()).isFalse();
        store.openPeerPort(successor);
        writeRows(store.getReplica(leader), ROW_COUNT, 2);
        assertThat(readRevisions(store.getReplica(successor), ROW_COUNT)).containsExactly(2L);
    }

    private static Field openField(Object target, String name) throws NoSuchFieldException {
        Field field = target.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    @Test
    void aLeaderThatStopsApplyingEntriesHandsOver() throws IOException {
        store.startAll();
        int leader = store.awaitLeader();
        Semaphore resumption = new Semaphore(0);
        Semaphore stall = new Semaphore(0);
        store.getReplica(leader).addProgressListener(() -> {
            if (Thread.currentThread().getName().endsWith("StateMachineUpdater")) {
                stall.release();
                resumption.acquireUninterruptibly();
                resumption.release();
            }
        });
        try {
            await().atMost(TestStore.TIMEOUT).until(stall::tryAcquire);
            writeRows(store.getReplica(leader % 3 + 1), ROW_COUNT, 1);
        } finally {
            resumption.release();
        }
        assertThat(readRevisions(store.getReplica(leader), ROW_COUNT)).containsExactly(1L);
    }

    /** As after a pause, the leader learns of a later term only from the replies to its own heartbeats. */
    @Test
    void aDeposedLeaderStepsDownWithoutATimeout() throws IOException {
        Logger logger = (Logger) LoggerFactory.getLogger("org.apache.ratis");
        ListAppender<ILoggingEvent> events = new ListAppender<>();
        events.start();
        logger.addAppender(events);
        try (PeerClient client = new PeerClient(Credentials.NONE)) {
            store.startAll();
            for (int revision = 1; revision <= 6; revision++) {
                NodeStatus leader = store.getStatus(store.awaitLeader());
                for (StoreMember follower : leader.selectVoters()) {
                    if (follower.id() != leader.nodeId()) {
                        // A follower refuses an append while it handles another.
                        await().atMost(TestStore.TIMEOUT)
                                .pollDelay(Duration.ZERO)
                                .ignoreExceptions()
                                .untilAsserted(() -> client.call(
                                        follower,
                                        store.getReplica(follower.id()).findIdentity(),
                                        PeerMethod.APPEND_ENTRIES,
                                        createLaterHeartbeat(leader, follower.id()),
                                        TestStore.TIMEOUT));
                    }
                }
                store.awaitStatus(leader.nodeId(), status -> status.term() > leader.term());
                writeRows(store.getReplica(leader.nodeId()), ROW_COUNT, revision);
            }
        } finally {
            logger.detachAppender(events);
        }
        synchronized (events) {
            assertThat(events.list)
                    .extracting(ILoggingEvent::getFormattedMessage)
                    .noneMatch(message -> message.contains("Failed to step down"));
        }
    }

    private static byte[] createLaterHeartbeat(NodeStatus leader, int followerId) {
        return AppendEntriesRequestProto.newBuilder()
                .setLeaderTerm(leader.term() + 1)
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(RaftGroupId.valueOf(leader.storeId()).toByteString()))
                        .setRequestorId(ByteString.copyFromUtf8(Integer.toString(leader.nodeId())))
                        .setReplyId(ByteString.copyFromUtf8(Integer.toString(followerId))))
                .build()
                .toByteArray();
    }
}
