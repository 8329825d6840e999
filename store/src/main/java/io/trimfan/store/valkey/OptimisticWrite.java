package io.trimfan.store.valkey;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lettuce.core.ScriptOutputType;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.MoveMark.Phase;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.backend.PauseWatchdog;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.WriteFence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Applies changes by compare-and-set: it reads the entities, computes their new values here, and stores those that no other
 * writer has changed meanwhile. So the {@link ChangeRule} needs no second implementation in Lua.
 */
final class OptimisticWrite {
    private static final byte[] SCRIPT = LuaScripts.loadScript("replace-entities.lua");

    /** A script blocks the server's readers while it runs. */
    private static final int ENTITIES_PER_COMMAND = 64;

    /** Bounds the rows in memory, however small the changes are. */
    private static final int ENTITIES_PER_PIPELINE = 2048;

    private static final int BYTES_PER_PIPELINE = 16 << 20;

    /** A lease outlasts the writer's next attempt. It delays the entity's other writers that long if this one dies. */
    private static final Duration MIN_LEASE_DURATION = Duration.ofMillis(250);

    private static final Duration MAX_LEASE_DURATION = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(1);

    private final WriteConnection server;
    private final ChangeRule rule;
    private final List<RowChange> changes;
    private final Runnable pauseListener;
    private final long startMillis;
    private final boolean serverEvicts;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private final ChangeResult[] results;
    private final Map<EntityKey, List<Integer>> pendingIndexesByKey = new LinkedHashMap<>();
    private final long ticket;
    private Duration leaseDuration = MIN_LEASE_DURATION;

    /** {@code info} has the server's present time. */
    OptimisticWrite(
            WriteConnection server, ChangeRule rule, List<RowChange> changes, ServerInfo info, Runnable pauseListener) {
        this.pauseListener = pauseListener;
        this.server = server;
        this.rule = rule;
        this.changes = changes;
        startMillis = info.getTimeMillis();
        // The server may get its maxmemory after this write.
        serverEvicts = server.node().isRebuildable() && info.hasEvictionPolicy();
        ticket = startMillis * 1000 + ThreadLocalRandom.current().nextInt(1000);
        results = new ChangeResult[changes.size()];
        for (int index = 0; index < changes.size(); index++) {
            pendingIndexesByKey
                    .computeIfAbsent(changes.get(index).getKey(), _ -> new ArrayList<>())
                    .add(index);
        }
    }

    List<ChangeResult> applyChanges() {
        while (!pendingIndexesByKey.isEmpty()) {
            if (server.hasTimedOut()) {
                throw server.createFailure("did not apply the changes of %d entities within %d s"
                        .formatted(pendingIndexesByKey.size(), WriteConnection.TIMEOUT.toSeconds()));
            }
            long startNanos = System.nanoTime();
            int pendingCount = pendingIndexesByKey.size();
            List<EntityKey> keys = pendingIndexesByKey.keySet().stream()
                    .limit(ENTITIES_PER_PIPELINE)
                    .toList();
            runPipeline(Lists.partition(
                    server.awaitReply(EntitySizes.limitKeys(server.connection(), keys, BYTES_PER_PIPELINE)),
                    ENTITIES_PER_COMMAND));
            leaseDuration = Comparators.min(
                    MAX_LEASE_DURATION, MIN_LEASE_DURATION.plusNanos(3 * (System.nanoTime() - startNanos)));
            if (pendingIndexesByKey.size() == pendingCount) {
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
        return List.of(results);
    }

    private void runPipeline(List<List<EntityKey>> batches) {
        var reads = batches.stream()
                .map(keys -> server.getCommands().mget(ValkeyKeys.encodeEntityKeys(keys)))
                .toList();
        List<CompletionStage<List<Long>>> replies = new ArrayList<>();
        for (int index = 0; index < batches.size(); index++) {
            replies.add(replaceEntities(
                    batches.get(index), ValkeyKeys.decodeEntities(server.awaitReply(reads.get(index)))));
        }
        boolean wasRefused = false;
        for (int index = 0; index < batches.size(); index++) {
            List<Long> flags = server.awaitReply(replies.get(index));
            wasRefused |= flags.isEmpty();
            for (int position = 0; position < flags.size(); position++) {
                if (flags.get(position) == 1) {
                    pendingIndexesByKey.remove(batches.get(index).get(position));
                }
            }
        }
        if (wasRefused) {
            handleRefusal();
        }
    }

    /** Leaves the entities pending, unless the store has moved or is fenced. */
    private void handleRefusal() {
        var values = server.awaitReply(server.getCommands().mget(ValkeyKeys.MOVE_MARK, ValkeyKeys.FENCE));
        Phase phase = MoveMark.decode(values.getFirst().getValueOrElse(null)).phase();
        if (phase == Phase.MOVED) {
            pendingIndexesByKey
                    .values()
                    .forEach(
                            indexes -> indexes.forEach(index -> results[index] = ChangeResult.of(ChangeOutcome.MOVED)));
            pendingIndexesByKey.clear();
        } else if (phase == Phase.PAUSED) {
            pauseListener.run();
            Uninterruptibles.sleepUninterruptibly(PauseWatchdog.RETRY_DELAY);
        } else if (values.getLast().hasValue()) {
            throw WriteFence.createRefusal();
        }
    }

    private CompletionStage<List<Long>> replaceEntities(List<EntityKey> keys, List<StoredEntity> entities) {
        long commitMillis = startMillis + stopwatch.elapsed().toMillis();
        List<byte[]> scriptKeys = Lists.newArrayList(ValkeyKeys.EXPIRIES, ValkeyKeys.FENCE, ValkeyKeys.MOVE_MARK);
        List<byte[]> arguments = Lists.newArrayList(
                ValkeyKeys.encodeText(ticket),
                ValkeyKeys.encodeText(leaseDuration.toMillis()),
                ValkeyKeys.encodeText(serverEvicts));
        for (int position = 0; position < keys.size(); position++) {
            StoredEntity previous = entities.get(position);
            StoredEntity next = previous;
            long expiryMillis = StoredEntity.NEVER;
            for (int index : requireNonNull(pendingIndexesByKey.get(keys.get(position)))) {
                ChangeRule.Result result =
                        rule.applyChange(next, changes.get(index).change(), commitMillis);
                results[index] = result.change();
                next = result.entity();
                expiryMillis = result.getSweepMillis(commitMillis);
            }
            Collections.addAll(scriptKeys, ValkeyKeys.encodeEntityKeys(List.of(keys.get(position))));
            scriptKeys.add(ValkeyKeys.encodeLeaseKey(keys.get(position)));
            Collections.addAll(
                    arguments,
                    Arrays.copyOf(previous.row(), Math.min(previous.row().length, RowFormat.HEADER_SIZE)),
                    previous.metadata(),
                    next.row(),
                    next.metadata(),
                    ValkeyKeys.encodeText(expiryMillis == StoredEntity.NEVER ? "" : Long.toString(expiryMillis)));
        }
        return server.getCommands()
                .eval(
                        SCRIPT,
                        ScriptOutputType.MULTI,
                        scriptKeys.toArray(byte[][]::new),
                        arguments.toArray(byte[][]::new));
    }
}
