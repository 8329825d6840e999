package io.trimfan.store.valkey;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.stream.Collectors.toMap;

import com.google.common.net.HostAndPort;
import io.lettuce.core.cluster.SlotHash;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.valkey.NodeMonitor.Proof;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** An operator's decisions about a Valkey or Redis store. All methods block. */
public final class StoreAdmin implements AutoCloseable {
    private final StoreUri.Valkey uri;
    private final ValkeyTopology topology;

    private StoreAdmin(StoreUri.Valkey uri) {
        this.uri = uri;
        topology = ValkeyTopology.open(uri);
    }

    public static StoreAdmin open(String uri) {
        if (!(StoreUri.parse(uri) instanceof StoreUri.Valkey valkey)) {
            throw invalidArgument("the feature store is SQLite, expected Valkey or Redis");
        }
        return new StoreAdmin(valkey);
    }

    /** Returns the state of each shard, after asking every witness that answers. */
    public List<ShardState> fetchShardStates() {
        StoreFutures.awaitSuccess(
                StoreFutures.combineAll(topology.getShards().stream().map(topology.getWitnesses()::exchangeCommits)),
                ReadLimiter.TIMEOUT);
        StoreFutures.awaitSuccess(topology.pollAllNodes(), ReadLimiter.TIMEOUT);
        return topology.getShardStates();
    }

    /** Declares the present rows of each regressed shard current, and returns the primaries of those shards. */
    public List<HostAndPort> acceptRestore() {
        var _ = fetchShardStates();
        List<HostAndPort> primaries = new ArrayList<>();
        for (Shard shard : topology.getShards()) {
            Proof proof = shard.primary().getMonitor().getLatestProof();
            ServerInfo info = proof.info();
            if (proof.status() != Status.REGRESSED || info == null) {
                continue;
            }
            ValkeyConnection connection = awaitResult(shard.primary().getControlConnection());
            var latestLossesBySlot = proof.missingCommits().stream()
                    .collect(toMap(
                            CommitPosition::anchorSlot, commit -> commit, (a, b) -> a.epoch() > b.epoch() ? a : b));
            for (CommitPosition lostCommit : latestLossesBySlot.values()) {
                CommitPosition position = awaitResult(ShardHistory.acceptLoss(connection, lostCommit, info))
                        .position();
                awaitResult(topology.getWitnesses().publishCommit(position));
            }
            primaries.add(shard.primary().getAddress());
        }
        return primaries;
    }

    /** Makes a standalone server's writes stop waiting for replicas that are no longer connected. */
    public void forgetReplicas() {
        if (topology.isCluster()) {
            throw invalidArgument("the feature store is a Cluster; remove a replica with CLUSTER FORGET");
        }
        Shard shard = topology.getShards().getFirst();
        ValkeyConnection connection = awaitResult(shard.primary().getControlConnection());
        awaitResult(ShardHistory.forgetReplicas(connection, shard.anchorSlot()));
    }

    /**
     * Moves the hash slots from {@code firstSlot} to {@code lastSlot} to the shard of the server {@code target}, and
     * finishes an interrupted move of them. Returns those that stay, because moving them would change an anchor slot.
     */
    public BitSet moveSlots(int firstSlot, int lastSlot, HostAndPort target) {
        if (!topology.isCluster() || topology.isRebuildable()) {
            throw invalidArgument(
                    "the feature store is standalone or has durability=rebuildable, expected a durable Cluster");
        }
        if (firstSlot < 0 || firstSlot > lastSlot || lastSlot >= SlotHash.SLOT_COUNT) {
            throw invalidArgument(
                    "the slots are %d-%d, expected an ascending range within 0-%d",
                    firstSlot, lastSlot, SlotHash.SLOT_COUNT - 1);
        }
        BitSet slots = new BitSet();
        slots.set(firstSlot, lastSlot + 1);
        ValkeyBackend backend = new ValkeyBackend(topology, uri);
        return new SlotMover(backend.createCommitContext(new LayoutCache(backend)), slots, target).moveSlots();
    }

    @Override
    public void close() {
        topology.close();
    }
}
