package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.reuse.ReusePayload;
import io.trimfan.root.metrics.AttemptKind;
import io.trimfan.root.metrics.VersionMetrics;
import io.trimfan.root.replica.AttemptListener;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.replica.ReuseBudget;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.CacheQuery;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Payload;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Gets one attempt's features to its leaf. Plain, that is one frame of columns. With row reuse it is a cache query, and
 * then a frame with the rows that the leaf lacks.
 */
final class Transfer {
    /** Fewer rows do not save enough bytes to be worth a round trip. */
    private static final int MIN_REUSE_CANDIDATE_COUNT = 32;

    private final FanOut fanOut;
    private final PayloadFactory payloads;
    private final LeafConnection connection;
    private final Signature signature;
    private final AttemptListener listener;
    private final VersionMetrics metrics;
    private @Nullable PayloadContent content;
    private PayloadFactory.@Nullable ReusableRows reusable;
    private boolean firstRouting;
    private int reuseBytes;
    private double reuseCreditBytes;

    Transfer(
            FanOut fanOut, LeafConnection connection, AttemptKind kind, Signature signature, AttemptListener listener) {
        this.fanOut = fanOut;
        this.connection = connection;
        this.signature = signature;
        this.listener = listener;
        payloads = fanOut.getPayloads();
        firstRouting = kind == AttemptKind.FIRST;
        Announcement announcement = requireNonNull(connection.getAnnouncement());
        metrics = fanOut.getContext().metrics().getVersionMetrics(announcement.model(), announcement.version());
        metrics.recordAttempt(kind);
    }

    PayloadContent getContent() {
        return requireNonNull(content);
    }

    /** Sends the first frame. With {@code untrimmed}, it has every feature. */
    void start(boolean untrimmed) {
        EngineSettings settings = fanOut.getContext().settings();
        if (untrimmed || !settings.trimming()) {
            sendColumns(payloads.selectUnion(fanOut.getContext().view().getUnionSignature(), signature));
            return;
        }
        int candidateCount = fanOut.getInput().snapshot().getCandidateCount();
        if (settings.rowReuse().isEnabled(connection.isLocal())
                && candidateCount >= MIN_REUSE_CANDIDATE_COUNT
                && connection.getReuseBudget().isReuseAffordable(candidateCount)) {
            reusable = payloads.findReusableRows(signature);
        }
        if (reusable == null
                || !ReuseBudget.canSaveBytes(candidateCount, reusable.content().requiredBytes())) {
            sendColumns(signature);
        } else {
            content = reusable.content();
            CacheQuery query = new CacheQuery(fanOut.getInput().requestId(), signature.getId(), payloads.buildQuery());
            long sentNanos = fanOut.getNanoTime();
            reuseBytes = connection.sendQuery(query, signature, listener);
            recordFrame(sentNanos, reuseBytes, 0);
        }
    }

    void sendMissingRows(BitSet indexes) {
        if (reusable == null) {
            // A row was evicted after the query, or its hash collided. That is rare unless the leaf's cache is too
            // small.
            connection.getReuseBudget().recordFailure(reuseBytes, reuseCreditBytes);
            sendColumns(signature);
            return;
        }
        ReusePayload rows = reusable.rows();
        reusable = null;
        reuseBytes += sendRequest(signature, true, payloads.buildRows(rows, rows.toRows(indexes)));
        reuseCreditBytes = connection
                .getReuseBudget()
                .recordTransfer(reuseBytes, getContent().requiredBytes());
    }

    private void sendColumns(Signature payloadSignature) {
        content = payloads.describeColumns(signature);
        Payload payload = payloads.buildColumns(payloadSignature);
        if (!payloadSignature.equals(signature)) {
            recordFrame(fanOut.getNanoTime(), connection.defineUnion(payloadSignature), 0);
        }
        sendRequest(payloadSignature, false, payload);
        connection.getReuseBudget().recordTransfer(content.requiredBytes(), content.requiredBytes());
    }

    @CanIgnoreReturnValue
    private int sendRequest(Signature payloadSignature, boolean reusesRows, Payload payload) {
        FanOut.Input input = fanOut.getInput();
        long sentNanos = fanOut.getNanoTime();
        int timeoutMicros =
                Math.clamp(NANOSECONDS.toMicros(input.responseDueNanos() - sentNanos), 0, Integer.MAX_VALUE);
        int requiredBytes = firstRouting ? getContent().requiredBytes() : 0;
        firstRouting = false;
        ScoreRequest request = new ScoreRequest(
                input.requestId(),
                payloadSignature.getId(),
                reusesRows,
                sentNanos,
                timeoutMicros,
                getContent().rowCount(),
                requiredBytes,
                payload);
        int length = connection.sendRequest(request, payloadSignature, listener);
        recordFrame(sentNanos, length, requiredBytes);
        return length;
    }

    private void recordFrame(long sentNanos, int length, int requiredBytes) {
        metrics.recordFrame(length, requiredBytes);
        fanOut.recordFrame(sentNanos, length, requiredBytes);
    }
}
