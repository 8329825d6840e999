package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lettuce.core.KillArgs;
import io.lettuce.core.RestoreArgs;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.valkey.ClusterView.Member;
import io.trimfan.store.valkey.ValkeyConnector.Timeouts;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The commands of one step of {@link SlotMover} on one primary. They share one connection, and all block. */
final class SlotServer implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    /** Bounds the rows that this process holds. */
    private static final int KEYS_PER_PIPELINE = 256;

    private final ShardCommit.Context context;
    private final ValkeyNode node;
    private final ValkeyConnection connection;
    private final RedisAsyncCommands<byte[], byte[]> commands;

    SlotServer(ShardCommit.Context context, ValkeyNode node) {
        this.context = context;
        this.node = node;
        var attempt = context.topology().getConnector().openConnection(node.getAddress(), Timeouts.WRITE);
        if (!StoreFutures.awaitSuccess(attempt, CONNECT_TIMEOUT) && !attempt.isDone()) {
            var _ = attempt.thenAccept(ValkeyConnection::close);
            throw SlotMover.createFailure("the server %s does not answer".formatted(node.getAddress()));
        }
        connection = awaitResult(attempt);
        commands = connection.getCommands();
    }

    /** Closes every other mover's connection, so that no command of an earlier step runs during this one. */
    void excludeOtherMovers() {
        // A server refuses PING until its guard has found that it has every commit.
        awaitReply(commands.ping());
        awaitReply(context.topology()
                .getConnector()
                .authenticateUser(connection, NodeGuard.MOVER_USER)
                .exceptionally(failure -> {
                    throw StoreFutures.describeCause(failure).startsWith("WRONGPASS")
                            ? new TrimfanException(
                                    Code.FAILED_PRECONDITION,
                                    "the feature store's server %s has no user %s, expected a node of 'trimfan store'",
                                    node.getAddress(),
                                    NodeGuard.MOVER_USER)
                            : StoreFutures.translateFailure(failure);
                }));
        awaitReply(commands.clientKill(KillArgs.Builder.user(NodeGuard.MOVER_USER)));
    }

    /** Throws unless the server has been a primary since the connection was opened. */
    ClusterView fetchView() {
        if (!awaitReply(connection.fetchReplicationInfo()).isPrimarySince(connection.getInitialInfo())) {
            throw createWriteConnection().createFailure("is no longer the primary");
        }
        return awaitReply(connection.fetchView());
    }

    Member fetchSelf() {
        return fetchView().getSelf();
    }

    /** Returns when every electable copy of the shard has all that the server has. */
    void commitChanges() {
        awaitResult(new ShardCommit(context, createWriteConnection(), List.of()).run(false, false));
        var _ = fetchView();
    }

    void startImport(BitSet slots, String ownerId) {
        setSlots(slots, slot -> commands.clusterSetSlotImporting(slot, ownerId));
    }

    void stopImport(BitSet slots) {
        setSlots(slots, commands::clusterSetSlotStable);
    }

    /** The server announces its claim, and the previous owner then deletes its keys. */
    void claimSlots(BitSet slots, String ownId) {
        setSlots(slots, slot -> commands.clusterSetSlotNode(slot, ownId));
    }

    /** Valkey refuses SETSLOT while a connected replica is paused, which would keep the fences for a minute. */
    private void setSlots(BitSet slots, IntFunction<CompletionStage<String>> command) {
        for (int slot : slots.stream().toArray()) {
            CompletableFuture<String> reply = command.apply(slot).toCompletableFuture();
            createWriteConnection().awaitCompletion(reply);
            if (reply.isCompletedExceptionally()
                    && StoreFutures.describeCause(reply.exceptionNow()).startsWith("NOREPLICAS")) {
                awaitReply(commands.clientKill(KillArgs.Builder.typeSlave()));
            }
            awaitResult(reply);
        }
    }

    void addFences(BitSet slots) {
        runForSlots(slots, slot -> commands.incr(ValkeyKeys.encodeFenceKey(slot)));
    }

    void removeFences(BitSet slots) {
        runForSlots(slots, slot -> commands.unlink(ValkeyKeys.encodeFenceKey(slot)));
    }

    BitSet findFencedSlots(BitSet slots) {
        return selectSlots(slots, slot -> commands.exists(ValkeyKeys.encodeFenceKey(slot)));
    }

    BitSet findNonEmptySlots(BitSet slots) {
        return selectSlots(slots, commands::clusterCountKeysInSlot);
    }

    long countKeys(int slot) {
        return awaitReply(commands.clusterCountKeysInSlot(slot));
    }

    /** Makes the keys of {@code slot}, which this server is importing, equal those of {@code source}. */
    void copySlot(int slot, SlotServer source) {
        List<byte[]> keys = source.listKeys(slot);
        Set<ByteBuffer> keySet = new HashSet<>(Lists.transform(keys, ByteBuffer::wrap));
        if (!keySet.contains(ByteBuffer.wrap(ValkeyKeys.encodeFenceKey(slot)))) {
            throw SlotMover.createFailure("hash slot %d changed its owner during the copy".formatted(slot));
        }
        deleteKeys(slot, keySet);
        for (List<byte[]> partition : Lists.partition(keys, KEYS_PER_PIPELINE)) {
            List<byte[]> values = source.runForEach(partition, source.commands::dump);
            runForEach(IntStream.range(0, partition.size()).boxed().toList(), index -> {
                var _ = commands.asking();
                return commands.restore(partition.get(index), values.get(index), new RestoreArgs().replace());
            });
        }
    }

    /** Deletes the keys of {@code slot}, which this server is importing, except for {@code retainedKeys}. */
    void deleteKeys(int slot, Set<ByteBuffer> retainedKeys) {
        List<byte[]> keys = new ArrayList<>(listKeys(slot));
        keys.removeIf(key -> retainedKeys.contains(ByteBuffer.wrap(key)));
        runForEach(keys, key -> {
            var _ = commands.asking();
            return commands.unlink(key);
        });
    }

    private List<byte[]> listKeys(int slot) {
        return awaitReply(commands.clusterGetKeysInSlot(slot, Integer.MAX_VALUE));
    }

    private BitSet selectSlots(BitSet slots, IntFunction<CompletionStage<Long>> countCommand) {
        var counts = runForSlots(slots, countCommand).iterator();
        BitSet selected = new BitSet();
        slots.stream().forEach(slot -> selected.set(slot, counts.next() > 0));
        return selected;
    }

    @CanIgnoreReturnValue
    private <R> List<R> runForSlots(BitSet slots, IntFunction<CompletionStage<R>> command) {
        return runForEach(slots.stream().boxed().toList(), command::apply);
    }

    @CanIgnoreReturnValue
    private <T, R> List<R> runForEach(List<T> arguments, Function<T, CompletionStage<R>> command) {
        List<CompletableFuture<R>> replies = arguments.stream()
                .map(argument -> command.apply(argument).toCompletableFuture())
                .toList();
        return replies.stream().map(this::awaitReply).toList();
    }

    @CanIgnoreReturnValue
    private <T> T awaitReply(CompletionStage<T> reply) {
        return createWriteConnection().awaitReply(reply);
    }

    private WriteConnection createWriteConnection() {
        return new WriteConnection(context.topology(), node, connection, System.nanoTime());
    }

    @Override
    public void close() {
        connection.close();
    }
}
