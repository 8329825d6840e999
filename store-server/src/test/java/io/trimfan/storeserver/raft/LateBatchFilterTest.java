package io.trimfan.storeserver.raft;

import static io.trimfan.core.change.ChangeBatch.CONFLICT_DEADLINE;
import static io.trimfan.core.change.ChangeBatch.LIFETIME_MILLIS;
import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.core.feature.Scope.USER;
import static io.trimfan.storeserver.raft.LateBatchFilter.MAX_UNCHECKED_DELAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityChange;
import io.trimfan.storeserver.TestRows;
import io.trimfan.storeserver.state.ByteStrings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class LateBatchFilterTest {
    private static final UUID WRITER_ID = new UUID(1, 1);
    private static final UUID OTHER_WRITER_ID = new UUID(2, 2);
    private static final long SENT_MILLIS = 1_000_000;
    private static final long LATE_MILLIS = SENT_MILLIS + 1000;

    private final LateBatchFilter filter = new LateBatchFilter();
    private final ChangeBatch delayedBatch =
            createBatch(WRITER_ID, SENT_MILLIS, TestRows.createWrite(9, 1), TestRows.createWrite(7, 1));
    private long term = 1;

    @BeforeEach
    void startTerm() {
        assertThat(filterBatches(0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {MAX_UNCHECKED_DELAY_MILLIS + 1, LIFETIME_MILLIS})
    void lateBatchIsRefusedAfterAnotherWritersChange(long delayMillis) {
        appendChange(OTHER_WRITER_ID, SENT_MILLIS, EntityChange.ofDeletion(CANDIDATE, 7));

        assertThat(filterBatches(SENT_MILLIS + delayMillis, delayedBatch))
                .containsExactly(new ChangeBatch(WRITER_ID, 3, 2, CONFLICT_DEADLINE, List.of(), List.of()));
    }

    @Test
    @ExpectedToFail("K305: a batch that is at most 100 ms late is not checked")
    void slightlyLateBatchIsRefusedAfterAnotherWritersChange() {
        appendChange(OTHER_WRITER_ID, SENT_MILLIS + 50, TestRows.createWrite(7, 2));

        assertThat(isRefused(SENT_MILLIS + MAX_UNCHECKED_DELAY_MILLIS, delayedBatch))
                .isTrue();
    }

    @Test
    void lateBatchIsAcceptedAfterUnrelatedChanges() {
        appendChange(OTHER_WRITER_ID, SENT_MILLIS - 1, TestRows.createWrite(7, 2));
        appendChange(OTHER_WRITER_ID, SENT_MILLIS + 1, TestRows.createWrite(8, 2));
        appendChange(OTHER_WRITER_ID, SENT_MILLIS + 2, EntityChange.ofDeletion(USER, 7));
        appendChange(WRITER_ID, SENT_MILLIS + 3, TestRows.createWrite(7, 2));

        assertThat(isRefused(LATE_MILLIS, delayedBatch)).isFalse();
    }

    @Test
    void refusalChangesNoOtherBatchOfItsEntry() {
        ChangeBatch earlier = createBatch(OTHER_WRITER_ID, LATE_MILLIS, TestRows.createWrite(7, 2));
        ChangeBatch later = createBatch(new UUID(3, 3), SENT_MILLIS, TestRows.createWrite(9, 2));
        ChangeBatch withoutDeadline = TestRows.createBatch(new UUID(4, 4), 0, 0, TestRows.createWrite(7, 3));

        List<ChangeBatch> batches = filterBatches(LATE_MILLIS, earlier, delayedBatch, later, withoutDeadline);

        assertThat(batches.get(1).deadlineMillis()).isEqualTo(CONFLICT_DEADLINE);
        assertThat(List.of(batches.get(0), batches.get(2), batches.get(3)))
                .usingRecursiveComparison()
                .isEqualTo(List.of(earlier, later, withoutDeadline));
    }

    @Test
    void newLeaderRefusesLateBatchesFromBeforeItsTerm() {
        term++;
        assertThat(filterBatches(SENT_MILLIS + 1)).isEmpty();

        assertThat(isRefused(LATE_MILLIS, delayedBatch)).isTrue();
        assertThat(isRefused(LATE_MILLIS, createBatch(WRITER_ID, SENT_MILLIS + 2, TestRows.createWrite(7, 1))))
                .isFalse();
    }

    private static ChangeBatch createBatch(UUID writerId, long sentMillis, EntityChange... changes) {
        return new ChangeBatch(writerId, 3, 2, sentMillis + LIFETIME_MILLIS, List.of(), List.of(changes));
    }

    private void appendChange(UUID writerId, long commitMillis, EntityChange change) {
        assertThat(isRefused(commitMillis, createBatch(writerId, commitMillis, change)))
                .isFalse();
    }

    private boolean isRefused(long commitMillis, ChangeBatch batch) {
        return filterBatches(commitMillis, batch).getFirst().deadlineMillis() == CONFLICT_DEADLINE;
    }

    private List<ChangeBatch> filterBatches(long commitMillis, ChangeBatch... batches) {
        byte[] joinedBatches =
                ByteStrings.join(Stream.of(batches).map(ChangeBatch::encode).toList());
        return ByteStrings.split(ByteBuffer.wrap(filter.filterBatches(term, commitMillis, joinedBatches))).stream()
                .map(ChangeBatch::decode)
                .toList();
    }
}
