package io.trimfan.storeserver.raft;

import com.google.common.base.Preconditions;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.state.ShardStateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops the Ratis server of a replica. */
final class RatisServers {
    private static final Logger LOG = LoggerFactory.getLogger(RatisServers.class);

    private RatisServers() {}

    static RaftServer.Division startServer(
            StoreNodeOptions options,
            NodeIdentity identity,
            Path raftDirectory,
            ShardStateMachine stateMachine,
            RaftSender sender)
            throws IOException {
        RaftGroupId groupId = RaftGroupId.valueOf(identity.storeId());
        // These members count only until the log has some. Ratis stores them, and refuses other ones later.
        List<RaftPeer> initialPeers = Stream.concat(
                        options.getFounders(identity.shard()).stream(), Stream.of(options.self()))
                .distinct()
                .map(ShardPeers::toPeer)
                .toList();
        RaftServer server = RaftServer.newBuilder()
                .setServerId(ShardPeers.toPeerId(identity.nodeId()))
                .setGroup(RaftGroup.valueOf(groupId, initialPeers))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.createProperties(raftDirectory, options.snapshotBytes()))
                .setParameters(PeerRpcType.toParameters(sender))
                .setStateMachineRegistry(storedGroupId -> {
                    Preconditions.checkState(
                            storedGroupId.equals(groupId), "%s has the log of another store", raftDirectory);
                    return stateMachine;
                })
                .build();
        try {
            server.start();
            RaftServer.Division division = server.getDivision(groupId);
            long firstIndex = division.getRaftLog().getStartIndex();
            long snapshotIndex = division.getRaftLog().getSnapshotIndex();
            if (firstIndex > snapshotIndex + 1) {
                throw new IOException(
                        "the log starts at index %d, but the snapshot ends at %d".formatted(firstIndex, snapshotIndex));
            }
            return division;
        } catch (IOException | RuntimeException e) {
            stopServer(server, stateMachine);
            throw e;
        }
    }

    static void stopServer(RaftServer server, ShardStateMachine stateMachine) {
        try (stateMachine) {
            server.close();
        } catch (IOException | RuntimeException e) {
            LOG.warn("Ratis did not stop cleanly", e);
        }
    }
}
