package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lettuce.core.protocol.AsyncCommand;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.valkey.PendingChange.Stage;
import io.trimfan.store.valkey.ReplicationWaiter.Outcome;
import io.trimfan.store.valkey.ShardHistory.RecordedCommit;
import io.trimfan.store.valkey.ValkeyNode.Purpose;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to commit changes on one primary. It sends the rows, counts the commit in the shard's history and waits
 * for the replicas, all on one connection. Then the witnesses record the commit. See journal/store-safety.md.
 */
final class ShardCommit {
    /** A script blocks the server's readers while it runs, for about 8 microseconds per row. */
    private static final int ROWS_PER_COMMAND = 64;

    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    /** What all commits of a store share. */
    record Context(
            ValkeyTopology topology,
            ValkeyLayouts storedLayouts,
            LayoutCache layouts,
            @Nullable AofSyncer aofSyncer,
            boolean logsChanges) {}

    /** A command, and the changes that it applies. */
    private record Request<T>(List<PendingChange> changes, AsyncCommand<byte[], byte[], T> command) {}

    private final Context context;
    private final WriteConnection server;
    private final ValkeyConnection connection;
    private final List<PendingChange> changes;
    private final ServerInfo info;
    private final @Nullable ClusterView view;
    private final ReplicationWaiter waiter;
    private final byte[] aliases;

    /** Checks the server and stores the layouts. It changes no row, so another attempt may follow any failure. */
    ShardCommit(Context context, WriteConnection server, List<PendingChange> changes) {
        this.context = context;
        this.server = server;
        this.changes = changes;
        connection = server.connection();
        ValkeyTopology topology = context.topology;
        // A server that is importing its first slot is no shard yet.
        Shard shard = topology.findShard(server.node());
        CompletableFuture<ServerInfo> infoReply = connection.fetchInfo();
        CompletableFuture<ClusterView> viewReply = topology.isCluster() ? connection.fetchView() : null;
        Set<Long> storedIds =
                shard == null ? Set.of() : server.awaitReply(context.storedLayouts.fetchIds(connection, shard));
        info = server.awaitReply(infoReply);
        view = viewReply == null ? null : server.awaitReply(viewReply);
        waiter = new ReplicationWaiter(server, info, view);
        checkServer();

        Collection<GroupLayout> usedLayouts =
                context.layouts.addLayouts(Lists.transform(changes, pending -> pending.change));
        if (shard != null) {
            server.awaitReply(context.storedLayouts.storeLayouts(connection, shard, usedLayouts, storedIds));
        }
        context.storedLayouts.distributeLayouts(usedLayouts);
        Set<Long> layoutIds = context.storedLayouts.getUsableIds(storedIds);
        usedLayouts.forEach(layout -> layoutIds.add(layout.getId()));
        aliases = RowCommands.encodeAliases(layoutIds, context.layouts);
    }

    static ShardCommit prepare(Context context, ValkeyNode node, List<PendingChange> changes) {
        long startNanos = System.nanoTime();
        ValkeyConnection connection = awaitResult(node.getProvenConnection(Purpose.WRITE));
        return new ShardCommit(context, new WriteConnection(context.topology, node, connection, startNanos), changes);
    }

    private void checkServer() {
        if (!info.isPrimary()
                || changes.stream()
                        .anyMatch(pending ->
                                pending.successorId != null && !pending.successorId.equals(info.getReplicationId()))) {
            throw server.createFailure("is no longer the primary");
        }
        if (!context.topology.isRebuildable()) {
            info.findDurabilityProblem().ifPresent(problem -> {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the feature store's server %s %s, or add durability=rebuildable to the store's URI if your"
                                + " pipeline can write every row again",
                        connection.getAddress(),
                        problem);
            });
        }
    }

    /**
     * Advances the stage of each change that the server accepts. Throws if the effect of one is unknown.
     *
     * @param asking whether the server is importing the slots of the changes
     * @param expectsNewRows the first load of a store has nothing to merge, and MSETNX costs half as much as the script
     * @return completes when the changes that are now replicated may be acknowledged
     */
    CompletableFuture<?> run(boolean asking, boolean expectsNewRows) {
        waiter.checkReplicasAvailable();
        List<PendingChange> unapplied = selectChanges(Stage.UNAPPLIED);
        byte[] logKey = context.logsChanges && getAnchorSlot(view) != ValkeyKeys.NO_SLOT
                ? ValkeyKeys.encodeLogKey(getAnchorSlot(view))
                : null;
        if (expectsNewRows
                && logKey == null
                && RowCommands.areIndependentWrites(Lists.transform(unapplied, pending -> pending.change))) {
            for (Request<Boolean> request : sendRequests(
                    unapplied, asking, partition -> RowCommands.createInsertion(partition, view != null))) {
                if (Boolean.TRUE.equals(awaitAcceptance(request))) {
                    request.changes.forEach(pending -> pending.stage = Stage.APPLIED);
                }
            }
            unapplied = selectChanges(Stage.UNAPPLIED);
            unapplied.removeIf(pending -> pending.rejection != null);
        }
        List<Request<List<Long>>> merges = sendRequests(
                unapplied, asking, partition -> RowCommands.createMerge(partition, aliases, view != null, logKey));
        CompletableFuture<RecordedCommit> trailer = sendTrailer(view);
        // Even after a failure, no command of this commit may run during the next.
        server.awaitCompletion(StoreFutures.combineAll(merges.stream().map(Request::command)));
        merges.forEach(this::recordMerge);
        checkOrder();
        return !changes.isEmpty() && selectChanges(Stage.APPLIED).isEmpty()
                ? completedFuture(null)
                : confirmChanges(trailer);
    }

    private List<PendingChange> selectChanges(Stage stage) {
        List<PendingChange> selected = new ArrayList<>(changes);
        selected.removeIf(pending -> pending.stage != stage);
        return selected;
    }

    private <T> List<Request<T>> sendRequests(
            List<PendingChange> selected,
            boolean asking,
            Function<List<RowChange>, AsyncCommand<byte[], byte[], T>> commandFactory) {
        // In a cluster, all keys of a command must be in one hash slot.
        List<Request<T>> requests = Lists.partition(selected, view == null ? ROWS_PER_COMMAND : 1).stream()
                .map(partition -> new Request<>(
                        partition, commandFactory.apply(Lists.transform(partition, pending -> pending.change))))
                .toList();
        List<AsyncCommand<byte[], byte[], ?>> commands = new ArrayList<>(Lists.transform(requests, Request::command));
        if (!commands.isEmpty()) {
            connection.getChannel().dispatch(asking ? Rejection.prependAsking(commands) : commands);
        }
        return requests;
    }

    /** Returns null if the server rejected the request. */
    private <T> @Nullable T awaitAcceptance(Request<T> request) {
        server.awaitCompletion(request.command);
        Rejection rejection = Rejection.parse(request.command, connection.getAddress());
        if (rejection == null) {
            return awaitResult(request.command);
        }
        server.node().invalidateView();
        request.changes.forEach(pending -> pending.rejection = rejection);
        return null;
    }

    private void recordMerge(Request<List<Long>> request) {
        List<Long> flags = awaitAcceptance(request);
        for (int index = 0; flags != null && index < flags.size(); index++) {
            PendingChange pending = request.changes.get(index);
            pending.stage = Stage.APPLIED;
            pending.existed = flags.get(index) == 1;
        }
    }

    /** Repeating a rejected change would undo a later one of the same entity. */
    private void checkOrder() {
        Set<Long> rejectedIds = new HashSet<>();
        for (PendingChange pending : changes) {
            if (pending.stage == Stage.UNAPPLIED) {
                rejectedIds.add(pending.change.id());
            } else if (!rejectedIds.isEmpty() && rejectedIds.contains(pending.change.id())) {
                throw server.createFailure("accepted only the later of two writes of one entity");
            }
        }
    }

    /** Sends what must follow the rows on their connection. Returns null if the shard keeps no history. */
    private @Nullable CompletableFuture<RecordedCommit> sendTrailer(@Nullable ClusterView currentView) {
        int anchorSlot = getAnchorSlot(currentView);
        return context.topology.isRebuildable() || anchorSlot == ValkeyKeys.NO_SLOT
                ? null
                : ShardHistory.recordCommit(connection, anchorSlot, info);
    }

    private static int getAnchorSlot(@Nullable ClusterView currentView) {
        return currentView == null
                ? ValkeyKeys.selectAnchorSlot(_ -> true)
                : currentView.getSelf().getAnchorSlot();
    }

    /** Repeats the trailer if its slot has begun to migrate. A demoted server records nothing. */
    private @Nullable RecordedCommit awaitTrailer(@Nullable CompletableFuture<RecordedCommit> firstTrailer) {
        for (var trailer = firstTrailer; trailer != null; ) {
            server.awaitCompletion(trailer);
            if (Rejection.parse(trailer, connection.getAddress()) == null || server.hasTimedOut()) {
                return awaitResult(trailer);
            }
            if (!server.awaitReply(connection.fetchReplicationInfo()).isPrimarySince(info)) {
                return null;
            }
            if (server.isReplaced()) {
                return awaitResult(trailer);
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            trailer = sendTrailer(view == null ? null : server.awaitReply(connection.fetchView()));
        }
        return null;
    }

    private CompletableFuture<?> confirmChanges(@Nullable CompletableFuture<RecordedCommit> trailer) {
        RecordedCommit commit = awaitTrailer(trailer);
        Outcome outcome = waiter.waitForReplicas(commit);
        for (PendingChange pending : selectChanges(Stage.APPLIED)) {
            pending.successorId = outcome.successorId();
            pending.stage = outcome.successorId() == null ? Stage.REPLICATED : Stage.APPLIED;
        }
        if (outcome.successorId() != null) {
            return completedFuture(null);
        }
        Witnesses witnesses = context.topology.getWitnesses();
        String unreplicatedPrimaryId = outcome.unreplicatedPrimaryId();
        return requestSync()
                .thenCompose(_ -> commit == null ? completedFuture(null) : witnesses.publishCommit(commit.position()))
                // A replica that was promoted before the witnesses had the commit may lack it.
                .thenCompose(_ -> unreplicatedPrimaryId == null
                        ? completedFuture(null)
                        : witnesses.confirmPrimary(unreplicatedPrimaryId));
    }

    private CompletableFuture<?> requestSync() {
        if (context.aofSyncer == null) {
            return completedFuture(null);
        }
        // The server appends to its file before it reads the next command, and refuses PING if that failed.
        server.awaitReply(connection.getCommands().ping());
        return context.aofSyncer.requestSync();
    }
}
