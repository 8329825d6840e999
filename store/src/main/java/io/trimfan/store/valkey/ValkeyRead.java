package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Scope;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.valkey.ValkeyNode.Purpose;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One attempt to fetch rows: one pipeline of MGETs to each shard. */
final class ValkeyRead {
    static final long MAX_BYTES = 256 << 20;

    /** Valkey prefetches the memory of 16 keys at a time, and of only the first 16 of one command. */
    private static final int KEYS_PER_MGET = 16;

    private static final int MAX_REDIRECTION_COUNT = 5;

    /** The read of the IDs at {@code indexes} from one shard, or from none if their slot has no server. */
    record Batch(@Nullable Shard shard, List<Integer> indexes, CompletableFuture<Void> result) {}

    private final ValkeyTopology topology;
    private final byte[][] keys;
    private final byte[][] rows;
    private final List<Batch> batches = new ArrayList<>();

    /** Counts all attempts of one fetch. */
    private final AtomicLong byteCount;

    /** Copies the values of an MGET reply to their indexes in {@code rows}. */
    private final class RowsOutput extends CommandOutput<byte[], byte[], List<Integer>> {
        private int valueCount;

        RowsOutput(List<Integer> indexes) {
            super(ByteArrayCodec.INSTANCE, indexes);
        }

        @Override
        public void set(@Nullable ByteBuffer value) {
            if (value != null && byteCount.addAndGet(value.remaining()) <= MAX_BYTES) {
                rows[output.get(valueCount)] = codec.decodeValue(value);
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

    private ValkeyRead(ValkeyTopology topology, byte[][] keys, AtomicLong byteCount) {
        this.topology = topology;
        this.keys = keys;
        this.byteCount = byteCount;
        rows = new byte[keys.length][];
    }

    /** Creates a first attempt, which has sent nothing. */
    ValkeyRead(ValkeyTopology topology, Scope scope, long[] ids) {
        this(
                topology,
                Arrays.stream(ids)
                        .mapToObj(id -> ValkeyKeys.encodeRowKey(scope, id))
                        .toArray(byte[][]::new),
                new AtomicLong());
    }

    /** Returns each ID's encoded row, or null. */
    CompletableFuture<byte[] @Nullable []> readAll() {
        return readRows(IntStream.range(0, keys.length).boxed().toList(), Purpose.READ);
    }

    /** Returns another attempt, which has sent nothing. */
    ValkeyRead createAttempt() {
        return new ValkeyRead(topology, keys, byteCount);
    }

    /** Returns all rows, after reading those that this attempt lacks on the second connections. */
    CompletableFuture<byte[] @Nullable []> repeatUnanswered() {
        ValkeyRead attempt = createAttempt();
        BitSet answered = new BitSet();
        for (Batch batch : batches) {
            if (batch.result.state() == Future.State.SUCCESS) {
                for (int index : batch.indexes) {
                    attempt.rows[index] = rows[index];
                    answered.set(index);
                }
            }
        }
        return attempt.readRows(
                IntStream.range(0, keys.length)
                        .filter(index -> !answered.get(index))
                        .boxed()
                        .toList(),
                Purpose.HEDGE);
    }

    /** Whether nothing has failed, and every server that has yet to answer has answered another read recently. */
    boolean isOnlyQueued(Duration maxSilence) {
        return !batches.isEmpty()
                && batches.stream().allMatch(batch -> switch (batch.result.state()) {
                    case SUCCESS -> true;
                    case RUNNING ->
                        requireNonNull(batch.shard).primary().getReadWindow().hasAnsweredWithin(maxSilence);
                    case FAILED, CANCELLED -> false;
                });
    }

    List<Batch> getBatches() {
        return batches;
    }

    byte @Nullable [] getRow(int index) {
        return rows[index];
    }

    private CompletableFuture<byte[] @Nullable []> readRows(List<Integer> indexes, Purpose purpose) {
        IdentityHashMap<Shard, List<Integer>> indexesByShard = new IdentityHashMap<>();
        for (Integer index : indexes) {
            int slot = topology.isCluster() ? SlotHash.getSlot(keys[index]) : 0;
            Shard shard = topology.findShard(slot);
            if (shard == null) {
                batches.add(new Batch(null, List.of(index), failedFuture(ValkeyTopology.createUnroutableError(slot))));
            } else {
                indexesByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(index);
            }
        }
        indexesByShard.forEach((shard, shardIndexes) ->
                batches.add(new Batch(shard, shardIndexes, readShard(shard.primary(), shardIndexes, purpose))));
        return StoreFutures.combineAll(batches.stream().map(Batch::result)).thenApply(_ -> rows);
    }

    private CompletableFuture<Void> readShard(ValkeyNode node, List<Integer> indexes, Purpose purpose) {
        Supplier<CompletableFuture<Void>> read = () -> readPrimary(node, indexes, purpose, false, 0);
        if (purpose == Purpose.READ) {
            return node.getReadWindow().submitRead(indexes.size(), read);
        }
        // A server that closes its idle connections fails the first attempt and the hedge alike.
        CompletableFuture<Void> result = read.get();
        return result.exceptionallyCompose(failure -> ValkeyConnection.isConnectionLoss(failure) ? read.get() : result);
    }

    private CompletableFuture<Void> readPrimary(
            ValkeyNode node, List<Integer> indexes, Purpose purpose, boolean asking, int redirectionCount) {
        return node.getProvenConnection(purpose).thenCompose(connection -> {
            if (!topology.isCluster()) {
                return readStandaloneServer(node, connection, indexes);
            }
            List<AsyncCommand<byte[], byte[], ?>> commands = sendCommands(connection, indexes, asking);
            return connection.closeOnLoss(combineReplies(commands)).exceptionallyCompose(failure -> {
                node.invalidateView();
                return redirectionCount == MAX_REDIRECTION_COUNT || byteCount.get() > MAX_BYTES
                        ? failedFuture(failure)
                        : followRedirections(node, indexes, commands, purpose, redirectionCount + 1);
            });
        });
    }

    /** A cluster's demoted primary redirects reads, but a standalone one answers them. So each read asks its role. */
    private CompletableFuture<Void> readStandaloneServer(
            ValkeyNode node, ValkeyConnection connection, List<Integer> indexes) {
        List<AsyncCommand<byte[], byte[], ?>> commands = new ArrayList<>();
        Lists.partition(indexes, KEYS_PER_MGET).forEach(partition -> commands.add(createCommand(partition)));
        var role = new AsyncCommand<>(new Command<>(CommandType.HELLO, new PrimaryRoleOutput()));
        commands.add(role);
        connection.getChannel().dispatch(commands);
        return connection.closeOnLoss(combineReplies(commands)).thenRun(() -> {
            if (!role.resultNow()) {
                node.invalidateView();
                throw new TrimfanException(
                        Code.UNAVAILABLE, "the feature store's server %s has become a replica", node.getAddress());
            }
        });
    }

    /** Reads from a cluster's server, and follows no redirection. */
    CompletableFuture<Void> readServer(ValkeyConnection connection, List<Integer> indexes) {
        return combineReplies(sendCommands(connection, indexes, false));
    }

    /** Returns a command per index, because all keys of a command must be in one hash slot. */
    private List<AsyncCommand<byte[], byte[], ?>> sendCommands(
            ValkeyConnection connection, List<Integer> indexes, boolean asking) {
        List<AsyncCommand<byte[], byte[], ?>> commands = new ArrayList<>(indexes.size());
        indexes.forEach(index -> commands.add(createCommand(List.of(index))));
        connection.getChannel().dispatch(asking ? Rejection.prependAsking(commands) : commands);
        return commands;
    }

    private CompletableFuture<Void> followRedirections(
            ValkeyNode node,
            List<Integer> indexes,
            List<AsyncCommand<byte[], byte[], ?>> commands,
            Purpose purpose,
            int redirectionCount) {
        Map<Rejection, List<Integer>> indexesByRejection = new HashMap<>();
        for (int commandIndex = 0; commandIndex < commands.size(); commandIndex++) {
            CompletableFuture<?> command = commands.get(commandIndex);
            if (command.isCompletedExceptionally()) {
                Rejection rejection = Rejection.parse(command, node.getAddress());
                if (rejection == null || rejection.target() == null) {
                    return command.thenRun(() -> {});
                }
                indexesByRejection
                        .computeIfAbsent(rejection, _ -> new ArrayList<>())
                        .add(indexes.get(commandIndex));
            }
        }
        return StoreFutures.combineAll(indexesByRejection.entrySet().stream().map(entry -> {
            Rejection rejection = entry.getKey();
            ValkeyNode target = topology.getNode(requireNonNull(rejection.target()));
            return readPrimary(target, entry.getValue(), purpose, rejection.asking(), redirectionCount);
        }));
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
        indexes.forEach(index -> arguments.addKey(keys[index]));
        return new AsyncCommand<>(new Command<>(CommandType.MGET, new RowsOutput(indexes), arguments));
    }
}
