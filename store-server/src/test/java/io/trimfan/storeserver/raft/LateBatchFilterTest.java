package io.trimfan.storeserver.raft;

import static io.trimfan.core.change.ChangeBatch.CONFLICT_DEADLINE;
import static io.trimfan.core.change.ChangeBatch.LIFETIME_MILLIS;
import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.core.feature.Scope.USER;
import static io.trimfan.storeserver.raft.LateBatchFilter.CLOCK_MARGIN_MILLIS;
import static io.trimfan.storeserver.raft.LateBatchFilter.MAX_UNPROBED_DELAY_MILLIS;
import static io.trimfan.storeserver.raft.LateBatchFilter.MAX_WAITING_COUNT;
import static io.trimfan.storeserver.raft.LateBatchFilter.PROBE_TIMEOUT;
import static io.trimfan.storeserver.raft.LateBatchFilter.SLOW_PROBE_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityChange;
import io.trimfan.storeserver.TestRows;
import io.trimfan.storeserver.TestStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LateBatchFilterTest {
    private static final UUID WRITER_ID = new UUID(1, 1);
    private static final UUID OTHER_WRITER_ID = new UUID(2, 2);
    private static final long SENT_MILLIS = 1_000_000;
    private static final long LATE_MILLIS = SENT_MILLIS + 1000;
    private static final ChangeBatch REFUSAL =
            new ChangeBatch(WRITER_ID, 3, 2, CONFLICT_DEADLINE, List.of(), List.of());

    private final LateBatchFilter filter = new LateBatchFilter();
    private final ChangeBatch delayedBatch =
            createBatch(WRITER_ID, SENT_MILLIS, TestRows.createWrite(9, 1), TestRows.createWrite(7, 1));
    private final List<CompletableFuture<Boolean>> probes = new ArrayList<>();
    private final List<Duration> probeTimeouts = new ArrayList<>();
    private long term = 1;

    @BeforeEach
    void startTerm() {
        assertThat(filterBatches(0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {MAX_UNPROBED_DELAY_MILLIS + 1, LIFETIME_MILLIS})
    void lateBatchIsRefusedAfterAnotherWritersChange(long delayMillis) {
        appendChange(OTHER_WRITER_ID, SENT_MILLIS, EntityChange.ofDeletion(CANDIDATE, 7));

        assertThat(filterBatches(SENT_MILLIS + delayMillis, delayedBatch)).containsExactly(REFUSAL);
    }

    @ParameterizedTest
    @ValueSource(longs = {50, MAX_UNPROBED_DELAY_MILLIS, LIFETIME_MILLIS})
    void slightlyLateBatchIsRefusedAfterAnotherWritersChange(long delayMillis) {
        appendChange(OTHER_WRITER_ID, SENT_MILLIS + 50, TestRows.createWrite(7, 2));
        addProbedBatch(SENT_MILLIS + delayMillis, delayedBatch);
        assertThat(filterBatches(SENT_MILLIS + delayMillis)).isEmpty();

        probes.getFirst().completeExceptionally(new IOException("the sender is dead"));

        assertThat(filterBatches(SENT_MILLIS + delayMillis)).containsExactly(REFUSAL);
    }

    @Test
    void batchOfALiveSenderIsAcceptedBeforeTheLaterChangesOfItsEntitiesAndWriter() {
        ChangeBatch sameEntity = TestRows.createBatch(new UUID(3, 3), 0, 0, TestRows.createWrite(9, 3));
        ChangeBatch sameWriter = createBatch(WRITER_ID, LATE_MILLIS, TestRows.createWrite(5, 1));
        ChangeBatch followsSameWriter = TestRows.createBatch(new UUID(4, 4), 0, 0, TestRows.createWrite(5, 2));
        ChangeBatch unrelated = createBatch(OTHER_WRITER_ID, LATE_MILLIS, TestRows.createWrite(8, 2));
        appendChange(OTHER_WRITER_ID, SENT_MILLIS + 50, TestRows.createWrite(7, 2));
        addProbedBatch(LATE_MILLIS, delayedBatch);
        assertThat(filterBatches(LATE_MILLIS, sameEntity, sameWriter, followsSameWriter, unrelated))
                .usingRecursiveComparison()
                .isEqualTo(List.of(unrelated));

        probes.getFirst().complete(true);

        assertThat(filterBatches(LATE_MILLIS))
                .usingRecursiveComparison()
                .isEqualTo(List.of(delayedBatch, sameEntity, sameWriter, followsSameWriter));
    }

    @Test
    void senderIsProbedOnlyIfAChangeMayFollowItsSendTime() {
        appendChange(OTHER_WRITER_ID, SENT_MILLIS - CLOCK_MARGIN_MILLIS - 1, TestRows.createWrite(7, 2));
        appendChange(OTHER_WRITER_ID, SENT_MILLIS - CLOCK_MARGIN_MILLIS, TestRows.createWrite(8, 2));

        addProbedBatch(LATE_MILLIS, delayedBatch);
        assertThat(probes).isEmpty();
        addProbedBatch(LATE_MILLIS, createBatch(WRITER_ID, SENT_MILLIS, TestRows.createWrite(8, 1)));
        assertThat(probes).hasSize(1);
        // This one conflicts only with a batch that is not yet in the log.
        addProbedBatch(LATE_MILLIS, createBatch(OTHER_WRITER_ID, LATE_MILLIS, TestRows.createWrite(9, 2)));
        assertThat(probes).hasSize(2);
    }

    @Test
    void silentSenderIsRefusedAndItsNextProbeHasALongerTimeout() {
        appendChange(OTHER_WRITER_ID, SENT_MILLIS, TestRows.createWrite(7, 2));

        assertThat(filter.addBatch(term, LATE_MILLIS, new ProposedBatch(delayedBatch.encode(), this::failAfterTimeout)))
                .succeedsWithin(TestStore.TIMEOUT);
        assertThat(filterBatches(LATE_MILLIS)).containsExactly(REFUSAL);
        addProbedBatch(LATE_MILLIS, delayedBatch);

        assertThat(probeTimeouts).containsExactly(PROBE_TIMEOUT, SLOW_PROBE_TIMEOUT);
    }

    @Test
    void answerFromAnEarlierTermDoesNotCount() {
        appendChange(OTHER_WRITER_ID, SENT_MILLIS, TestRows.createWrite(7, 2));
        addProbedBatch(LATE_MILLIS, delayedBatch);
        probes.getFirst().complete(true);

        term++;

        assertThat(filterBatches(LATE_MILLIS)).containsExactly(REFUSAL);
    }

    @Test
    void batchIsRefusedInsteadOfWaitingPastTheLimit() {
        ChangeBatch unrelated = createBatch(OTHER_WRITER_ID, LATE_MILLIS, TestRows.createWrite(8, 2));
        appendChange(OTHER_WRITER_ID, SENT_MILLIS, TestRows.createWrite(7, 2));
        for (int count = 0; count <= MAX_WAITING_COUNT; count++) {
            addProbedBatch(LATE_MILLIS, delayedBatch);
        }

        assertThat(probes).hasSize(MAX_WAITING_COUNT);
        assertThat(filterBatches(LATE_MILLIS, unrelated))
                .usingRecursiveComparison()
                .isEqualTo(List.of(REFUSAL, unrelated));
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
        for (ChangeBatch batch : batches) {
            var _ = filter.addBatch(term, commitMillis, new ProposedBatch(batch.encode(), null));
        }
        return filter.takeReadyBatches(term, commitMillis).stream()
                .map(batch -> ChangeBatch.decode(ByteBuffer.wrap(batch.bytes())))
                .toList();
    }

    private void addProbedBatch(long nowMillis, ChangeBatch batch) {
        var _ = filter.addBatch(term, nowMillis, new ProposedBatch(batch.encode(), timeout -> {
            probeTimeouts.add(timeout);
            probes.add(new CompletableFuture<>());
            return probes.getLast();
        }));
    }

    private CompletableFuture<?> failAfterTimeout(Duration timeout) {
        probeTimeouts.add(timeout);
        return new CompletableFuture<>().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }
}
