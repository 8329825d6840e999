package io.trimfan.storeserver.raft;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.state.ShardStateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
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
            RaftSender sender,
            Consumer<Throwable> failureListener)
            throws IOException {
        RaftGroupId groupId = RaftGroupId.valueOf(identity.storeId());
        RaftProperties properties = RatisSettings.createProperties(raftDirectory, options.snapshotBytes());
        Path groupDirectory = raftDirectory.resolve(identity.storeId().toString());
        LogFiles logFiles = new LogFiles(groupDirectory, RaftServerConfigKeys.Log.Appender.bufferByteLimit(properties));
        if (options.initialVoters().size() == 1) {
            logFiles.checkAppliedEntries(AppliedIndexFile.readIndex(raftDirectory));
        }
        logFiles.deleteDetachedSegments();
        // These members count only until the log has some. Ratis stores them, and refuses other ones later.
        List<RaftPeer> initialPeers = Stream.concat(
                        options.getInitialVoters(identity.shard()).stream(), Stream.of(options.self()))
                .distinct()
                .map(ShardPeers::toPeer)
                .toList();
        RaftServer server = RaftServer.newBuilder()
                .setServerId(ShardPeers.toPeerId(identity.nodeId()))
                .setGroup(RaftGroup.valueOf(groupId, initialPeers))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(properties)
                .setThreadGroup(new ThreadGroup("ratis") {
                    @Override
                    public void uncaughtException(Thread thread, Throwable cause) {
                        // Ratis would continue without the thread.
                        failureListener.accept(cause);
                        super.uncaughtException(thread, cause);
                    }
                })
                .setParameters(PeerRpcType.toParameters(sender))
                .setStateMachineRegistry(storedGroupId -> {
                    if (!storedGroupId.equals(groupId)) {
                        throw new TrimfanException(
                                Code.FAILED_PRECONDITION,
                                "%s has the log of another store, %s",
                                raftDirectory,
                                storedGroupId.getUuid());
                    }
                    return stateMachine;
                })
                .build();
        try {
            server.start();
            RaftServer.Division division = server.getDivision(groupId);
            RatisInternals.stopEvictionThread(division.getRaftLog());
            RatisInternals.preventDeadlockInClose(division);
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
