package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.change.ChangeBatch;
import io.trimfan.store.change.ChangeOutcome;
import io.trimfan.store.change.ChangeRule;
import io.trimfan.store.change.EntityChange;
import io.trimfan.store.change.StoredEntity;
import io.trimfan.storeserver.ShardReplica.ChangedEntity;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.ratis.server.protocol.TermIndex;

/** Applies log entries to a database. The result depends on the entries alone. One thread uses it. */
final class EntryApplier {
    private final Database database;
    private final int maxHistoryEntityCount;
    private final LongConsumer changeCounter;

    /** Parsing a wide layout takes milliseconds. A layout that is here need not be stored: its batch may have failed. */
    private final Map<ByteBuffer, GroupLayout> layoutsByJson = new HashMap<>();

    private final Map<Long, GroupLayout> storedLayouts = new HashMap<>();
    private AppliedState state;

    EntryApplier(Database database, int maxHistoryEntityCount, LongConsumer changeCounter) {
        this.database = database;
        this.maxHistoryEntityCount = maxHistoryEntityCount;
        this.changeCounter = changeCounter;
        state = AppliedState.decode(database.readValue(Keys.APPLIED_STATE));
        storedLayouts.putAll(parseLayouts(ShardReader.readLayouts(database)));
    }

    TermIndex getLastEntry() {
        return state.toTermIndex();
    }

    /** Applies {@code entry} atomically, and returns the {@link BatchResults} of its batches. */
    List<byte[]> applyEntry(TermIndex position, LogEntry entry) {
        Transaction transaction = new Transaction(database);
        List<ChangedEntity> changedEntities = new ArrayList<>();
        List<byte[]> results = new ArrayList<>();
        for (ChangeBatch batch : entry.batches()) {
            results.add(WriterSessions.applyOnce(
                    transaction,
                    batch,
                    entry.commitTimeMillis(),
                    () -> applyBatch(transaction.beginNested(), position.getIndex(), batch, changedEntities)));
        }
        if (entry.batches().isEmpty()) {
            WriterSessions.expireSession(database, transaction, entry.commitTimeMillis());
        }
        state = ChangeHistory.appendEntry(
                database, transaction, state, position, changedEntities, maxHistoryEntityCount);
        transaction.writeValue(Keys.APPLIED_STATE, state.encode());
        transaction.commit();
        changeCounter.accept(changedEntities.size());
        return results;
    }

    /** Applies all of {@code batch}, or none of it if a change is invalid. */
    private byte[] applyBatch(
            Transaction transaction, long index, ChangeBatch batch, List<ChangedEntity> changedEntities) {
        List<ChangedEntity> batchEntities = new ArrayList<>();
        List<ChangeOutcome> outcomes = new ArrayList<>();
        try {
            Map<Long, GroupLayout> batchLayouts = parseLayouts(batch.layouts());
            ChangeRule rule = new ChangeRule(layoutId ->
                    storedLayouts.containsKey(layoutId) ? storedLayouts.get(layoutId) : batchLayouts.get(layoutId));
            for (EntityChange change : batch.changes()) {
                byte[] key = Keys.ofEntity(change.scope(), change.id());
                ChangeRule.Result result = rule.applyChange(StoredEntity.decode(transaction.readValue(key)), change);
                StoredEntity entity = result.entity();
                transaction.writeValue(key, entity.encode());
                outcomes.add(result.outcome());
                batchEntities.add(new ChangedEntity(
                        index,
                        change.scope(),
                        change.id(),
                        entity.hasRow() ? RowFormat.readRevision(entity.row()) : 0));
            }
            batchLayouts.forEach((layoutId, layout) -> {
                if (storedLayouts.putIfAbsent(layoutId, layout) == null) {
                    transaction.writeValue(Keys.ofLayout(layoutId), layout.toJson());
                }
            });
        } catch (TrimfanException e) {
            if (e.getCode() == Code.UNAVAILABLE) {
                // This replica's disk failed. The others apply the batch, so this one must stop.
                throw e;
            }
            return BatchResults.encodeFailure(e.getCode(), e.getMessage());
        } catch (RuntimeException e) {
            // The same bytes fail on every replica and at every restart, so they must not stop the shard.
            return BatchResults.encodeFailure(
                    Code.INVALID_ARGUMENT,
                    "a batch of changes is malformed: " + e.getClass().getSimpleName());
        }
        transaction.commit();
        changedEntities.addAll(batchEntities);
        return BatchResults.encodeCommit(index, outcomes);
    }

    private Map<Long, GroupLayout> parseLayouts(List<byte[]> jsons) {
        Map<Long, GroupLayout> layouts = new HashMap<>();
        for (byte[] json : jsons) {
            GroupLayout layout = layoutsByJson.computeIfAbsent(ByteBuffer.wrap(json), _ -> GroupLayout.parse(json));
            layouts.put(layout.getId(), layout);
        }
        return layouts;
    }
}
