package io.trimfan.storeserver.state;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityEditor;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.GroupLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.ratis.server.protocol.TermIndex;

/** Applies log entries to a database. The result depends on the entries alone, and the memory on no entity's size but the largest. One thread uses it. */
final class EntryApplier {
    /** An entry with writes removes fewer expired entities, because its writers wait for it. */
    private static final int MAX_EXPIRIES_PER_ENTRY = 1000;

    private static final int MAX_EXPIRIES_PER_EMPTY_ENTRY = 10_000;

    /** From rule version 2 on, so that the expiry of large entities does not hold up the writes and the read indexes. */
    private static final long MAX_EXPIRY_BYTES_PER_ENTRY = 32 << 20;

    /** A transaction stops holding further entities in memory at this size. It does not affect any result. */
    static final long MAX_BUFFERED_BYTES = 32 << 20;

    private final Database database;
    private final ExpiryIndex expiryIndex;
    private final int maxHistoryEntityCount;
    private final LongConsumer changeCounter;

    /** Parsing a wide layout takes milliseconds. A layout that is here need not be stored: its batch may have failed. */
    private final Map<ByteBuffer, GroupLayout> layoutsByJson = new HashMap<>();

    private final Map<Long, GroupLayout> storedLayouts = new ConcurrentHashMap<>();
    private volatile LogClock clock;
    private volatile int ruleVersion;
    private volatile boolean isFenced;
    private volatile boolean isImporting;
    private volatile MoveMark moveMark;
    private AppliedState state;

    EntryApplier(Database database, int maxHistoryEntityCount, LongConsumer changeCounter) {
        this.database = database;
        this.maxHistoryEntityCount = maxHistoryEntityCount;
        this.changeCounter = changeCounter;
        expiryIndex = new ExpiryIndex(database);
        state = AppliedState.decode(database.readValue(Keys.APPLIED_STATE));
        storedLayouts.putAll(parseLayouts(ShardReader.readLayouts(database)));
        byte[] version = database.readValue(Keys.RULE_VERSION);
        ruleVersion = version == null ? 1 : version[0];
        isFenced = database.readValue(Keys.FENCE) != null;
        isImporting = database.readValue(Keys.IMPORT_MARK) != null;
        moveMark = MoveMark.decode(database.readValue(Keys.MOVE_MARK));
        byte[] time = database.readValue(Keys.CLOCK);
        clock = new LogClock(time == null ? 0 : Longs.fromByteArray(time), new ChangeRule(storedLayouts::get));
    }

    /** Any thread may call this. */
    ShardReader openReader() {
        return new ShardReader(database, clock, isImporting, moveMark);
    }

    /** Any thread may call this. */
    int getRuleVersion() {
        return ruleVersion;
    }

    /** Any thread may call this. */
    boolean isFenced() {
        return isFenced;
    }

    /** Any thread may call this. */
    boolean isImporting() {
        return isImporting;
    }

    /** Any thread may call this. */
    MoveMark getMoveMark() {
        return moveMark;
    }

    TermIndex getLastEntry() {
        return state.toTermIndex();
    }

    /** Returns the {@link BatchResults} of the batches. Checkpoints and scans see all of {@code entry} or none of it. */
    List<byte[]> applyEntry(TermIndex position, LogEntry entry) {
        try (Transaction transaction = new Transaction(database)) {
            return applyEntry(transaction, position, entry);
        }
    }

    private List<byte[]> applyEntry(Transaction transaction, TermIndex position, LogEntry entry) {
        if (entry.ruleVersion() > ruleVersion) {
            ruleVersion = entry.ruleVersion();
            transaction.writeValue(Keys.RULE_VERSION, new byte[] {(byte) ruleVersion});
        }
        List<RowTransition> changedEntities = applyExpiries(transaction, entry);
        List<byte[]> results = new ArrayList<>();
        for (ChangeBatch batch : entry.batches()) {
            results.add(WriterSessions.applyOnce(
                    transaction,
                    batch,
                    entry.commitTimeMillis(),
                    () -> applyBatch(
                            transaction, position.getIndex(), entry.commitTimeMillis(), batch, changedEntities)));
        }
        if (entry.batches().isEmpty()) {
            WriterSessions.expireSession(database, transaction, entry.commitTimeMillis());
        }
        state = ChangeHistory.appendEntry(
                database, transaction, state, position, changedEntities, maxHistoryEntityCount);
        transaction.writeValue(Keys.APPLIED_STATE, state.encode());
        transaction.writeValue(Keys.CLOCK, Longs.toByteArray(entry.commitTimeMillis()));
        boolean hasFence = transaction.readValue(Keys.FENCE) != null;
        boolean hasImportMark = transaction.readValue(Keys.IMPORT_MARK) != null;
        MoveMark nextMoveMark = ShardMove.readMark(transaction);
        transaction.commit();
        moveMark = nextMoveMark;
        isFenced = hasFence;
        isImporting = hasImportMark;
        clock = new LogClock(entry.commitTimeMillis(), clock.rule());
        changeCounter.accept(changedEntities.size());
        return results;
    }

    /**
     * Applies all of {@code batch}, or none of it if a change is invalid. The entities that do not fit in memory until that
     * is known are computed a second time.
     */
    private byte[] applyBatch(
            Transaction entryTransaction,
            long index,
            long commitMillis,
            ChangeBatch batch,
            List<RowTransition> changedEntities) {
        byte[] moveResult = ShardMove.interceptBatch(entryTransaction, index, batch);
        if (moveResult != null) {
            return moveResult;
        }
        byte[] fenceResult = ShardFence.interceptBatch(entryTransaction, index, batch);
        if (fenceResult != null) {
            return fenceResult;
        }
        byte[] markResult = ImportMark.interceptBatch(entryTransaction, index, batch);
        if (markResult != null) {
            return markResult;
        }
        Transaction transaction = entryTransaction.beginNested();
        Map<Long, GroupLayout> batchLayouts = new HashMap<>();
        ChangeRule rule = new ChangeRule(
                layoutId ->
                        storedLayouts.containsKey(layoutId) ? storedLayouts.get(layoutId) : batchLayouts.get(layoutId),
                ruleVersion);
        List<RowTransition> batchEntities = new ArrayList<>();
        List<List<IndexedChange>> deferredEntities = new ArrayList<>();
        ChangeResult[] results = new ChangeResult[batch.changes().size()];
        // This remains the outcome of an import's parts before the last.
        Arrays.fill(results, ChangeResult.of(ChangeOutcome.APPLIED_TO_ABSENT));
        try {
            batchLayouts.putAll(parseLayouts(batch.layouts()));
            for (List<IndexedChange> changes : groupByEntity(transaction, batch)) {
                byte[] key = changes.getFirst().getKey();
                StoredEntity entity = applyChanges(transaction, rule, changes, commitMillis, step -> {
                    if (step.changeIndex() == 0) {
                        database.recordReplacement(step.previous().getByteCount());
                    }
                    IndexedChange change = changes.get(step.changeIndex());
                    recordChange(
                            transaction,
                            rule,
                            change.change,
                            step.previous(),
                            step.result().entity(),
                            batchEntities);
                    results[change.index] = step.result().change();
                });
                if (transaction.getByteCount() < MAX_BUFFERED_BYTES) {
                    transaction.writeValue(key, entity.encode());
                } else {
                    deferredEntities.add(changes);
                }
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
        flushIfFull(entryTransaction);
        for (List<IndexedChange> changes : deferredEntities) {
            StoredEntity entity = applyChanges(entryTransaction, rule, changes, commitMillis, _ -> {});
            entryTransaction.writeValue(changes.getFirst().getKey(), entity.encode());
            flushIfFull(entryTransaction);
        }
        changedEntities.addAll(batchEntities);
        return BatchResults.encodeCommit(index, List.of(results));
    }

    /** Returns the entity after its {@code changes}. The caller stores it. */
    private static StoredEntity applyChanges(
            Transaction transaction,
            ChangeRule rule,
            List<IndexedChange> changes,
            long commitMillis,
            Consumer<EntityEditor.Step> listener) {
        return EntityEditor.applyChanges(
                rule,
                StoredEntity.decode(transaction.readValue(changes.getFirst().getKey())),
                Lists.transform(changes, IndexedChange::change),
                commitMillis,
                listener);
    }

    /** A change and its index in its batch. */
    private record IndexedChange(int index, EntityChange change) {
        byte[] getKey() {
            return Keys.ofEntity(change.scope(), change.id());
        }
    }

    /** Returns each entity's changes in order. The parts of an import are stored, and the last becomes the import. */
    private Collection<List<IndexedChange>> groupByEntity(Transaction transaction, ChangeBatch batch) {
        Map<EntityKey, List<IndexedChange>> changesByKey = new LinkedHashMap<>();
        for (int index = 0; index < batch.changes().size(); index++) {
            EntityChange change = batch.changes().get(index);
            EntityChange whole = change.kind() == EntityChange.Kind.IMPORT_PART
                    ? ImportParts.addPart(transaction, Keys.ofWriter(batch.writerId()), change, ruleVersion)
                    : change;
            if (whole != null) {
                changesByKey
                        .computeIfAbsent(new EntityKey(whole.scope(), whole.id()), _ -> new ArrayList<>(1))
                        .add(new IndexedChange(index, whole));
            }
        }
        return changesByKey.values();
    }

    private List<RowTransition> applyExpiries(Transaction transaction, LogEntry entry) {
        List<RowTransition> changedEntities = new ArrayList<>();
        ChangeRule rule = new ChangeRule(storedLayouts::get, ruleVersion);
        long commitMillis = entry.commitTimeMillis();
        int maxCount = entry.batches().isEmpty() ? MAX_EXPIRIES_PER_EMPTY_ENTRY : MAX_EXPIRIES_PER_ENTRY;
        long maxBytes = ruleVersion == 1 ? Long.MAX_VALUE : MAX_EXPIRY_BYTES_PER_ENTRY;
        for (EntityChange expiry : expiryIndex.takeDueExpiries(transaction, commitMillis, maxCount, maxBytes)) {
            byte[] key = Keys.ofEntity(expiry.scope(), expiry.id());
            try {
                StoredEntity previous = StoredEntity.decode(transaction.readValue(key));
                StoredEntity entity =
                        rule.applyChange(previous, expiry, commitMillis).entity();
                recordChange(transaction, rule, expiry, previous, entity, changedEntities);
                database.recordReplacement(previous.getByteCount());
                transaction.writeValue(key, entity.encode());
            } catch (TrimfanException e) {
                // A malformed row stays, and its readers report it.
                throwIfDiskFailure(e);
            }
            flushIfFull(transaction);
        }
        return changedEntities;
    }

    private static void flushIfFull(Transaction transaction) {
        if (transaction.getByteCount() >= MAX_BUFFERED_BYTES) {
            transaction.flushEntities();
        }
    }

    /** Updates the expiry index, and {@code changedEntities} if a read may change. The caller stores the entity. */
    private void recordChange(
            Transaction transaction,
            ChangeRule rule,
            EntityChange change,
            StoredEntity previous,
            StoredEntity entity,
            List<RowTransition> changedEntities) {
        expiryIndex.recordChange(transaction, change, previous, entity);
        // Replicas of all releases must have the same history, or a root that changes replicas sees a gap in its feed.
        boolean isVisible =
                ruleVersion >= 4 ? entity.mayReadDifferently(previous) : !Arrays.equals(previous.row(), entity.row());
        // A move must also copy an event time, a held update or a renewed TTL. Its target applies the expiries itself.
        if (isVisible
                || (change.kind() != EntityChange.Kind.EXPIRE
                        && !entity.hasSameBytes(previous)
                        && ShardMove.readMark(transaction).phase() == MoveMark.Phase.COPYING)) {
            changedEntities.add(rule.describeTransition(new EntityKey(change.scope(), change.id()), previous, entity));
        }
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
