package io.trimfan.storeserver.state;

import static io.trimfan.storeserver.TestRows.createBatch;
import static io.trimfan.storeserver.TestRows.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.sun.management.ThreadMXBean;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EncodedTransitions;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.LargeGroups;
import io.trimfan.storeserver.config.RowOptions;
import io.trimfan.storeserver.state.ShardReplica.ChangePage;
import io.trimfan.storeserver.state.ShardReplica.Commit;
import io.trimfan.storeserver.state.ShardReplica.ReadIndex;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EntryApplierTest {
    private static final int MAX_HISTORY_ENTITY_COUNT = 10;
    private static final UUID WRITER_ID = new UUID(-1, 1);

    private Database database;
    private EntryApplier applier;
    private long lastIndex;

    @BeforeEach
    void openDatabase(@TempDir Path directory) throws IOException {
        database = new Database(directory.resolve("rows"), new RowOptions(0), _ -> {});
        applier = new EntryApplier(database, MAX_HISTORY_ENTITY_COUNT, _ -> {});
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void aRepeatedBatchReturnsItsFirstResultAndChangesNothing() {
        applyBatch(createBatch(WRITER_ID, 0, 0, createWrite(7, 1)));
        ChangeBatch deletion = createBatch(WRITER_ID, 1, 1, EntityChange.ofDeletion(Scope.CANDIDATE, 7));
        Commit first = applyBatch(deletion);
        applyBatch(createBatch(UUID.randomUUID(), 0, 0, createWrite(7, 2)));

        assertThat(applyBatch(deletion)).isEqualTo(first);
        assertThat(first.outcomes()).containsExactly(ChangeOutcome.APPLIED_TO_EXISTING);
        assertThat(readRevision(7)).isEqualTo(2);
    }

    @Test
    void aBatchNeverOvertakesAPendingOneOrFollowsALaterOne() {
        ChangeBatch first = createBatch(WRITER_ID, 0, 0, createWrite(7, 1));
        assertThatThrownBy(() -> applyBatch(createBatch(WRITER_ID, 1, 0, createWrite(7, 2))))
                .hasMessage("a batch has sequence=1, expected 0");
        assertThat(readRevision(7)).isZero();

        applyBatch(createBatch(WRITER_ID, 2, 2, createWrite(7, 3)));

        assertThatThrownBy(() -> applyBatch(first)).hasMessage("a batch has sequence=0, expected 3");
        assertThat(readRevision(7)).isEqualTo(3);
    }

    @Test
    void anInvalidChangeFailsOnlyItsBatch() {
        EntityChange malformed = EntityChange.ofWrite(Scope.CANDIDATE, 8, new byte[] {1, 2, 3});

        assertThatThrownBy(() -> applyBatch(createBatch(WRITER_ID, 0, 0, createWrite(7, 1), malformed)))
                .hasMessageContaining("ends inside its header");
        applyBatch(createBatch(WRITER_ID, 1, 0, createWrite(9, 2)));

        assertThat(readRevision(7)).isZero();
        assertThat(readPage(0, 100).entities().decode())
                .containsExactly(RowTransition.ofUnspecified(new EntityKey(Scope.CANDIDATE, 9)));
    }

    @Test
    void theHistoryIsBoundedAndSaysWhenAReaderIsPastIt() {
        for (int sequence = 0; sequence < 15; sequence++) {
            applyBatch(createBatch(WRITER_ID, sequence, sequence, createWrite(sequence, 1)));
        }

        assertThat(readPage(4, 100).truncated()).isTrue();
        assertThat(readPage(5, 100).entities().decode()).hasSize(MAX_HISTORY_ENTITY_COUNT);
        assertThat(readPage(5, 3).lastIndex()).isEqualTo(8);
        assertThat(readPage(5, 3).readIndex()).isNull();
        assertThat(readPage(16, 3)).isEqualTo(new ChangePage(false, EncodedTransitions.EMPTY, 16, null));
    }

    @Test
    void readsAndDropsHistoryEntriesOfVersion1() {
        EntityKey key = new EntityKey(Scope.CANDIDATE, 7);
        applyBatch(createBatch(WRITER_ID, 0, 0, createWrite(7, 1)));
        Transaction transaction = new Transaction(database);
        transaction.writeValue(
                Keys.ofHistory(1),
                ByteBuffer.allocate(17).put((byte) 1).putLong(7).putLong(1).array());
        transaction.commit();
        for (int sequence = 1; sequence < MAX_HISTORY_ENTITY_COUNT; sequence++) {
            applyBatch(createBatch(WRITER_ID, sequence, sequence, createWrite(7, sequence + 1)));
        }

        assertThat(readPage(0, 2).entities().decode())
                .extracting(RowTransition::key, RowTransition::previousRevision, RowTransition::revision)
                .containsExactly(tuple(key, 0L, 0L), tuple(key, 1L, 2L));

        applyBatch(createBatch(UUID.randomUUID(), 0, 0, createWrite(8, 1)));

        assertThat(readPage(0, 100).truncated()).isTrue();
        assertThat(readPage(1, 100).entities().decode()).hasSize(MAX_HISTORY_ENTITY_COUNT);
    }

    @Test
    void forgetsAnIdleWriter() {
        applyBatch(createBatch(WRITER_ID, 0, 0, createWrite(7, 1)));
        byte[] writerKey = Keys.ofWriter(WRITER_ID);

        applyTick(WriterSessions.RETENTION.toMillis());
        assertThat(database.readValue(writerKey)).isNotNull();
        applyTick(WriterSessions.RETENTION.toMillis() + 1);

        assertThat(database.readValue(writerKey)).isNull();
        assertThat(database.readValue(Keys.ofResult(writerKey, 0))).isNull();
    }

    @Test
    void readsOmitEveryExpiredRowBeforeTheLogHasRemovedIt() {
        long[] ids = LongStream.range(0, 25_000).toArray();
        byte[] row = createWrite(0, 1).content().row();
        applyBatch(createBatch(
                WRITER_ID,
                0,
                0,
                Arrays.stream(ids)
                        .mapToObj(id -> EntityChange.ofWrite(
                                Scope.CANDIDATE, id, row, EntityChange.NO_EVENT_TIME, new long[] {9000}))
                        .toArray(EntityChange[]::new)));

        applyTick(8000);
        assertThat(Arrays.asList(readRows(ids).rows())).doesNotContainNull();
        assertThat(readRows(ids.length - 1, ids.length).ttlMillis()).containsExactly(1000, StoredEntity.NEVER);

        applyTick(9000);
        assertThat(Arrays.asList(readRows(ids).rows())).containsOnlyNulls();
        applier = new EntryApplier(database, MAX_HISTORY_ENTITY_COUNT, _ -> {});
        assertThat(Arrays.asList(readRows(ids).rows())).containsOnlyNulls();
        assertThat(readRevision(ids.length - 1)).isOne();

        applyTick(9500);
        applyTick(10_000);
        assertThat(readRevision(ids.length - 1)).isZero();
    }

    @Test
    void aShorterTtlIsAChangeOfItsGroupAlthoughTheValuesAreEqual() {
        byte[] row = createWrite(7, 2).content().row();
        applyBatch(createBatch(
                WRITER_ID,
                0,
                0,
                createWrite(7, 1),
                EntityChange.ofWrite(Scope.CANDIDATE, 7, row, EntityChange.NO_EVENT_TIME, new long[] {9000})));

        assertThat(readPage(0, 100).entities().decode().getLast().changedGroups())
                .containsExactly("topics");
    }

    @Test
    void conflictingCopyIsRefusedUnlessItsBatchHasApplied() {
        ChangeBatch conflicting = new ChangeBatch(WRITER_ID, 0, 0, ChangeBatch.CONFLICT_DEADLINE, List.of(), List.of());
        assertThatThrownBy(() -> applyBatch(conflicting)).hasFieldOrPropertyWithValue("code", Code.RESOURCE_EXHAUSTED);

        Commit commit = applyBatch(createBatch(WRITER_ID, 0, 0, createWrite(7, 1)));

        assertThat(readRevision(7)).isEqualTo(1);
        assertThat(applyBatch(conflicting)).isEqualTo(commit);
    }

    /** Allocations stand for the time, which depends on the machine. */
    @Test
    void repeatedChangesOfASmallGroupDoNotCopyALargeOneEachTime() {
        PackedGroup largeGroup = LargeGroups.createGroup("history", 8);
        byte[] largeRow = RowFormat.encode(1, List.of(largeGroup));
        applyBatch(new ChangeBatch(
                UUID.randomUUID(),
                0,
                0,
                List.of(largeGroup.layout().toJson()),
                List.of(EntityChange.ofWrite(Scope.CANDIDATE, 7, largeRow))));
        EntityChange[] writes = LongStream.rangeClosed(2, 300)
                .mapToObj(revision -> createWrite(7, revision))
                .toArray(EntityChange[]::new);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        applyBatch(createBatch(WRITER_ID, 0, 0, writes));

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(50L * largeRow.length);
        assertThat(readRevision(7)).isEqualTo(300);
    }

    @Test
    void deletionOfAnAbsentEntityEntersTheHistoryOnlyFromRuleVersion4() {
        for (int ruleVersion : new int[] {3, 4}) {
            ChangeBatch batch =
                    createBatch(UUID.randomUUID(), 0, 0, EntityChange.ofDeletion(Scope.CANDIDATE, ruleVersion, 1000));
            var _ = applier.applyEntry(
                    TermIndex.valueOf(1, ++lastIndex), new LogEntry(ruleVersion, 1000, List.of(batch)));
        }

        assertThat(readPage(0, 100).entities().decode())
                .extracting(transition -> transition.key().id())
                .containsExactly(4L);
    }

    private ShardReplica.Rows readRows(long... ids) {
        Scope[] scopes = new Scope[ids.length];
        Arrays.fill(scopes, Scope.CANDIDATE);
        try (ShardReader reader = applier.openReader()) {
            return reader.readRows(scopes, ids, Long.MAX_VALUE, new ReadIndex(lastIndex, 0), 0);
        }
    }

    private void applyTick(long timeMillis) {
        assertThat(applier.applyEntry(
                        TermIndex.valueOf(1, ++lastIndex), new LogEntry(ChangeRule.VERSION, timeMillis, List.of())))
                .isEmpty();
    }

    @CanIgnoreReturnValue
    private Commit applyBatch(ChangeBatch batch) {
        LogEntry entry = LogEntry.decode(
                ByteBuffer.wrap(LogEntry.encode(ChangeRule.VERSION, 0, ByteStrings.join(List.of(batch.encode())))));
        return BatchResults.decode(ByteBuffer.wrap(
                applier.applyEntry(TermIndex.valueOf(1, ++lastIndex), entry).getFirst()));
    }

    private long readRevision(long id) {
        StoredEntity entity = StoredEntity.decode(database.readValue(Keys.ofEntity(Scope.CANDIDATE, id)));
        return entity.hasRow() ? RowFormat.readRevision(entity.row()) : 0;
    }

    private ChangePage readPage(long afterIndex, int maxEntityCount) {
        return ChangeHistory.readPage(database, afterIndex, maxEntityCount, new ReadIndex(lastIndex, 0));
    }
}
