package io.trimfan.store.valkey;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.hasElapsed;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.valkey.ClusterView.Member;
import io.trimfan.store.valkey.NodeMonitor.Proof;
import io.trimfan.store.valkey.ValkeyConnector.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The servers of a store, and the shard of each hash slot. A standalone server is one shard. Thread-safe.
 *
 * <p>Lettuce's cluster client reconnects and redirects by itself, so its caller cannot tell which server ran a command.
 * Both proofs of journal/store-safety.md depend on knowing that.
 */
public final class ValkeyTopology implements AutoCloseable {
    /** The expected number of servers that each round of polls asks for the state of the whole cluster. */
    private static final int SAMPLE_SIZE = 3;

    private static final Duration START_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SEED_QUERY_INTERVAL = Duration.ofSeconds(3);

    /** After this long, an older view replaces one that no server confirms, as when the cluster was created again. */
    private static final Duration VIEW_LIFETIME = Duration.ofSeconds(10);

    /** {@code replicas} omits those that the cluster has declared failed. */
    record Shard(String primaryId, ValkeyNode primary, List<ValkeyNode> replicas, BitSet slots, int anchorSlot) {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    private record Routes(
            @Nullable ClusterView view,
            Map<HostAndPort, ValkeyNode> nodes,
            List<Shard> shards,
            @Nullable Shard[] shardsBySlot) {}

    private final StoreUri.Valkey uri;
    private final ValkeyConnector connector;
    private final boolean cluster;
    private final Witnesses witnesses = new Witnesses(this::getShards);
    private volatile Routes routes = new Routes(null, Map.of(), List.of(), new Shard[SlotHash.SLOT_COUNT]);
    private volatile long viewNanos = System.nanoTime();

    @GuardedBy("this")
    private boolean closed;

    private ValkeyTopology(StoreUri.Valkey uri, ValkeyConnector connector, boolean cluster) {
        this.uri = uri;
        this.connector = connector;
        this.cluster = cluster;
    }

    /** Throws unless one of the addresses of {@code uri} answers. */
    static ValkeyTopology open(StoreUri.Valkey uri) {
        ValkeyConnector connector = new ValkeyConnector(uri);
        try (ValkeyConnection seed = connectSeed(uri, connector)) {
            checkMode(uri, seed.getInitialInfo());
            ValkeyTopology topology =
                    new ValkeyTopology(uri, connector, seed.getInitialInfo().isCluster());
            if (topology.cluster) {
                topology.offerView(awaitResult(seed.fetchView()));
                topology.repeatTask(SEED_QUERY_INTERVAL, topology::querySeeds);
            } else {
                topology.addStandaloneServer();
            }
            StoreFutures.awaitSuccess(topology.connectAllNodes(), START_TIMEOUT);
            return topology;
        } catch (RuntimeException e) {
            connector.close();
            throw StoreFutures.translateFailure(e);
        }
    }

    /** Connects to all seeds at once, because a paused one takes the whole timeout to fail. */
    private static ValkeyConnection connectSeed(StoreUri.Valkey uri, ValkeyConnector connector) {
        CompletableFuture<ValkeyConnection> first = new CompletableFuture<>();
        List<CompletableFuture<Void>> attempts = uri.addresses().stream()
                .map(address -> connector.openConnection(address, Timeouts.READ).thenAccept(connection -> {
                    if (!first.complete(connection)) {
                        connection.close();
                    }
                }))
                .toList();
        var _ = StoreFutures.combineQuorum(attempts, 1).exceptionally(_ -> {
            String failures = attempts.stream()
                    .map(attempt -> attempt.exceptionNow().getMessage())
                    .collect(joining("; "));
            first.completeExceptionally(new TrimfanException(Code.UNAVAILABLE, "%s", failures));
            return null;
        });
        return awaitResult(first);
    }

    private static void checkMode(StoreUri.Valkey uri, ServerInfo info) {
        if (info.isSentinel()) {
            throw StoreUri.Valkey.createSentinelError();
        }
        if (info.isCluster() && (uri.aofDirectory() != null || uri.database() != 0)) {
            throw invalidArgument(
                    "the feature store at %s is a cluster, which supports neither aof_directory nor a database number",
                    uri.addresses());
        }
        if (!info.isCluster() && uri.addresses().size() > 1) {
            throw invalidArgument("the feature store at %s is not a cluster, expected one address", uri.addresses());
        }
    }

    private void addStandaloneServer() {
        ValkeyNode node = new ValkeyNode(uri.addresses().getFirst(), this);
        Shard shard = new Shard("", node, List.of(), createAllSlots(), ValkeyKeys.selectAnchorSlot(_ -> true));
        Shard[] shardsBySlot = new Shard[SlotHash.SLOT_COUNT];
        Arrays.fill(shardsBySlot, shard);
        routes = new Routes(null, Map.of(node.getAddress(), node), List.of(shard), shardsBySlot);
        node.getMonitor().start();
    }

    static BitSet createAllSlots() {
        BitSet slots = new BitSet();
        slots.set(0, SlotHash.SLOT_COUNT);
        return slots;
    }

    /** A seed's host name still resolves after every server has changed its address. */
    private void querySeeds() {
        if (hasElapsed(viewNanos, SEED_QUERY_INTERVAL)) {
            try (ValkeyConnection seed = connectSeed(uri, connector)) {
                offerView(awaitResult(seed.fetchView()));
            }
        }
    }

    /** Runs {@code task} after every {@code interval} until this topology closes, whether or not it fails. */
    void repeatTask(Duration interval, Runnable task) {
        Thread.startVirtualThread(() -> {
            for (Uninterruptibles.sleepUninterruptibly(interval);
                    !isClosed();
                    Uninterruptibles.sleepUninterruptibly(interval)) {
                try {
                    task.run();
                } catch (TrimfanException _) {
                    // The monitors report a server that does not answer.
                }
            }
        });
    }

    /** Routes by {@code offered}, unless it comes from a server that has missed a change. */
    synchronized void offerView(ClusterView offered) {
        if (closed) {
            return;
        }
        ClusterView view = routes.view;
        if (view == null || offered.isAsRecentAs(view) || hasElapsed(viewNanos, VIEW_LIFETIME)) {
            view = offered;
            viewNanos = System.nanoTime();
        }
        Map<HostAndPort, ValkeyNode> previousNodes = routes.nodes;
        Map<HostAndPort, ValkeyNode> nodes = new HashMap<>();
        for (Member member : view.members()) {
            nodes.computeIfAbsent(
                    member.address(),
                    address -> previousNodes.containsKey(address)
                            ? previousNodes.get(address)
                            : new ValkeyNode(address, this));
        }
        routes = createRoutes(view, nodes);
        nodes.forEach((address, node) -> {
            if (!previousNodes.containsKey(address)) {
                node.getMonitor().start();
            }
        });
        previousNodes.forEach((address, node) -> {
            if (!nodes.containsKey(address)) {
                Thread.startVirtualThread(node::close);
            }
        });
    }

    private static Routes createRoutes(ClusterView view, Map<HostAndPort, ValkeyNode> nodes) {
        List<Shard> shards = new ArrayList<>();
        @Nullable Shard[] shardsBySlot = new Shard[SlotHash.SLOT_COUNT];
        List<Member> importers = new ArrayList<>();
        for (Member member : view.members()) {
            ValkeyNode node = requireNonNull(nodes.get(member.address()));
            ClusterView ownView = node.getMonitor().getView();
            Member self = ownView == null ? member : ownView.getSelf();
            importers.add(self);
            if (!member.ownsSlots()) {
                continue;
            }
            List<ValkeyNode> replicas = view.getReplicas(member).stream()
                    .filter(replica -> !replica.isFailed())
                    .map(replica -> requireNonNull(nodes.get(replica.address())))
                    .toList();
            int anchorSlot = (self.ownsSlots() ? self : member).getAnchorSlot();
            Shard shard = new Shard(
                    member.id(),
                    node,
                    replicas,
                    member.slots(),
                    anchorSlot == ValkeyKeys.NO_SLOT ? member.slots().nextSetBit(0) : anchorSlot);
            shards.add(shard);
            member.slots().stream().forEach(slot -> shardsBySlot[slot] = shard);
        }
        // On Redis 7 a promoted replica forgets a migration, and would report the rows that have left as absent.
        for (Member importer : importers) {
            // Valkey's replicas list the imports of their primary.
            String targetId = importer.isReplica() ? importer.primaryId() : importer.id();
            importer.sourceIdsByImportedSlot().forEach((slot, sourceId) -> {
                Shard owner = shardsBySlot[slot];
                if (owner != null && !owner.primaryId.equals(sourceId) && !owner.primaryId.equals(targetId)) {
                    shardsBySlot[slot] = null;
                }
            });
        }
        return new Routes(view, nodes, List.copyOf(shards), shardsBySlot);
    }

    public boolean isCluster() {
        return cluster;
    }

    boolean isRebuildable() {
        return uri.rebuildable();
    }

    ValkeyConnector getConnector() {
        return connector;
    }

    Witnesses getWitnesses() {
        return witnesses;
    }

    boolean drawSample() {
        return ThreadLocalRandom.current().nextInt(Math.max(1, routes.nodes.size())) < SAMPLE_SIZE;
    }

    List<Shard> getShards() {
        return routes.shards;
    }

    /** Returns null if no server owns all of {@code slot}. */
    @Nullable
    Shard findShard(int slot) {
        return routes.shardsBySlot[slot];
    }

    @Nullable
    Shard findShard(ValkeyNode primary) {
        return routes.shards.stream()
                .filter(shard -> shard.primary == primary)
                .findFirst()
                .orElse(null);
    }

    /** Returns the server that a redirection or a view names. Throws if the adopted view lacks it so far. */
    ValkeyNode getNode(HostAndPort address) {
        Routes current = routes;
        return Optional.ofNullable(current.view).stream()
                .flatMap(view -> view.members().stream())
                .filter(member ->
                        member.address().equals(address) || member.ipAddress().equals(address))
                .findFirst()
                .map(member -> current.nodes.get(member.address()))
                .orElseThrow(() -> new TrimfanException(
                        Code.UNAVAILABLE, "the feature store's server %s is not known yet", address));
    }

    /** Whether another server has taken over from the one that {@code connection} to {@code node} reaches. */
    boolean isReplaced(ValkeyNode node, ValkeyConnection connection) {
        ClusterView view = routes.view;
        return node.hasOtherPrimary(connection)
                || (view != null
                        && view.members().stream()
                                .filter(member -> member.address().equals(node.getAddress()))
                                .noneMatch(member ->
                                        member.ownsSlots() || (!member.isReplica() && !member.isSuspected())));
    }

    static TrimfanException createUnroutableError(int slot) {
        return new TrimfanException(
                Code.UNAVAILABLE,
                "no server of the feature store has all of hash slot %d; 'valkey-cli --cluster fix' completes an"
                        + " interrupted migration",
                slot);
    }

    private CompletableFuture<Void> connectAllNodes() {
        return StoreFutures.combineAll(routes.nodes.values().stream()
                .map(node -> node.getMonitor().requestPoll().thenCompose(proof -> {
                    ServerInfo info = proof.info();
                    return info == null || (!cluster && !info.isPrimary())
                            ? CompletableFuture.completedFuture(null)
                            : node.connectForReads(info);
                })));
    }

    /** Completes when every server has been polled again. */
    CompletableFuture<Void> pollAllNodes() {
        return StoreFutures.combineAll(
                routes.nodes.values().stream().map(node -> node.getMonitor().requestPoll()));
    }

    /** Never blocks. */
    public List<ShardState> getShardStates() {
        return getShards().stream().map(ValkeyTopology::getShardState).toList();
    }

    private static ShardState getShardState(Shard shard) {
        Proof proof = shard.primary.getMonitor().getLatestProof();
        return new ShardState(
                shard.primary.getAddress(),
                shard.replicas.stream().map(ValkeyNode::getAddress).toList(),
                (BitSet) shard.slots.clone(),
                shard.anchorSlot,
                proof.status(),
                proof.getRunId(),
                proof.generation(),
                proof.requestNanos(),
                proof.detail());
    }

    private synchronized boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        routes.nodes.values().forEach(node -> node.getMonitor().close());
        connector.close();
        routes.nodes.values().forEach(ValkeyNode::close);
    }
}
