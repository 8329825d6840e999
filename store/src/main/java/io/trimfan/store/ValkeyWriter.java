package io.trimfan.store;

import static io.trimfan.store.StoreFutures.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.StoreBackend.Commit;
import io.trimfan.store.ValkeyConnector.Timeouts;
import io.trimfan.store.ValkeyShards.Shard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Applies changes with a server-side script, which merges groups atomically and without a round trip. */
final class ValkeyWriter implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A script blocks the server's readers while it runs, for about 8 microseconds per row. */
    private static final int ROWS_PER_COMMAND = 64;

    /** Sent with every call: retrying an EVALSHA after NOSCRIPT would reorder pipelined writes. */
    private static final byte[] SCRIPT = loadScript();

    private final RedisClusterAsyncCommands<byte[], byte[]> connection;
    private final @Nullable ValkeyShards shards;
    private final @Nullable AofSyncer aofSyncer;
    private final int rowsPerCommand;
    private boolean lastCommitFoundRows;

    ValkeyWriter(ValkeyConnector connector, @Nullable Path aofDirectory) {
        ValkeyConnector.Connection opened = connector.openConnection(new Timeouts(TIMEOUT, TIMEOUT));
        connection = opened.commands();
        shards = opened.shards();
        aofSyncer = aofDirectory == null ? null : new AofSyncer(aofDirectory);
        // In a cluster, all keys of a command must be in one hash slot.
        rowsPerCommand = connector.isCluster() ? 1 : ROWS_PER_COMMAND;
    }

    /** See {@link StoreBackend#applyChanges}. */
    Commit applyChanges(List<RowChange> changes, LayoutCache layouts) {
        if (shards == null) {
            return sendChanges(changes, layouts);
        }
        // If the topology changes meanwhile, a command may have gone to the old or to the new primary.
        BitSet slots = ValkeyKeys.getSlots(changes);
        Set<Shard> writtenShards = new HashSet<>(shards.getShards(slots));
        Commit commit = sendChanges(changes, layouts);
        writtenShards.addAll(shards.getShards(slots));
        awaitResult(StoreFutures.combineAll(
                writtenShards.stream().map(shard -> ReplicationWaiter.start(shards, shard, TIMEOUT))));
        return commit;
    }

    private Commit sendChanges(List<RowChange> changes, LayoutCache layouts) {
        byte[] aliases = encodeAliases(storeLayouts(layouts.addLayouts(changes)), layouts);
        boolean insertFirst = !lastCommitFoundRows && areIndependentWrites(changes);
        List<CompletableFuture<List<Long>>> replies = Lists.partition(changes, rowsPerCommand).stream()
                .map(partition -> insertFirst ? insertRows(partition, aliases) : sendScript(partition, aliases))
                .toList();
        BitSet existed = new BitSet();
        int changeIndex = 0;
        // Even after a failure, no command of this commit may be sent during the next.
        awaitResult(StoreFutures.combineAll(replies.stream()));
        for (CompletableFuture<List<Long>> reply : replies) {
            for (long flag : reply.resultNow()) {
                existed.set(changeIndex++, flag == 1);
            }
        }
        lastCommitFoundRows = !existed.isEmpty();
        return new Commit(existed, requestSync());
    }

    /** Whether the order of {@code changes} does not matter. */
    private static boolean areIndependentWrites(List<RowChange> changes) {
        Set<Long> ids = HashSet.newHashSet(changes.size());
        return changes.stream().allMatch(change -> !change.isDeletion() && ids.add(change.id()));
    }

    /** The first load of a store has nothing to merge, and MSETNX costs the server half as much as the script. */
    private CompletableFuture<List<Long>> insertRows(List<RowChange> changes, byte[] aliases) {
        IdentityHashMap<byte[], byte[]> rowsByKey = new IdentityHashMap<>(changes.size());
        changes.forEach(
                change -> rowsByKey.put(ValkeyKeys.encodeRowKey(change.scope(), change.id()), change.encodedRow()));
        return connection
                .msetnx(rowsByKey)
                .toCompletableFuture()
                .thenCompose(inserted -> inserted
                        ? completedFuture(Collections.nCopies(changes.size(), 0L))
                        : sendScript(changes, aliases));
    }

    /**
     * Stores those of {@code usedLayouts} that are missing, and returns the IDs of all stored layouts. Every commit
     * checks, because the store may have been flushed or restored since the last.
     */
    private Set<Long> storeLayouts(Collection<GroupLayout> usedLayouts) {
        byte[] key = ValkeyKeys.encodeLayoutsKey();
        Set<Long> layoutIds =
                new HashSet<>(Lists.transform(awaitResult(connection.hkeys(key)), ValkeyKeys::decodeLayoutField));
        for (GroupLayout layout : usedLayouts) {
            if (layoutIds.add(layout.getId())) {
                awaitResult(connection.hset(key, ValkeyKeys.encodeLayoutField(layout.getId()), layout.toJson()));
            }
        }
        return layoutIds;
    }

    /**
     * Tells the script which layouts have the same group name and therefore replace each other. The result is empty
     * unless the store has been used with two different catalogs.
     */
    private static byte[] encodeAliases(Set<Long> layoutIds, LayoutCache layouts) {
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

    private CompletableFuture<List<Long>> sendScript(List<RowChange> changes, byte[] aliases) {
        byte[][] keys = new byte[changes.size()][];
        byte[][] arguments = new byte[changes.size() + 1][];
        for (int index = 0; index < keys.length; index++) {
            RowChange change = changes.get(index);
            keys[index] = ValkeyKeys.encodeRowKey(change.scope(), change.id());
            arguments[index] = change.encodedRow();
        }
        arguments[keys.length] = aliases;
        return connection
                .<List<Long>>eval(SCRIPT, ScriptOutputType.MULTI, keys, arguments)
                .toCompletableFuture();
    }

    private CompletableFuture<?> requestSync() {
        if (aofSyncer == null) {
            return completedFuture(null);
        }
        // The server appends to its file before it reads the next command, and refuses PING if that failed.
        awaitResult(connection.ping());
        return aofSyncer.requestSync();
    }

    @Override
    public void close() {
        if (aofSyncer != null) {
            aofSyncer.close();
        }
    }

    private static byte[] loadScript() {
        try {
            return Resources.readLines(Resources.getResource(ValkeyWriter.class, "apply-changes.lua"), UTF_8).stream()
                    .map(String::strip)
                    .filter(line -> !line.startsWith("--"))
                    .collect(joining("\n"))
                    .getBytes(UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
