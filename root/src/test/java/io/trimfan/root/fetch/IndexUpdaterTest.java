package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.RowShape;
import io.trimfan.resident.index.ResidentIndex;
import io.trimfan.resident.index.ResidentRows;
import io.trimfan.transport.ManualScheduler;
import io.trimfan.transport.Message.TableStatus;
import io.trimfan.transport.StreamPosition;
import io.trimfan.transport.TablePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The root has written revision 2 of a row at 1 s, and its index has that revision from 1.6 s. */
class IndexUpdaterTest {
    private static final long ID = 7;
    private static final long NOT_RESIDENT = 0;

    private final ManualScheduler scheduler = new ManualScheduler();
    private final ResidentIndex index = new ResidentIndex(10, 0);
    private final IndexBatches batches = new IndexBatches();
    private final IndexUpdater updater = new IndexUpdater(index, batches, scheduler);

    @BeforeEach
    void writeRow() {
        updater.onOrdinalCount(10);
        updater.onEntries(createBlock(1), 1);
        endBatch(0);
        scheduler.advanceToMillis(1000);
        index.recordWrites(new long[] {ID}, scheduler.getNanoTime());
        scheduler.advanceToMillis(1200);
        updater.onEntries(createBlock(2), 1);
        endBatch(1100);
    }

    @Test
    void batchIsAppliedAfterTheDelay() {
        assertThat(getRevisionAt(1599)).isEqualTo(NOT_RESIDENT);
        assertThat(getRevisionAt(1600)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void olderRowOfAnotherPublisherDoesNotUndoTheWrite(int batchMillis) {
        scheduler.advanceToMillis(2000);
        updater.onEntries(createBlock(1), 1);
        assertThat(getRevisionAt(2000 + batchMillis)).isEqualTo(2);

        endBatch(900);

        assertThat(getRevisionAt(2400 + batchMillis)).isEqualTo(NOT_RESIDENT);
    }

    @Test
    void keysOmitSupersededRowsAndOrdinalsWithAWaitingEntry() {
        assertThat(listKeyRevisions()).containsExactly(1L);
        scheduler.advanceToMillis(1600);
        assertThat(listKeyRevisions()).containsExactly(2L);

        updater.onEntries(createBlock(2), 1);
        assertThat(listKeyRevisions()).isEmpty();
        endBatch(1500);
        assertThat(listKeyRevisions()).isEmpty();
    }

    @Test
    void batchThatIsTooLargeToWaitMakesTheIndexUnusableUntilItsEnd() {
        scheduler.advanceToMillis(2000);
        IndexBlock block = createBlock(3);
        for (int count = 0; count < IndexUpdater.MAX_PENDING_ENTRY_COUNT; count++) {
            updater.onEntries(block, 1);
        }
        assertThat(getRevisionAt(2000)).isEqualTo(2);
        updater.onEntries(block, 1);
        assertThat(getRevisionAt(3000)).isEqualTo(NOT_RESIDENT);

        endBatch(2900);

        assertThat(getRevisionAt(3400)).isEqualTo(3);
    }

    @Test
    void entriesOfAnOutdatedIndexDoNotWaitAndAreNotUsedBeforeTheDelay() {
        scheduler.advanceToMillis(40_000);
        updater.onEntries(createBlock(3), 1);
        updater.onEntries(
                new IndexBlock(new int[] {3}, new long[1], new long[1], new RowShape[1], new int[1], new long[1]), 1);
        assertThat(index.getRowCount()).isZero();

        updater.onEntries(createBlock(4), 1);
        endBatch(39_900);

        assertThat(getRevisionAt(40_399)).isEqualTo(NOT_RESIDENT);
        assertThat(getRevisionAt(40_400)).isEqualTo(4);
    }

    @Test
    void batchWaitsForALaggingLeaf() {
        startSecondBatch(false);
        assertThat(getRevisionAt(2300)).isEqualTo(2);

        reportLeafBatch(2, false);

        assertThat(getRevisionAt(2330)).isEqualTo(3);
    }

    @Test
    void batchWaitsForALaggingLeafOnlyUntilTheProofReachesItsAgeLimit() {
        startSecondBatch(false);

        assertThat(getRevisionAt(2599)).isEqualTo(2);
        assertThat(getRevisionAt(2600)).isEqualTo(3);
    }

    @Test
    void batchDoesNotWaitForALeafWhoseStreamIsPaused() {
        startSecondBatch(true);

        assertThat(getRevisionAt(2100)).isEqualTo(3);
    }

    /** Revision 3 arrives at 1.7 s, in a batch that a leaf lacks. */
    private void startSecondBatch(boolean isLeafPaused) {
        scheduler.advanceToMillis(1700);
        updater.onEntries(createBlock(3), 2);
        updater.onBatchEnd(new long[] {MILLISECONDS.toNanos(1600)}, createPosition(2));
        reportLeafBatch(1, isLeafPaused);
    }

    private void reportLeafBatch(int batch, boolean isPaused) {
        TablePosition table = new TablePosition(createPosition(batch), 0, batch);
        batches.recordTableStatus("leaf", new TableStatus(Set.of(), List.of(table), isPaused), scheduler.getNanoTime());
    }

    private List<Long> listKeyRevisions() {
        List<Long> revisions = new ArrayList<>();
        updater.visitKeys(0, 10, (_, _, revision) -> revisions.add(revision));
        return revisions;
    }

    private static StreamPosition createPosition(int batch) {
        return new StreamPosition(Map.of(1L, batch));
    }

    private void endBatch(long provenMillis) {
        updater.onBatchEnd(new long[] {MILLISECONDS.toNanos(provenMillis)}, StreamPosition.NONE);
    }

    private long getRevisionAt(long millis) {
        scheduler.advanceToMillis(millis);
        ResidentRows rows = index.lookUpRows(new long[] {ID}, List.of(), scheduler.getNanoTime());
        return rows.getResidentCount() == 0
                ? NOT_RESIDENT
                : rows.addOtherRows(FetchedRows.ofFailure(rows.listOtherIds())).getRevision(0);
    }

    private static IndexBlock createBlock(int revision) {
        return new IndexBlock(
                new int[] {revision},
                new long[] {ID},
                new long[] {revision},
                new RowShape[] {new RowShape(TestRows.createRow(revision, 8).getLayouts())},
                new int[] {8},
                new long[] {IndexBlock.NEVER});
    }
}
