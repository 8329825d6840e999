package io.trimfan.storeserver;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.core.Json;
import io.trimfan.node.AdminServer;
import io.trimfan.node.Metrics;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import io.trimfan.storeserver.peer.PeerServer;
import io.trimfan.storeserver.raft.ReplicaEvents;
import io.trimfan.storeserver.state.RocksRuntime;
import io.trimfan.storeserver.state.ShardReplica;
import io.trimfan.storeserver.wire.RequestMeters;
import io.trimfan.storeserver.wire.StoreServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One node of the replicated feature store: a replica of one shard, and its three ports. */
public final class StoreNode implements AutoCloseable {
    private final Closer resources = Closer.create();
    private final ReplicaEvents events;
    private final DataDirectory directory;
    private final ReplicaSupervisor supervisor;
    private final LocalReplica replica;
    private final StoreNodeOptions options;
    private volatile PeerServer peerServer;

    /** Returns once the ports are open. The node joins its store and becomes ready in the background. */
    public StoreNode(StoreNodeOptions options) throws IOException {
        this(options, DataDirectory::getFreeBytes, System::currentTimeMillis);
    }

    @VisibleForTesting
    StoreNode(StoreNodeOptions options, ToLongFunction<DataDirectory> freeBytes, LongSupplier wallClock)
            throws IOException {
        this.options = options;
        try {
            RocksRuntime.initializeOnce();
            StoreMember self = options.self();
            PrometheusMeterRegistry registry = Metrics.createRegistry();
            Tags tags = Tags.of("shard", Integer.toString(self.shard()));
            events = ReplicaEvents.register(registry, tags);
            directory = new DataDirectory(options);
            resources.register(directory::close);
            PeerClient peers = new PeerClient(options.credentials());
            resources.register(peers::close);
            supervisor = new ReplicaSupervisor(
                    options, directory, () -> freeBytes.applyAsLong(directory), wallClock, peers, events);
            replica = new LocalReplica(directory, supervisor, events);
            peerServer = startPeerServer();
            resources.register(this::closePeerPort);
            resources.register(new StoreServer(
                    HostAndPort.fromParts(options.host(), self.port()),
                    options.credentials(),
                    replica,
                    new RequestMeters(registry, tags))::close);
            StoreGauges.register(registry, tags, supervisor, directory);
            AdminServer admin = AdminServer.start(
                    options.host(),
                    self.adminPort(),
                    registry,
                    () -> getReplica().getStatus().passesReadiness());
            resources.register(admin::close);
            admin.addEndpoint(
                    "/status", _ -> new String(Json.toBytes(getReplica().getStatus()), StandardCharsets.UTF_8));
            supervisor.start();
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    public ShardReplica getReplica() {
        return replica;
    }

    private PeerServer startPeerServer() {
        return new PeerServer(options.host(), options.self().peerPort(), options.credentials(), new PeerHandler());
    }

    @VisibleForTesting
    void openPeerPort() {
        peerServer = startPeerServer();
    }

    @VisibleForTesting
    void closePeerPort() {
        peerServer.close();
    }

    /** Hands the leadership to another voter, and stops. */
    @Override
    public void close() {
        try (resources) {
            supervisor.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class PeerHandler implements PeerServer.Handler {
        @Override
        public @Nullable NodeIdentity findIdentity() {
            return replica.findIdentity();
        }

        @Override
        public byte[] handleCall(PeerMethod method, byte[] body) throws IOException {
            return switch (method) {
                case GET_STATE -> Json.toBytes(supervisor.handlePoll(body));
                case CREATE_STORE -> {
                    directory.createStore(List.of(Json.parse(body, UUID[].class, "the disk IDs")));
                    yield new byte[0];
                }
                case REQUEST_VOTE -> replica.getReplica().getReceiver().handleVoteRequest(body);
                case APPEND_ENTRIES -> replica.getReplica().getReceiver().handleAppend(body);
                case INSTALL_SNAPSHOT -> replica.getReplica().getReceiver().handleSnapshotChunk(body);
                case START_ELECTION -> replica.getReplica().getReceiver().handleElectionStart(body);
                case RELAY_ENTRY -> replica.getReplica().getReceiver().handleRelayedEntry(body);
                case PROPOSE_ENTRY -> replica.getReplica().getForwardedEntries().handleProposedEntry(body);
                case PROPOSE_BATCHES ->
                    replica.getReplica().getForwardedEntries().handleProposedBatches(body);
                case PROBE_SENDER -> replica.getReplica().getForwardedEntries().handleProbe(body);
                case AWAIT_PROPOSAL -> replica.getReplica().getProposals().awaitProposal(Longs.fromByteArray(body));
                case RECORD_STOP -> replica.getReplica().getCleanRestart().handleDeposit(body);
                case ADD_LISTENER -> {
                    replica.getReplica()
                            .getMembership()
                            .addListener(Json.parse(body, StoreMember.class, "the listener"));
                    yield new byte[0];
                }
                case REPLACE_VOTER -> {
                    ByteBuffer nodeIds = ByteBuffer.wrap(body);
                    replica.getReplica().getMembership().replaceVoter(nodeIds.getInt(), nodeIds.getInt());
                    yield new byte[0];
                }
                case OVERRIDE_GUARD -> {
                    supervisor.overrideGuard();
                    yield new byte[0];
                }
            };
        }

        @Override
        public void onRejection() {
            events.peerRejections().increment();
        }
    }
}
