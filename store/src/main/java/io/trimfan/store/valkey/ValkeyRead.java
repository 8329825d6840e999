package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.output.ValueListOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.StoreBackend.EncodedRows;
import io.trimfan.store.valkey.ValkeyNode.Purpose;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One attempt to fetch rows: one pipeline of MGETs. */
final class ValkeyRead {
    static final long MAX_BYTES = 256 << 20;

    /** Valkey prefetches the memory of 16 keys at a time, and of only the first 16 of one command. */
    private static final int KEYS_PER_MGET = 16;

    static final byte[] SCRIPT = LuaScripts.loadScript("read-entities.lua");

    private final boolean mayHaveEvictedKeys;
    private final long requiredEpoch;
    private final byte[][] keys;
    private final byte[][] rows;
    private final byte[][] metadata;
    private final AtomicLong byteCount = new AtomicLong();

    /** Copies the values of an MGET reply to their indexes in {@code rows} and {@code metadata}. */
    private final class RowsOutput extends CommandOutput<byte[], byte[], List<Integer>> {
        private int valueCount;

        RowsOutput(List<Integer> indexes) {
            super(ByteArrayCodec.INSTANCE, indexes);
        }

        @Override
        public void set(@Nullable ByteBuffer value) {
            if (value != null && byteCount.addAndGet(value.remaining()) <= MAX_BYTES) {
                (valueCount % 2 == 0 ? rows : metadata)[output.get(valueCount) / 2] = codec.decodeValue(value);
            }
            valueCount++;
        }
    }

    /** Finds the role in a reply to HELLO. */
    private static final class PrimaryRoleOutput extends CommandOutput<byte[], byte[], Boolean> {
        private static final ByteBuffer PRIMARY_ROLE = ByteBuffer.wrap("master".getBytes(US_ASCII));

        PrimaryRoleOutput() {
            super(ByteArrayCodec.INSTANCE, false);
        }

        @Override
        public void set(@Nullable ByteBuffer value) {
            output |= PRIMARY_ROLE.equals(value);
        }

        @Override
        public void set(long value) {}
    }

    private ValkeyRead(Scope scope, long[] ids, boolean mayHaveEvictedKeys, long requiredEpoch) {
        this.requiredEpoch = requiredEpoch;
        this.mayHaveEvictedKeys = mayHaveEvictedKeys;
        keys = ValkeyKeys.encodeEntityKeys(EntityKey.listKeys(scope, ids));
        rows = new byte[ids.length][];
        metadata = new byte[ids.length][];
    }

    static CompletableFuture<EncodedRows> readRows(
            ValkeyNode node, Purpose purpose, Scope scope, long[] ids, long timeMillis) {
        ValkeyRead attempt = new ValkeyRead(
                scope, ids, node.isRebuildable(), node.getHistory().getRequiredEpoch());
        long startNanos = System.nanoTime();
        Supplier<CompletableFuture<Void>> read = () -> node.getProvenConnection(purpose)
                .thenCompose(connection ->
                        attempt.readServer(connection, node.getMonitor().hasMoveMark(), node::requestPoll));
        // A server that closes its idle connections fails the first attempt and the hedge alike.
        CompletableFuture<Void> result = purpose == Purpose.READ
                ? node.getReadWindow().submitRead(ids.length, read)
                : read.get()
                        .exceptionallyCompose(failure ->
                                ValkeyConnection.isConnectionLoss(failure) ? read.get() : failedFuture(failure));
        return result.thenApply(_ -> EncodedRows.ofCurrent(attempt.rows, attempt.metadata, timeMillis)
                .withAgeNanos(node.getMonitor().getUnconfirmedNanos(startNanos)));
    }

    /** Blocks, and throws if the server refuses a command that every fetch sends. */
    static void checkReadable(ValkeyConnection connection) {
        try {
            awaitResult(new ValkeyRead(Scope.USER, new long[1], false, 0).readServer(connection, false, () -> {}));
        } catch (TrimfanException e) {
            if (Throwables.getRootCause(e) instanceof RedisCommandExecutionException refusal) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        e,
                        "the feature store's server %s cannot be read, because it refuses MGET or HELLO: %s",
                        connection.getAddress(),
                        refusal.getMessage());
            }
        }
    }

    /** A demoted primary and a store that has moved still answer reads, so each read asks for the role, and during a move for its mark. */
    private CompletableFuture<Void> readServer(
            ValkeyConnection connection, boolean mayHaveMoved, Runnable pollRequester) {
        List<Integer> indexes = IntStream.range(0, keys.length).boxed().toList();
        List<AsyncCommand<byte[], byte[], ?>> commands = new ArrayList<>();
        Lists.partition(indexes, KEYS_PER_MGET).forEach(partition -> commands.add(createCommand(partition)));
        var role = new AsyncCommand<>(new Command<>(CommandType.HELLO, new PrimaryRoleOutput()));
        commands.add(role);
        var mark = new AsyncCommand<>(new Command<>(
                CommandType.MGET,
                new ValueListOutput<>(ByteArrayCodec.INSTANCE),
                new CommandArgs<>(ByteArrayCodec.INSTANCE).addKey(ValkeyKeys.MOVE_MARK)));
        if (mayHaveMoved) {
            commands.add(mark);
        }
        connection.getChannel().dispatch(commands);
        return connection
                .closeOnLoss(combineReplies(commands))
                .thenRun(() -> {
                    if (!role.resultNow()) {
                        pollRequester.run();
                        throw new TrimfanException(
                                Code.UNAVAILABLE,
                                "the feature store's server %s has become a replica",
                                connection.getAddress());
                    }
                    if (mayHaveMoved) {
                        MoveMark.decode(mark.resultNow().getFirst()).checkReads();
                    }
                })
                .thenCompose(_ -> checkNotFlushed(connection, pollRequester));
    }

    /** Until the next poll, only the history tells an unwritten entity from one that FLUSHALL has removed. */
    private CompletableFuture<Void> checkNotFlushed(ValkeyConnection connection, Runnable pollRequester) {
        if (requiredEpoch == 0 || !Arrays.asList(rows).contains(null)) {
            return CompletableFuture.completedFuture(null);
        }
        return connection
                .closeOnLoss(connection
                        .getCommands()
                        .hexists(ValkeyKeys.HISTORY, ValkeyKeys.encodeText(requiredEpoch))
                        .toCompletableFuture())
                .thenAccept(hasEpoch -> {
                    if (!hasEpoch) {
                        pollRequester.run();
                        throw new TrimfanException(
                                Code.UNAVAILABLE,
                                "the feature store's server %s lacks acknowledged writes of epoch %d",
                                connection.getAddress(),
                                requiredEpoch);
                    }
                });
    }

    private CompletableFuture<Void> combineReplies(List<AsyncCommand<byte[], byte[], ?>> commands) {
        return CompletableFuture.allOf(commands.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    if (byteCount.get() > MAX_BYTES) {
                        throw new TrimfanException(
                                Code.TOO_LARGE, "the rows of one fetch exceed the limit of %d bytes", MAX_BYTES);
                    }
                });
    }

    private AsyncCommand<byte[], byte[], ?> createCommand(List<Integer> indexes) {
        CommandArgs<byte[], byte[]> arguments = new CommandArgs<>(ByteArrayCodec.INSTANCE);
        if (mayHaveEvictedKeys) {
            arguments.add(SCRIPT).add(indexes.size());
        }
        indexes.forEach(index -> arguments.addKey(keys[index]));
        return new AsyncCommand<>(new Command<>(
                mayHaveEvictedKeys ? CommandType.EVAL : CommandType.MGET, new RowsOutput(indexes), arguments));
    }
}
