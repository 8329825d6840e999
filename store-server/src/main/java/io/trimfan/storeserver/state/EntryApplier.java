package io.trimfan.storeserver.state;

import com.google.common.primitives.Longs;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.GroupLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.apache.ratis.server.protocol.TermIndex;

/** Applies log entries to a database. The result depends on the entries alone. One thread uses it. */
final class EntryApplier {
    /** An entry with writes removes fewer expired entities, because its writers wait for it. */
    private static final int MAX_EXPIRIES_PER_ENTRY = 1000;

    private static final int MAX_EXPIRIES_PER_EMPTY_ENTRY = 10_000;

    private final Database database;
    private final ExpiryIndex expiryIndex;
    private final int maxHistoryEntityCount;
    private final LongConsumer changeCounter;

    /** Parsing a wide layout takes milliseconds. A layout that is here need not be stored: its batch may have failed. */
    private final Map<ByteBuffer, GroupLayout> layoutsByJson = new HashMap<>();

    private final Map<Long, GroupLayout> storedLayouts = new ConcurrentHashMap<>();
    private volatile LogClock clock;
    private AppliedState state;

    EntryApplier(Database database, int maxHistoryEntityCount, LongConsumer changeCounter) {
        this.database = database;
        this.maxHistoryEntityCount = maxHistoryEntityCount;
        this.changeCounter = changeCounter;
        expiryIndex = new ExpiryIndex(database);
        state = AppliedState.decode(database.readValue(Keys.APPLIED_STATE));
        storedLayouts.putAll(parseLayouts(ShardReader.readLayouts(database)));
        byte[] time = database.readValue(Keys.CLOCK);
        clock = new LogClock(time == null ? 0 : Longs.fromByteArray(time), new ChangeRule(storedLayouts::get));
    }

    /** Any thread may call this. */
    ShardReader openReader() {
        return new ShardReader(database, clock);
    }

    TermIndex getLastEntry() {
        return state.toTermIndex();
    }

    /** Applies {@code entry} atomically, and returns the {@link BatchResults} of its batches. */
    List<byte[]> applyEntry(TermIndex position, LogEntry entry) {
        Transaction transaction = new Transaction(database);
        List<RowTransition> changedEntities = applyExpiries(transaction, entry);
        List<byte[]> results = new ArrayList<>();
        for (ChangeBatch batch : entry.batches()) {
            results.add(WriterSessions.applyOnce(
                    transaction,
                    batch,
                    entry.commitTimeMillis(),
                    () -> applyBatch(
                            transaction.beginNested(),
                            position.getIndex(),
                            entry.commitTimeMillis(),
                            batch,
                            changedEntities)));
        }
        if (entry.batches().isEmpty()) {
            WriterSessions.expireSession(database, transaction, entry.commitTimeMillis());
        }
        state = ChangeHistory.appendEntry(
                database, transaction, state, position, changedEntities, maxHistoryEntityCount);
        transaction.writeValue(Keys.APPLIED_STATE, state.encode());
        transaction.writeValue(Keys.CLOCK, Longs.toByteArray(entry.commitTimeMillis()));
        transaction.commit();
        clock = new LogClock(entry.commitTimeMillis(), clock.rule());
        changeCounter.accept(changedEntities.size());
        return results;
    }

    /** Applies all of {@code batch}, or none of it if a change is invalid. */
    private byte[] applyBatch(
            Transaction transaction,
            long index,
            long commitMillis,
            ChangeBatch batch,
            List<RowTransition> changedEntities) {
        List<RowTransition> batchEntities = new ArrayList<>();
        List<ChangeOutcome> outcomes = new ArrayList<>();
        try {
            Map<Long, GroupLayout> batchLayouts = parseLayouts(batch.layouts());
            ChangeRule rule = new ChangeRule(layoutId ->
                    storedLayouts.containsKey(layoutId) ? storedLayouts.get(layoutId) : batchLayouts.get(layoutId));
            for (EntityChange change : batch.changes()) {
                outcomes.add(applyChange(transaction, rule, change, commitMillis, batchEntities));
            }
            batchLayouts.forEach((layoutId, layout) -> {
                if (storedLayouts.putIfAbsent(layoutId, layout) == null) {
                    transaction.writeValue(Keys.ofLayout(layoutId), layout.toJson());
                }
            });
        } catch (TrimfanException e) {
            throwIfDiskFailure(e);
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

    private List<RowTransition> applyExpiries(Transaction transaction, LogEntry entry) {
        List<RowTransition> changedEntities = new ArrayList<>();
        int maxCount = entry.batches().isEmpty() ? MAX_EXPIRIES_PER_EMPTY_ENTRY : MAX_EXPIRIES_PER_ENTRY;
        for (EntityChange expiry : expiryIndex.takeDueExpiries(transaction, entry.commitTimeMillis(), maxCount)) {
            try {
                var _ = applyChange(transaction, clock.rule(), expiry, entry.commitTimeMillis(), changedEntities);
            } catch (TrimfanException e) {
                // A malformed row stays, and its readers report it.
                throwIfDiskFailure(e);
            }
        }
        return changedEntities;
    }

    /** Adds the entity to {@code changedEntities} if its row changes. */
    private ChangeOutcome applyChange(
            Transaction transaction,
            ChangeRule rule,
            EntityChange change,
            long commitMillis,
            List<RowTransition> changedEntities) {
        byte[] key = Keys.ofEntity(change.scope(), change.id());
        StoredEntity previous = StoredEntity.decode(transaction.readValue(key));
        ChangeRule.Result result = rule.applyChange(previous, change, commitMillis);
        StoredEntity entity = result.entity();
        transaction.writeValue(key, entity.encode());
        expiryIndex.recordChange(transaction, change, previous, entity);
        if (!Arrays.equals(previous.row(), entity.row())) {
            changedEntities.add(rule.describeTransition(new EntityKey(change.scope(), change.id()), previous, entity));
        }
        return result.outcome();
    }

    /** The other replicas apply the change, so one whose disk has failed must stop. */
    private static void throwIfDiskFailure(TrimfanException failure) {
        if (failure.getCode() == Code.UNAVAILABLE) {
            throw failure;
        }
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
