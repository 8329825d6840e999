package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.Tags;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.storeserver.TestStore;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.memory.MemoryRaftLog;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 3, whose log has the entries 0 and 1, relays to node 1. Ratis is a stub that records the appends. */
final class EntryRelayTest {
    private static final NodeIdentity RECIPIENT = new NodeIdentity(new UUID(0, 1), 1, 0, 1);

    private final Set<Long> appendedIndexes = new ConcurrentSkipListSet<>();

    @TempDir
    private Path directory;

    @Test
    void followerReceivesTheRestOfTheLog() {
        // A call may time out on a loaded machine, and a node repeats it too.
        await().atMost(TestStore.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> relayEntries(new LogPosition(1, 0), true));

        assertThat(appendedIndexes).containsExactly(1L);
    }

    @Test
    @ExpectedToFail("K403: the relay needs the recipient's last entry, which an empty log lacks")
    void emptyVoterReceivesTheLog() throws IOException {
        relayEntries(LogPosition.NONE, true);

        assertThat(appendedIndexes).containsExactly(0L, 1L);
    }

    @Test
    @ExpectedToFail("K405: only a follower takes a relayed entry")
    void candidateReceivesTheRestOfTheLog() throws IOException {
        relayEntries(new LogPosition(1, 0), false);

        assertThat(appendedIndexes).containsExactly(1L);
    }

    private void relayEntries(LogPosition recipientLastEntry, boolean isFollower) throws IOException {
        StoreNodeOptions options = new TestStore(directory, 3).getOptions(3);
        VoteGuard guard = new VoteGuard(1, true, true);
        RaftReceiver receiver =
                new RaftReceiver(createDivision(1, recipientLastEntry.index(), isFollower), guard, _ -> {});
        PeerServer.Handler handler = Reflection.newProxy(
                PeerServer.Handler.class,
                (_, method, arguments) -> method.getName().equals("findIdentity")
                        ? RECIPIENT
                        : receiver.handleRelayedEntry((byte[]) arguments[1]));
        try (PeerClient client = new PeerClient(Credentials.NONE);
                PeerServer _ = new PeerServer(
                        options.host(), options.initialVoters().getFirst().peerPort(), Credentials.NONE, handler)) {
            PeerPoller monitor = new PeerPoller(
                    options,
                    client,
                    ReplicaEvents.register(Metrics.createRegistry(), Tags.empty()),
                    new ShardClock(3, System::currentTimeMillis));
            ShardPeers peers = new ShardPeers(RECIPIENT.withNodeId(3), monitor.getAddresses(), client);
            EntryRelay relay = new EntryRelay(createDivision(3, 1, true), List::of, peers, monitor);
            await().atMost(TestStore.TIMEOUT).until(() -> !relay.hasRecentLeader());

            relay.sendEntries(new EntryRelay.Recipient(1, recipientLastEntry));
        }
    }

    private RaftServer.Division createDivision(int nodeId, long lastIndex, boolean isFollower) throws IOException {
        RaftGroupMemberId memberId =
                RaftGroupMemberId.valueOf(ShardPeers.toPeerId(nodeId), RaftGroupId.valueOf(RECIPIENT.storeId()));
        RaftLog log = new MemoryRaftLog(memberId, () -> RaftLog.INVALID_LOG_INDEX, new RaftProperties());
        log.open(RaftLog.INVALID_LOG_INDEX, _ -> {});
        for (long index = 0; index <= lastIndex; index++) {
            log.appendEntry(LogEntryProto.newBuilder()
                            .setTerm(1)
                            .setIndex(index)
                            .build())
                    .join();
        }
        DivisionInfo info = Reflection.newProxy(DivisionInfo.class, (_, method, _) -> switch (method.getName()) {
            case "isFollower" -> isFollower;
            case "isCandidate" -> !isFollower;
            default -> 1L;
        });
        RaftServer server = Reflection.newProxy(RaftServer.class, (_, _, arguments) -> {
            ((AppendEntriesRequestProto) arguments[0])
                    .getEntriesList()
                    .forEach(entry -> appendedIndexes.add(entry.getIndex()));
            return AppendEntriesReplyProto.getDefaultInstance();
        });
        return Reflection.newProxy(RaftServer.Division.class, (_, method, _) -> switch (method.getName()) {
            case "getInfo" -> info;
            case "getRaftLog" -> log;
            case "getRaftServer" -> server;
            case "getStateMachine" -> new BaseStateMachine();
            case "getMemberId" -> memberId;
            default -> memberId.getPeerId();
        });
    }
}
