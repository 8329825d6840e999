package io.trimfan.microbench.store;

import static com.google.common.base.Verify.verify;
import static io.trimfan.microbench.store.StoreMeasurement.IDS_PER_FETCH;
import static io.trimfan.microbench.store.StoreMeasurement.ROW_COUNT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Lists;
import io.lettuce.core.KeyValue;
import io.lettuce.core.RedisClient;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.output.ValueListOutput;
import io.lettuce.core.output.ValueOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Compares ways to fetch 170 rows of 1.2 KB from a scratch server. The store uses {@code PIPELINED_MGET_OF_16}.
 * Arguments: {@code redis://HOST:PORT SERVER_PID}.
 */
public final class FetchDesignMeasurement {
    private static final ByteArrayCodec CODEC = ByteArrayCodec.INSTANCE;
    private static final int FETCHES_PER_SECOND = 600;

    private enum Design {
        MGET,
        MGET_ON_FOUR_CONNECTIONS,
        MGET_WITHOUT_KEY_VALUES,
        PIPELINED_MGET_OF_16,
        PIPELINED_GET,
        HASH_PER_ENTITY
    }

    private FetchDesignMeasurement() {}

    public static void main(String[] arguments) {
        List<ProcessHandle> servers = OpenLoop.findProcesses(List.of(arguments[1]));
        try (RedisClient client = RedisClient.create(arguments[0])) {
            var connections =
                    Stream.generate(() -> client.connect(CODEC)).limit(4).toList();
            writeRows(connections.getFirst());
            for (String round : List.of("warm-up", "1", "2", "3")) {
                for (Design design : Design.values()) {
                    int connectionCount = design == Design.MGET_ON_FOUR_CONNECTIONS ? connections.size() : 1;
                    String result = OpenLoop.runOperations(
                            FETCHES_PER_SECOND,
                            4,
                            servers,
                            random -> fetchRows(
                                            design,
                                            connections.get(random.nextInt(connectionCount)),
                                            random.longs(IDS_PER_FETCH, 0, ROW_COUNT)
                                                    .toArray())
                                    .thenAccept(isComplete -> verify(isComplete)));
                    System.out.printf("%s %s: %s%n", round, design, result);
                }
            }
        }
    }

    private static void writeRows(StatefulRedisConnection<byte[], byte[]> connection) {
        byte[] row = new byte[1250];
        for (long id = 0; id < ROW_COUNT; id++) {
            var _ = connection.async().set(encodeKey("string", id), row);
            var reply = connection.async().hset(encodeKey("hash", id), new byte[Long.BYTES], row);
            if (id % 1000 == 999) {
                reply.toCompletableFuture().join();
            }
        }
    }

    private static byte[] encodeKey(String type, long id) {
        return ("measurement:" + type + ":" + id).getBytes(US_ASCII);
    }

    /** Returns whether every row was found. */
    private static CompletionStage<Boolean> fetchRows(
            Design design, StatefulRedisConnection<byte[], byte[]> connection, long[] ids) {
        String type = design == Design.HASH_PER_ENTITY ? "hash" : "string";
        byte[][] keys = Arrays.stream(ids).mapToObj(id -> encodeKey(type, id)).toArray(byte[][]::new);
        return switch (design) {
            case MGET, MGET_ON_FOUR_CONNECTIONS ->
                connection.async().mget(keys).thenApply(rows -> rows.stream().allMatch(KeyValue::hasValue));
            case MGET_WITHOUT_KEY_VALUES ->
                connection
                        .async()
                        .dispatch(
                                CommandType.MGET, new ValueListOutput<>(CODEC), new CommandArgs<>(CODEC).addKeys(keys))
                        .thenApply(rows -> !rows.contains(null));
            case PIPELINED_MGET_OF_16 ->
                sendPipeline(connection, CommandType.MGET, keys, () -> new ValueListOutput<>(CODEC))
                        .thenApply(replies -> replies.noneMatch(rows -> rows.contains(null)));
            case PIPELINED_GET ->
                sendPipeline(connection, CommandType.GET, keys, () -> new ValueOutput<>(CODEC))
                        .thenApply(rows -> rows.allMatch(Objects::nonNull));
            case HASH_PER_ENTITY ->
                sendPipeline(connection, CommandType.HVALS, keys, () -> new ValueListOutput<>(CODEC))
                        .thenApply(rows -> rows.noneMatch(List::isEmpty));
        };
    }

    private static <T> CompletionStage<Stream<T>> sendPipeline(
            StatefulRedisConnection<byte[], byte[]> connection,
            CommandType type,
            byte[][] keys,
            Supplier<CommandOutput<byte[], byte[], T>> outputFactory) {
        List<AsyncCommand<byte[], byte[], T>> commands =
                Lists.partition(List.of(keys), type == CommandType.MGET ? 16 : 1).stream()
                        .map(partition -> new AsyncCommand<>(
                                new Command<>(type, outputFactory.get(), new CommandArgs<>(CODEC).addKeys(partition))))
                        .toList();
        connection.dispatch(commands);
        return commands.getLast().thenApply(_ -> commands.stream().map(AsyncCommand::join));
    }
}
