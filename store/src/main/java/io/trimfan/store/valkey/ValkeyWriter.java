package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.hasElapsed;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits changes on one connection: it checks the server, applies them, and waits for the replicas. Not thread-safe. */
record ValkeyWriter(
        ValkeyNode node, LayoutCache layouts, @Nullable AofSyncer aofSyncer) {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration REPLICA_POLL_INTERVAL = Duration.ofMillis(200);

    /** Blocks until every replica has {@code changes}. */
    StoreBackend.Commit applyChanges(List<RowChange> changes) {
        WriteConnection server = connectPrimary();
        ServerInfo info = server.awaitReply(server.connection().fetchInfo());
        if (!node.isRebuildable()) {
            info.findDurabilityProblem().ifPresent(problem -> {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the feature store's server %s %s, or add durability=rebuildable to the store's URI if your"
                                + " pipeline can write every row again",
                        node.getAddress(),
                        problem);
            });
        }
        // Every commit asks, because the server may have been restored since the last.
        for (GroupLayout layout : layouts.addLayouts(changes)) {
            byte[] field = ValkeyKeys.encodeLayoutField(layout.getId());
            if (!server.awaitReply(server.getCommands().hexists(ValkeyKeys.LAYOUTS, field))) {
                server.awaitReply(server.getCommands().hset(ValkeyKeys.LAYOUTS, field, layout.toJson()));
            }
        }
        List<ChangeOutcome> outcomes =
                new OptimisticWrite(server, layouts.createRule(), changes, info.getTimeMillis()).applyChanges();
        confirmCommit(server, info);
        if (aofSyncer == null) {
            return new StoreBackend.Commit(outcomes, completedFuture(true));
        }
        // The server appends to its file before it reads the next command, and refuses PING if that failed.
        server.awaitReply(server.getCommands().ping());
        return new StoreBackend.Commit(outcomes, aofSyncer.requestSync());
    }

    /** Changes nothing, so it can be retried. The server may have closed an idle connection. */
    private WriteConnection connectPrimary() {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                WriteConnection server = new WriteConnection(
                        node, awaitResult(node.getProvenConnection(ValkeyNode.Purpose.WRITE)), System.nanoTime());
                if (!server.awaitReply(server.connection().fetchReplicationInfo())
                        .isPrimary()) {
                    throw server.createFailure("is no longer the primary");
                }
                return server;
            } catch (TrimfanException e) {
                node.requestPoll();
                if (hasElapsed(startNanos, RETRY_TIMEOUT)) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }

    private void confirmCommit(WriteConnection server, ServerInfo info) {
        if (node.isRebuildable()) {
            return;
        }
        List<Long> reply = server.awaitReply(CommitHistory.recordCommit(server.connection(), info, 0));
        long epoch = reply.get(0);
        long commitCount = reply.get(1);
        int replicaCount = reply.get(2).intValue();
        waitForReplicas(server, info, replicaCount);
        if (replicaCount > 0) {
            server.awaitReply(CommitHistory.recordReplication(server.connection(), epoch, commitCount));
        }
        node.getHistory().rememberCommits(epoch, commitCount);
    }

    /** A primary answers a write before it replicates it, and any replica may be promoted. */
    private static void waitForReplicas(WriteConnection server, ServerInfo initialInfo, int recordedCount) {
        int replicaCount = Math.max(recordedCount, initialInfo.getReplicaCount());
        while (true) {
            long acknowledgedCount = replicaCount == 0
                    ? 0
                    : server.awaitReply(
                            server.getCommands().waitForReplication(replicaCount, REPLICA_POLL_INTERVAL.toMillis()));
            ServerInfo info = server.awaitReply(server.connection().fetchReplicationInfo());
            if (!info.isPrimarySince(initialInfo)) {
                throw server.createFailure("was demoted during a write, which may be lost");
            }
            replicaCount = Math.max(recordedCount, info.getReplicaCount());
            if (acknowledgedCount >= replicaCount) {
                return;
            }
            if (server.hasTimedOut()) {
                throw server.createFailure(
                        ("replicated a write to %d of %d replicas within %d s; check its replicas, and run"
                                        + " 'trimfan admin forget-store-replicas' if one is permanently lost")
                                .formatted(acknowledgedCount, replicaCount, WriteConnection.TIMEOUT.toSeconds()));
            }
        }
    }
}
