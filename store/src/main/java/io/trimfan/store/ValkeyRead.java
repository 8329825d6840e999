package io.trimfan.store;

import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.trimfan.core.catalog.Scope;
import io.trimfan.store.ValkeyConnector.Connection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The MGET commands of one attempt to fetch rows. */
final class ValkeyRead {
    /** Valkey prefetches the memory of 16 keys at a time, and of only the first 16 of one command. */
    private static final int KEYS_PER_MGET = 16;

    private final boolean cluster;
    private final Scope scope;
    private final long[] ids;
    private final int keysPerCommand;
    private final byte[][] rows;
    private final List<AsyncCommand<byte[], byte[], ?>> commands = new ArrayList<>();

    /** Copies the values of an MGET reply into consecutive elements of a shared array. */
    private static final class RowsOutput extends CommandOutput<byte[], byte[], byte[][]> {
        private int nextIndex;

        RowsOutput(byte[][] rows, int firstIndex) {
            super(ByteArrayCodec.INSTANCE, rows);
            nextIndex = firstIndex;
        }

        @Override
        public void set(@Nullable ByteBuffer value) {
            if (value != null) {
                output[nextIndex] = codec.decodeValue(value);
            }
            nextIndex++;
        }
    }

    /** Creates the commands of a first attempt, without sending them. */
    ValkeyRead(boolean cluster, Scope scope, long[] ids) {
        this(cluster, scope, ids, null);
    }

    private ValkeyRead(boolean cluster, Scope scope, long[] ids, @Nullable ValkeyRead previous) {
        this.cluster = cluster;
        this.scope = scope;
        this.ids = ids;
        // In a cluster, all keys of a command must be in one hash slot.
        keysPerCommand = cluster ? 1 : KEYS_PER_MGET;
        rows = new byte[ids.length][];
        for (int firstIndex = 0; firstIndex < ids.length; firstIndex += keysPerCommand) {
            if (previous != null && previous.getState(firstIndex) == Future.State.SUCCESS) {
                System.arraycopy(previous.rows, firstIndex, rows, firstIndex, getEndIndex(firstIndex) - firstIndex);
            } else {
                addCommand(firstIndex);
            }
        }
    }

    /** Creates the second attempt, which takes over the rows that this first one has received. */
    ValkeyRead repeatUnanswered() {
        return new ValkeyRead(cluster, scope, ids, this);
    }

    /** Returns the state of this first attempt's command for the ID at {@code index}. */
    Future.State getState(int index) {
        return commands.get(index / keysPerCommand).state();
    }

    byte @Nullable [] getRow(int index) {
        return rows[index];
    }

    /** Sends the commands, and returns {@link #getRows}. */
    CompletableFuture<byte[] @Nullable []> dispatchCommands(Connection connection) {
        if (cluster) {
            // Dispatching a collection would block while a shard connects.
            commands.forEach(connection.channel()::dispatch);
        } else {
            connection.channel().dispatch(commands);
        }
        return getRows();
    }

    /** Sends {@code firstCommand} and the commands in one write, so that no reconnection can come between them. */
    void dispatchAfter(AsyncCommand<byte[], byte[], ?> firstCommand, StatefulRedisConnection<byte[], byte[]> server) {
        List<AsyncCommand<byte[], byte[], ?>> pipeline = new ArrayList<>(commands);
        pipeline.addFirst(firstCommand);
        server.dispatch(pipeline);
    }

    /** Returns a new future of each ID's encoded row, or null. */
    CompletableFuture<byte[] @Nullable []> getRows() {
        return CompletableFuture.allOf(commands.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> rows);
    }

    private void addCommand(int firstIndex) {
        CommandArgs<byte[], byte[]> keys = new CommandArgs<>(ByteArrayCodec.INSTANCE);
        for (int index = firstIndex; index < getEndIndex(firstIndex); index++) {
            keys.addKey(ValkeyKeys.encodeRowKey(scope, ids[index]));
        }
        commands.add(new AsyncCommand<>(new Command<>(CommandType.MGET, new RowsOutput(rows, firstIndex), keys)));
    }

    private int getEndIndex(int firstIndex) {
        return Math.min(firstIndex + keysPerCommand, ids.length);
    }
}
