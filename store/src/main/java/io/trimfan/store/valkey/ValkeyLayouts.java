package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitSuccess;
import static java.util.stream.Collectors.toSet;

import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.valkey.ValkeyNode.Purpose;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/**
 * The stored group layouts. Every shard of a cluster has a copy, so its rows can be decoded while any other is down. A
 * layout's ID is its content hash, so any server's answer is right, proven or not. Thread-safe.
 */
final class ValkeyLayouts {
    private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(5);
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(1);

    @SuppressWarnings("ArrayRecordComponent") // Compared by identity.
    private record Copy(ValkeyNode node, byte[] key) {}

    private final ValkeyTopology topology;

    /** A migrated row may use a layout that only other shards have. */
    private final Set<Long> idsOnAnyShard = ConcurrentHashMap.newKeySet();

    ValkeyLayouts(ValkeyTopology topology) {
        this.topology = topology;
        if (topology.isCluster()) {
            awaitSuccess(repairCopies(), COPY_TIMEOUT);
            topology.repeatTask(REPAIR_INTERVAL, () -> awaitSuccess(repairCopies(), REPAIR_INTERVAL));
        }
    }

    private List<Copy> listCopies() {
        List<Copy> copies = new ArrayList<>();
        Shard owner = topology.findShard(SlotHash.getSlot(ValkeyKeys.encodeLayoutsKey()));
        if (owner != null) {
            copies.add(new Copy(owner.primary(), ValkeyKeys.encodeLayoutsKey()));
        }
        if (topology.isCluster()) {
            topology.getShards().forEach(shard -> copies.add(new Copy(shard.primary(), getKey(shard))));
        }
        return copies;
    }

    private byte[] getKey(Shard shard) {
        return topology.isCluster() ? ValkeyKeys.encodeLayoutsKey(shard.anchorSlot()) : ValkeyKeys.encodeLayoutsKey();
    }

    /** Returns the first copy that arrives, or nothing if every server answers that it has none. */
    CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId, Purpose purpose) {
        CompletableFuture<Optional<byte[]>> result = new CompletableFuture<>();
        var _ = StoreFutures.combineAll(listCopies().stream()
                        .map(copy -> copy.node
                                .getUnprovenConnection(purpose)
                                .thenCompose(connection ->
                                        connection.getCommands().hget(copy.key, ValkeyKeys.encodeLayoutField(layoutId)))
                                .thenAccept(json -> {
                                    if (json != null) {
                                        result.complete(Optional.of(json));
                                    }
                                })))
                .thenApply(_ -> result.complete(Optional.empty()))
                .exceptionally(result::completeExceptionally);
        return result;
    }

    /** Every commit asks, because the shard may have been restored since the last. */
    CompletableFuture<Set<Long>> fetchIds(ValkeyConnection connection, Shard shard) {
        return fetchIds(connection, getKey(shard));
    }

    private static CompletableFuture<Set<Long>> fetchIds(ValkeyConnection connection, byte[] key) {
        return connection
                .getCommands()
                .hkeys(key)
                .thenApply(fields ->
                        fields.stream().map(ValkeyKeys::decodeLayoutField).collect(toSet()))
                .toCompletableFuture();
    }

    /** Stores those of {@code layouts} that are not in {@code storedIds}, as a part of the connection's next commit. */
    CompletableFuture<Void> storeLayouts(
            ValkeyConnection connection, Shard shard, Collection<GroupLayout> layouts, Set<Long> storedIds) {
        return StoreFutures.combineAll(layouts.stream()
                .filter(layout -> !storedIds.contains(layout.getId()))
                .map(layout -> storeLayout(connection, getKey(shard), layout.getId(), layout.toJson())));
    }

    /** Gives every other shard a moment to store the new ones of {@code layouts}. Those that fail are repaired later. */
    void distributeLayouts(Collection<GroupLayout> layouts) {
        for (GroupLayout layout : layouts) {
            if (topology.isCluster() && idsOnAnyShard.add(layout.getId())) {
                awaitSuccess(storeInCopies(listCopies(), layout.getId(), layout.toJson()), COPY_TIMEOUT);
            }
        }
    }

    /** Returns the IDs of all layouts that the rows of a shard with {@code storedIds} may use. */
    Set<Long> getUsableIds(Set<Long> storedIds) {
        Set<Long> ids = new HashSet<>(storedIds);
        ids.addAll(idsOnAnyShard);
        return ids;
    }

    /** Completes the copies of new and restored shards, and of a store whose writers know only one copy. */
    private CompletableFuture<Void> repairCopies() {
        List<Copy> copies = listCopies();
        List<CompletableFuture<Set<Long>>> replies = copies.stream()
                .map(copy -> copy.node.getControlConnection().thenCompose(connection -> fetchIds(connection, copy.key)))
                .toList();
        awaitSuccess(StoreFutures.combineAll(replies.stream()), COPY_TIMEOUT);
        Map<Copy, Set<Long>> idsByCopy = new HashMap<>();
        for (int index = 0; index < copies.size(); index++) {
            if (replies.get(index).state() == Future.State.SUCCESS) {
                idsByCopy.put(copies.get(index), replies.get(index).resultNow());
            }
        }
        Set<Long> ids = idsByCopy.values().stream().flatMap(Set::stream).collect(toSet());
        if (idsByCopy.size() == copies.size()) {
            idsOnAnyShard.retainAll(ids);
        }
        idsOnAnyShard.addAll(ids);
        return StoreFutures.combineAll(ids.stream().map(id -> repairLayout(id, idsByCopy)));
    }

    private CompletableFuture<Void> repairLayout(long layoutId, Map<Copy, Set<Long>> idsByCopy) {
        List<Copy> incompleteCopies = idsByCopy.entrySet().stream()
                .filter(entry -> !entry.getValue().contains(layoutId))
                .map(Map.Entry::getKey)
                .toList();
        return incompleteCopies.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : fetchLayout(layoutId, Purpose.HEDGE)
                        .thenCompose(json -> storeInCopies(incompleteCopies, layoutId, json.orElseThrow()));
    }

    private static CompletableFuture<Void> storeInCopies(List<Copy> copies, long layoutId, byte[] json) {
        return StoreFutures.combineAll(copies.stream()
                .map(copy -> copy.node
                        .getControlConnection()
                        .thenCompose(connection -> storeLayout(connection, copy.key, layoutId, json))));
    }

    private static CompletableFuture<Boolean> storeLayout(
            ValkeyConnection connection, byte[] key, long layoutId, byte[] json) {
        return connection
                .getCommands()
                .hset(key, ValkeyKeys.encodeLayoutField(layoutId), json)
                .toCompletableFuture();
    }
}
