package io.trimfan.store.replicated;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.trimfan.core.change.EntityChange;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Scans the shards in turn. Each has a connection of its own, whose closing releases the node's snapshot. */
final class ReplicatedScan implements StoreScan {
    private final NodeConnector connector;
    private final Request.Scan request;
    private final Deque<NodeConnection> connections = new ArrayDeque<>();
    private final Map<ShardClient, Long> startIndexes = new HashMap<>();
    private final Set<GroupLayout> layouts = new LinkedHashSet<>();

    /** Takes the snapshots of all shards. */
    ReplicatedScan(NodeConnector connector, NodeConnectionPool pool, List<ShardClient> shards, boolean isImporter) {
        request = new Request.Scan(isImporter);
        this.connector = connector;
        try {
            shards.forEach(shard -> openShard(pool, shard));
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private void openShard(NodeConnectionPool pool, ShardClient shard) {
        // After this read, the pool knows of a replica that has caught up.
        startIndexes.put(shard, fetchCommitIndex(shard));
        NodeConnection connection = awaitResult(connector.submitOperation(() -> connector.connect(Collections.min(
                        pool.listReplicas(shard.getShard()), Comparator.comparingLong(NodeConnection::getAgeNanos))
                .getAddress())));
        connections.add(connection);
        Reply.ScanPage page = awaitResult(connector.submitOperation(() -> {
            if (!pool.isMember(connection) || connection.getStatus().shard() != shard.getShard()) {
                connection.close("it no longer holds shard " + shard.getShard());
            }
            return connection.sendRequest(request);
        }));
        page.layouts().forEach(json -> layouts.add(GroupLayout.parse(json)));
    }

    @Override
    public List<GroupLayout> readLayouts() {
        return List.copyOf(layouts);
    }

    @Override
    public List<EntityChange> readEntities() {
        while (!connections.isEmpty()) {
            NodeConnection connection = connections.element();
            Reply.ScanPage page = awaitResult(connector.submitOperation(() -> connection.sendRequest(request)));
            if (!page.entities().isEmpty()) {
                return page.entities();
            }
            closeFirstConnection();
        }
        return List.of();
    }

    private void closeFirstConnection() {
        NodeConnection connection = connections.remove();
        var _ = connector.submitOperation(() -> {
            connection.close("the scan is closed");
            return completedFuture(true);
        });
    }

    @Override
    public boolean hasStoreChanged() {
        return startIndexes.entrySet().stream().anyMatch(entry -> hasShardChanged(entry.getKey(), entry.getValue()));
    }

    private static boolean hasShardChanged(ShardClient shard, long startIndex) {
        long endIndex = fetchCommitIndex(shard);
        for (long index = startIndex; index < endIndex; ) {
            Reply.Changes changes = awaitResult(shard.submitRead(new Request.ReadChanges(index)));
            if (changes.truncated() || !changes.transitions().decode().isEmpty()) {
                return true;
            }
            index = changes.index();
        }
        return false;
    }

    private static long fetchCommitIndex(ShardClient shard) {
        return awaitResult(shard.submitRead(new Request.Fetch(0, true, List.of())))
                .index();
    }

    @Override
    public void close() {
        while (!connections.isEmpty()) {
            closeFirstConnection();
        }
    }
}
