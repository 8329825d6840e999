package io.trimfan.store.valkey;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lettuce.core.ScriptOutputType;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.backend.RowChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;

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

    private final WriteConnection server;
    private final ChangeRule rule;
    private final List<RowChange> changes;
    private final long commitMillis;
    private final ChangeOutcome[] outcomes;
    private final Map<EntityKey, List<Integer>> pendingIndexesByKey = new LinkedHashMap<>();

    OptimisticWrite(WriteConnection server, ChangeRule rule, List<RowChange> changes, long commitMillis) {
        this.server = server;
        this.rule = rule;
        this.changes = changes;
        this.commitMillis = commitMillis;
        outcomes = new ChangeOutcome[changes.size()];
        for (int index = 0; index < changes.size(); index++) {
            pendingIndexesByKey
                    .computeIfAbsent(changes.get(index).getKey(), _ -> new ArrayList<>())
                    .add(index);
        }
    }

    List<ChangeOutcome> applyChanges() {
        while (!pendingIndexesByKey.isEmpty()) {
            if (server.hasTimedOut()) {
                throw server.createFailure("did not apply the changes of %d entities within %d s"
                        .formatted(pendingIndexesByKey.size(), WriteConnection.TIMEOUT.toSeconds()));
            }
            runPipeline(Lists.partition(
                    pendingIndexesByKey.keySet().stream()
                            .limit(ENTITIES_PER_PIPELINE)
                            .toList(),
                    ENTITIES_PER_COMMAND));
        }
        return List.of(outcomes);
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
        for (int index = 0; index < batches.size(); index++) {
            List<Long> flags = server.awaitReply(replies.get(index));
            for (int position = 0; position < flags.size(); position++) {
                if (flags.get(position) == 1) {
                    pendingIndexesByKey.remove(batches.get(index).get(position));
                }
            }
        }
    }

    private CompletionStage<List<Long>> replaceEntities(List<EntityKey> keys, List<StoredEntity> entities) {
        List<byte[]> arguments = new ArrayList<>();
        for (int position = 0; position < keys.size(); position++) {
            StoredEntity previous = entities.get(position);
            StoredEntity next = previous;
            long expiryMillis = StoredEntity.NEVER;
            for (int index : requireNonNull(pendingIndexesByKey.get(keys.get(position)))) {
                ChangeRule.Result result =
                        rule.applyChange(next, changes.get(index).change(), commitMillis);
                outcomes[index] = result.outcome();
                next = result.entity();
                expiryMillis = result.getSweepMillis(commitMillis);
            }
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
                        Lists.asList(ValkeyKeys.EXPIRIES, ValkeyKeys.encodeEntityKeys(keys))
                                .toArray(byte[][]::new),
                        arguments.toArray(byte[][]::new));
    }
}
