package io.trimfan.root.engine;

import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.root.metrics.Stage;
import io.trimfan.root.replica.AttemptListener;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Scheduler;
import java.util.HashSet;
import java.util.Set;

/** Builds and sends the frames of one fan-out, and counts their bytes. */
final class FrameSender {
    /** A frame that has left. */
    record SentFrame(PayloadContent content, int payloadSize, long sentNanos) {}

    private final RootMetrics metrics;
    private final Scheduler scheduler;
    private final FanOutInput input;

    private long firstSendNanos;
    private long buildNanos;
    private long sentBytes;
    private long requiredBytes;
    private final Set<String> routedLeafIds = new HashSet<>();
    private long routedHeaderBytes;

    FrameSender(RootMetrics metrics, Scheduler scheduler, FanOutInput input) {
        this.metrics = metrics;
        this.scheduler = scheduler;
        this.input = input;
    }

    /**
     * Sends {@code body} for the version {@code target}, whose building began at {@code startNanos}. With {@code
     * firstRouting}, the frame counts towards the leaf's required bytes. Unless it {@code expires}, the leaf scores it however late it is.
     */
    SentFrame sendFrame(
            LeafConnection connection,
            Announcement target,
            PayloadFactory.Body body,
            boolean firstRouting,
            boolean expires,
            long startNanos,
            AttemptListener listener) {
        long sentNanos = scheduler.getNanoTime();
        buildNanos += sentNanos - startNanos;
        firstSendNanos = sentBytes == 0 ? sentNanos : firstSendNanos;
        int frameRequiredBytes = firstRouting ? body.content().requiredBytes() : 0;
        ScoreRequest request = new ScoreRequest(
                input.requestId(),
                body.signature().getId(),
                target.versionId(),
                body.form() == FrameForm.RESIDENT,
                sentNanos,
                expires ? connection.computeTimeoutMicros(input.responseDueNanos() - sentNanos) : Integer.MAX_VALUE,
                body.content().rowCount(),
                frameRequiredBytes,
                body.payload());
        int length = body.signature().equals(target.signature()) ? 0 : connection.defineUnion(body.signature());
        length += connection.sendRequest(request, body.signature(), listener);
        sentBytes += length;
        if (firstRouting && routedLeafIds.add(connection.getLeafId())) {
            routedHeaderBytes += length - body.payload().getSize();
        }
        metrics.getVersionMetrics(target.model(), target.version()).recordSentBytes(length);
        return new SentFrame(body.content(), body.payload().getSize(), sentNanos);
    }

    /** Counts the required bytes of a request's first routing to {@code target}, once its attempt has ended. */
    void recordRequiredBytes(Announcement target, int byteCount) {
        requiredBytes += byteCount;
        metrics.getVersionMetrics(target.model(), target.version()).recordRequiredBytes(byteCount);
    }

    long getSentBytes() {
        return sentBytes;
    }

    /** Records the totals of a fan-out that began at {@code startNanos}. */
    void recordTotals(long startNanos, FeatureSnapshot snapshot) {
        if (sentBytes > 0) {
            metrics.recordStage(Stage.FIRST_SEND, firstSendNanos - startNanos);
        }
        metrics.recordStage(Stage.PROJECTION, buildNanos);
        // Trimming saves nothing on a partition that got no frame.
        metrics.recordBytes(
                sentBytes, requiredBytes, snapshot.estimateStoredBytes() * routedLeafIds.size() + routedHeaderBytes);
    }
}
