package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.hasElapsed;
import static io.trimfan.store.valkey.ValkeyKeys.encodeText;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.api.async.RedisScriptingAsyncCommands;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.WriteFence;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Commits changes on one connection: it checks the server, applies them, and waits for the replicas. Not thread-safe. */
record ValkeyWriter(
        ValkeyNode node, LayoutCache layouts, @Nullable AofSyncer aofSyncer) {
    private static final byte[] SET_FENCE_SCRIPT = LuaScripts.loadScript("set-fence.lua");
    private static final byte[] REMOVE_FENCE_SCRIPT = LuaScripts.loadScript("remove-fence.lua");
    private static final byte[] REPLACE_MARK_SCRIPT = LuaScripts.loadScript("replace-move-mark.lua");
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    /** Writers of earlier releases do not know the fence, but acknowledge nothing while they wait for this many replicas. */
    private static final int FENCED_REPLICA_COUNT = Integer.MAX_VALUE;

    /** Blocks until every replica has {@code changes}. */
    StoreBackend.Commit applyChanges(List<RowChange> changes, Runnable pauseListener) {
        WriteConnection server = connectPrimary();
        ServerInfo info = node.isRebuildable()
                ? server.awaitReply(server.connection().fetchInfo())
                : new DurabilityCheck(server, node.getUri()).awaitDurableServer();
        // Every commit asks, because the server may have been restored since the last.
        for (GroupLayout layout : layouts.addLayouts(changes)) {
            byte[] field = ValkeyKeys.encodeLayoutField(layout.getId());
            if (!server.awaitReply(server.getCommands().hexists(ValkeyKeys.LAYOUTS, field))) {
                server.awaitReply(server.getCommands().hset(ValkeyKeys.LAYOUTS, field, layout.toJson()));
            }
        }
        List<ChangeResult> results =
                new OptimisticWrite(server, layouts.createRule(), changes, info, pauseListener).applyChanges();
        confirmCommit(server, info);
        return new StoreBackend.Commit(results, requestSync(server));
    }

    /** See {@link io.trimfan.store.backend.MoveAccess#replaceMark}. */
    boolean replaceMark(MoveMark expected, MoveMark next) {
        WriteConnection server = connectPrimary();
        ServerInfo info = server.awaitReply(server.connection().fetchInfo());
        boolean isReplaced = server.awaitReply(server.getCommands()
                .<Boolean>eval(
                        REPLACE_MARK_SCRIPT,
                        ScriptOutputType.BOOLEAN,
                        new byte[][] {ValkeyKeys.MOVE_MARK, ValkeyKeys.FENCE},
                        expected.encode(),
                        next.encode(),
                        encodeText(next.stopsSourceWrites())));
        confirmCommit(server, info);
        awaitResult(requestSync(server));
        return isReplaced;
    }

    /** See {@link ValkeyBackend#setFenced}. */
    boolean setFenced(boolean fenced, long ownerId) {
        WriteConnection server = connectPrimary();
        ValkeyConnection connection = server.connection();
        ServerInfo info = server.awaitReply(connection.fetchInfo());
        // An interrupted removal leaves only the count. Since that does not stop changes, a copy must not rely on it.
        boolean wasFenced = server.awaitReply(server.getCommands().exists(ValkeyKeys.FENCE)) > 0
                || (!fenced && server.awaitReply(CommitHistory.fetchReplicaCount(connection)) == FENCED_REPLICA_COUNT);
        byte[][] keys = {ValkeyKeys.FENCE, ValkeyKeys.EXPIRIES, ValkeyKeys.FENCED_EXPIRIES};
        if (fenced) {
            server.awaitReply(
                    server.getCommands().eval(SET_FENCE_SCRIPT, ScriptOutputType.STATUS, keys, encodeText(ownerId)));
        } else if (!server.awaitReply(removeFence(server.getCommands(), ownerId, keys))) {
            return wasFenced;
        }
        server.awaitReply(LayoutsFence.setFenced(server.getCommands(), fenced));
        if (!node.isRebuildable() && (fenced || wasFenced)) {
            // A new epoch would reset the count, so this starts it first.
            server.awaitReply(CommitHistory.recordCommit(connection, info, 0, 0));
            List<String> replicas = server.awaitReply(KnownReplicas.recordReplicas(connection, info));
            server.awaitReply(
                    CommitHistory.setReplicaCount(connection, fenced ? FENCED_REPLICA_COUNT : replicas.size()));
            KnownReplicas.waitForReplicas(server, info, replicas, 0);
        }
        awaitResult(requestSync(server));
        return wasFenced;
    }

    /** Returns false if the fence stays because it has another owner. */
    static CompletionStage<Boolean> removeFence(
            RedisScriptingAsyncCommands<byte[], byte[]> commands, long ownerId, byte[]... keys) {
        return commands.eval(REMOVE_FENCE_SCRIPT, ScriptOutputType.BOOLEAN, keys, encodeText(ownerId));
    }

    private CompletableFuture<?> requestSync(WriteConnection server) {
        if (aofSyncer == null) {
            return completedFuture(true);
        }
        // The server appends to its file before it reads the next command, and refuses PING if that failed.
        server.awaitReply(server.getCommands().ping());
        return aofSyncer.requestSync();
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
        List<String> replicas = server.awaitReply(KnownReplicas.recordReplicas(server.connection(), info));
        List<Long> reply = server.awaitReply(CommitHistory.recordCommit(
                server.connection(),
                info,
                Math.max(replicas.size(), info.listOnlineReplicas().size()),
                0));
        long epoch = reply.get(0);
        long commitCount = reply.get(1);
        int replicaCount = reply.get(2).intValue();
        if (replicaCount == FENCED_REPLICA_COUNT) {
            throw WriteFence.createRefusal();
        }
        if (!node.getHistory().isLatestEpoch(epoch)) {
            // The server may have lost its rows since the last poll, as in FLUSHALL.
            server.awaitReply(node.getMonitor().requestPoll()).checkProven();
        }
        KnownReplicas.waitForReplicas(server, info, replicas, replicaCount);
        if (replicaCount > 0) {
            server.awaitReply(CommitHistory.recordReplication(server.connection(), epoch, commitCount));
        }
        node.getHistory().rememberAcknowledgedCommit(epoch, commitCount);
    }
}
