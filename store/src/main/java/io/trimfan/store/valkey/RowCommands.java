package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;

import com.google.common.collect.Iterables;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.BooleanOutput;
import io.lettuce.core.output.IntegerListOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.RowChange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates the commands that change rows. A server-side script merges groups atomically and without a round trip. */
final class RowCommands {
    private static final byte[] SCRIPT = LuaScripts.loadScript("apply-changes.lua");
    private static final byte[] INSERTION_SCRIPT = LuaScripts.loadScript("insert-row.lua");

    private RowCommands() {}

    /** Whether the order of {@code changes} does not matter. */
    static boolean areIndependentWrites(List<RowChange> changes) {
        Set<Long> ids = HashSet.newHashSet(changes.size());
        return changes.stream().allMatch(change -> !change.isDeletion() && ids.add(change.id()));
    }

    /** Returns a command that writes all rows if none exists, and replies whether it did. */
    static AsyncCommand<byte[], byte[], Boolean> createInsertion(List<RowChange> changes, boolean cluster) {
        CommandArgs<byte[], byte[]> arguments = new CommandArgs<>(ByteArrayCodec.INSTANCE);
        if (cluster) {
            arguments.add(INSERTION_SCRIPT).add(1);
        }
        for (RowChange change : changes) {
            arguments
                    .addKey(ValkeyKeys.encodeRowKey(change.scope(), change.id()))
                    .add(change.encodedRow());
        }
        if (cluster) {
            arguments.add(encodeFenceKey(changes));
        }
        return new AsyncCommand<>(new Command<>(
                cluster ? CommandType.EVAL : CommandType.MSETNX,
                new BooleanOutput<>(ByteArrayCodec.INSTANCE),
                arguments));
    }

    /** Returns a command that replies, for each change, 1 if the entity had a row. */
    static AsyncCommand<byte[], byte[], List<Long>> createMerge(
            List<RowChange> changes, byte[] aliases, boolean cluster, byte @Nullable [] logKey) {
        CommandArgs<byte[], byte[]> arguments =
                new CommandArgs<>(ByteArrayCodec.INSTANCE).add(SCRIPT).add(changes.size());
        changes.forEach(change -> arguments.addKey(ValkeyKeys.encodeRowKey(change.scope(), change.id())));
        changes.forEach(change -> arguments.add(change.encodedRow()));
        arguments.add(aliases).add(cluster ? encodeFenceKey(changes) : new byte[0]);
        if (logKey != null) {
            arguments.add(logKey);
        }
        return new AsyncCommand<>(
                new Command<>(CommandType.EVAL, new IntegerListOutput<>(ByteArrayCodec.INSTANCE), arguments));
    }

    /** A command to a cluster has one change. */
    private static byte[] encodeFenceKey(List<RowChange> changes) {
        RowChange change = Iterables.getOnlyElement(changes);
        return ValkeyKeys.encodeFenceKey(ValkeyKeys.getSlot(change.scope(), change.id()));
    }

    /**
     * Tells the script which layouts have the same group name and therefore replace each other. The result is empty
     * unless the store has been used with two different catalogs.
     */
    static byte[] encodeAliases(Set<Long> layoutIds, LayoutCache layouts) {
        ByteBuffer aliases =
                ByteBuffer.allocate(2 * Long.BYTES * layoutIds.size()).order(ByteOrder.LITTLE_ENDIAN);
        Map<String, Long> firstIdByName = new HashMap<>();
        for (long layoutId : layoutIds) {
            FeatureGroup group = awaitResult(layouts.loadLayout(layoutId)).getGroup();
            Long firstId = firstIdByName.putIfAbsent(group.scope() + "/" + group.name(), layoutId);
            if (firstId != null) {
                aliases.putLong(layoutId).putLong(firstId);
            }
        }
        return Arrays.copyOf(aliases.array(), aliases.position());
    }
}
