package io.trimfan.root.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.transport.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PendingRequestsTest {
    private final PendingRequests requests = new PendingRequests();
    private final RecordingListener first = new RecordingListener();
    private final RecordingListener second = new RecordingListener();
    private final List<AttemptListener> completedListeners = new ArrayList<>();

    @Test
    void framesOfOneRequestCompleteInOrder() {
        addEntry(1, first);
        addEntry(1, second);
        requests.completeOldest(1, completedListeners::add);
        requests.completeOldest(1, completedListeners::add);

        assertThat(completedListeners).containsExactly(first, second);
        assertThatThrownBy(() -> requests.getOldest(1)).isInstanceOf(ProtocolException.class);
    }

    @Test
    void answerOutOfOrderRemovesNoEntry() {
        addEntry(1, first);
        addEntry(2, second);

        assertThatThrownBy(() -> requests.completeOldest(2, completedListeners::add))
                .isInstanceOf(ProtocolException.class);
        assertThat(requests.getCount()).isEqualTo(2);
    }

    @Test
    void abandonedEntryConsumesItsAnswerWithoutCallback() {
        addEntry(1, first);
        addEntry(2, second);
        requests.abandonEntries(first);
        requests.completeOldest(1, completedListeners::add);
        requests.completeOldest(2, completedListeners::add);

        assertThat(completedListeners).containsExactly(second);
    }

    @Test
    void failureReachesEachRemainingListenerOnce() {
        addEntry(1, first);
        addEntry(2, second);
        requests.abandonEntries(first);
        requests.failAll(Reason.UNAVAILABLE);
        requests.failAll(Reason.UNAVAILABLE);

        assertThat(first.outcomes).isEmpty();
        assertThat(second.outcomes).containsExactly(Reason.UNAVAILABLE);
    }

    @Test
    void abandonedEntriesCountTowardsLimit() {
        LongStream.range(0, 1023).forEach(requestId -> addEntry(requestId, first));
        requests.abandonEntries(first);
        assertThat(requests.isFull()).isFalse();
        addEntry(1023, second);
        assertThat(requests.isFull()).isTrue();
    }

    private void addEntry(long requestId, AttemptListener listener) {
        requests.addEntry(
                new PendingRequests.Entry(WorkerFixture.createRequest(requestId), 100, WorkerFixture.SIGNATURE),
                listener);
    }
}
