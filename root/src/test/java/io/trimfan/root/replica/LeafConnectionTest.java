package io.trimfan.root.replica;

import static io.trimfan.root.replica.WorkerFixture.SIGNATURE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.root.admission.LinkBacklog;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.ProtocolException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class LeafConnectionTest {
    private static final String ADDRESS = "p0-0";
    private static final long REQUEST_ID = 7;

    private final WorkerFixture worker = new WorkerFixture();
    private final RecordingListener listener = new RecordingListener();
    private final LeafConnection connection =
            new LeafConnection(worker.context, new LeafIdentity("", "p0", ADDRESS), _ -> {});

    @Test
    void leafHoldsRowsFromItsTableStatusUntilARejectionAndAgainAfterTheRetryDelay() {
        Signature candidateSignature = Signature.of(List.of(Feature.of("likes", Scope.CANDIDATE, ValueType.INT32)));
        sendRequest();
        assertThat(connection.hasResidentRows(candidateSignature, 0)).isFalse();
        connection.onMessage(new Message.TableStatus(Set.of(candidateSignature.getId()), List.of(), false), 0);
        assertThat(connection.hasResidentRows(candidateSignature, 0)).isTrue();

        connection.onMessage(new Message.Rejection(REQUEST_ID, Message.RejectionReason.ROWS_UNAVAILABLE), 0);

        assertThat(listener.outcomes).containsExactly(Message.RejectionReason.ROWS_UNAVAILABLE);
        assertThat(connection.hasResidentRows(candidateSignature, LeafConnection.ROW_RETRY_NANOS - 1))
                .isFalse();
        assertThat(connection.hasResidentRows(candidateSignature, LeafConnection.ROW_RETRY_NANOS))
                .isTrue();
    }

    @ParameterizedTest
    @MethodSource("listInvalidAnswers")
    void invalidAnswerLeavesRequestToFailOver(Message answer) {
        sendRequest();

        assertThatThrownBy(() -> connection.onMessage(answer, 0)).isInstanceOf(ProtocolException.class);
        connection.onClose(null);

        assertThat(listener.outcomes).containsExactly(Reason.UNAVAILABLE);
    }

    static List<Message> listInvalidAnswers() {
        return List.of(
                createReply(REQUEST_ID + 1, SIGNATURE.getId(), 1),
                createReply(REQUEST_ID, new SignatureId(1, 2), 1),
                createReply(REQUEST_ID, SIGNATURE.getId(), 2),
                new Message.ObsoleteAnswer(REQUEST_ID));
    }

    @Test
    void onlyFirstAnnouncementIsAcknowledged() {
        sendRequest();
        connection.onMessage(new Message.Announcement(2, "click", "v2", SIGNATURE), 0);

        assertThat(worker.links.get(ADDRESS).getMessages())
                .filteredOn(new Message.Acknowledgement("r0", 1)::equals)
                .hasSize(1);
    }

    @Test
    void silentLeafIsClosedAfterTimeout() {
        sendRequest();
        connection.checkLiveness(LeafConnection.SILENCE_TIMEOUT_NANOS, 0);
        assertThat(listener.outcomes).isEmpty();

        connection.checkLiveness(LeafConnection.SILENCE_TIMEOUT_NANOS + 1, 0);

        assertThat(listener.outcomes).containsExactly(Reason.UNAVAILABLE);
        assertThat(worker.links.get(ADDRESS).isClosed()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, 3000", "50, 100"})
    void idleConnectionGetsHeartbeat(long latencyMillis, long intervalMillis) {
        sendRequest();
        worker.scheduler.advanceToMillis(latencyMillis);
        connection.onMessage(createReply(REQUEST_ID, SIGNATURE.getId(), 1), 0);
        long dueNanos = worker.scheduler.getNanoTime() + MILLISECONDS.toNanos(intervalMillis) + 1;
        connection.checkLiveness(dueNanos - 1, 0);
        connection.checkLiveness(dueNanos, 0);

        assertThat(worker.links.get(ADDRESS).getLatest(Message.Ping.class).sentNanos())
                .isEqualTo(dueNanos);
    }

    @Test
    void framesOfAStalledLeafLeaveTheLinkBacklogBeforeItCausesRefusals() {
        sendRequest();
        LinkBacklog backlog = worker.context.admission().getLinkBacklog();
        assertThat(backlog.getBacklogBytes()).isPositive();

        connection.checkLiveness(worker.scheduler.getNanoTime() + MILLISECONDS.toNanos(50), 0);

        assertThat(backlog.getBacklogBytes()).isZero();
    }

    private void sendRequest() {
        worker.connections.put(ADDRESS, connection);
        worker.acceptConnection(ADDRESS, Message.MAX_PROTOCOL_VERSION);
        var _ = connection.sendRequest(WorkerFixture.createRequest(REQUEST_ID), SIGNATURE, listener);
    }

    private static ScoreReply createReply(long requestId, SignatureId signatureId, int scoreCount) {
        return new ScoreReply(requestId, "click", "v1", signatureId, new float[scoreCount]);
    }
}
