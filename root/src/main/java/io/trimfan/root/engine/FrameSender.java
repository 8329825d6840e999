package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.root.metrics.AttemptKind;
import io.trimfan.root.metrics.Stage;
import io.trimfan.root.replica.AttemptListener;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Payload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the frames of one snapshot, sends them, and counts their bytes. */
final class FrameSender {
    private record SharedPayload(Signature signature, Payload payload) {}

    private record Requirement(Signature signature, int rowCount, int requiredBytes, List<Unscored> unscored) {}

    private final EngineContext context;
    private final Lane lane;
    private final FanOut.Input input;
    private @Nullable Requirement latestRequirement;
    private @Nullable SharedPayload latestPayload;
    private boolean sharing;
    private long sentBytes;
    private long requiredBytes;
    private long projectionNanos;
    private long firstSendNanos;

    FrameSender(EngineContext context, Lane lane, FanOut.Input input) {
        this.context = context;
        this.lane = lane;
        this.input = input;
    }

    /** Runs {@code sends}, during which consecutive frames of one signature share a payload. */
    void sharePayloads(Runnable sends) {
        sharing = true;
        try {
            sends.run();
        } finally {
            sharing = false;
            releasePayload();
        }
    }

    /** Sends what {@code signature} reads, or every feature if {@code untrimmed}. Returns null if that is too large. */
    @Nullable
    SentFrame sendFrame(
            LeafConnection connection,
            AttemptKind kind,
            Signature signature,
            boolean untrimmed,
            AttemptListener listener) {
        long startNanos = lane.scheduler().getNanoTime();
        Requirement requirement;
        SharedPayload payload;
        try {
            requirement = measureRequirement(signature);
            payload = buildPayload(untrimmed || !context.settings().trimming() ? selectUnion(requirement) : signature);
        } catch (TrimfanException e) {
            if (e.getCode() == Code.TOO_LARGE) {
                return null;
            }
            throw e;
        }
        long sentNanos = lane.scheduler().getNanoTime();
        projectionNanos += sentNanos - startNanos;
        if (sentBytes == 0) {
            firstSendNanos = sentNanos;
        }

        Announcement announcement = requireNonNull(connection.getAnnouncement());
        int timeoutMicros =
                Math.clamp(NANOSECONDS.toMicros(input.responseDueNanos() - sentNanos), 0, Integer.MAX_VALUE);
        int firstRoutedBytes = kind == AttemptKind.FIRST ? requirement.requiredBytes : 0;
        int length = payload.signature.equals(signature) ? 0 : connection.defineUnion(payload.signature);
        length += connection.sendRequest(
                new ScoreRequest(
                        input.requestId(),
                        payload.signature.getId(),
                        sentNanos,
                        timeoutMicros,
                        requirement.rowCount,
                        firstRoutedBytes,
                        payload.payload),
                payload.signature,
                listener);
        if (!sharing) {
            releasePayload();
        }
        sentBytes += length;
        requiredBytes += firstRoutedBytes;
        context.metrics()
                .getVersionMetrics(announcement.model(), announcement.version())
                .recordAttempt(kind, length, requirement.requiredBytes);
        return new SentFrame(sentNanos, requirement.requiredBytes, requirement.unscored);
    }

    void recordStages(long fetchEndNanos, long lastSendNanos) {
        context.metrics().recordStage(Stage.FIRST_SEND, firstSendNanos - fetchEndNanos);
        context.metrics().recordStage(Stage.LAST_SEND, lastSendNanos - fetchEndNanos);
        context.metrics().recordStage(Stage.PROJECTION, projectionNanos);
    }

    void recordBytes(int partitionCount) {
        long rowBytes = sumRowBytes(input.snapshot().user())
                + sumRowBytes(input.snapshot().candidates());
        context.metrics().recordBytes(sentBytes, requiredBytes, rowBytes * partitionCount);
    }

    private Requirement measureRequirement(Signature signature) {
        if (latestRequirement == null || !latestRequirement.signature.equals(signature)) {
            Projection projection = projectSnapshot(signature);
            latestRequirement = new Requirement(
                    signature, projection.getRowCount(), projection.getRequiredBytes(), projection.getUnscored());
        }
        return latestRequirement;
    }

    // A feature that the model does not read must not cost a candidate its score, so an incomplete union is not sent.
    private Signature selectUnion(Requirement requirement) {
        Signature union = context.view().getUnionSignature();
        boolean complete = union.containsAll(requirement.signature)
                && projectSnapshot(union).getRowCount() == requirement.rowCount;
        return complete ? union : requirement.signature;
    }

    private SharedPayload buildPayload(Signature signature) {
        if (latestPayload == null || !latestPayload.signature.equals(signature)) {
            releasePayload();
            Projection projection = projectSnapshot(signature);
            latestPayload =
                    new SharedPayload(signature, Payload.create(projection.getPayloadSize(), projection::writePayload));
        }
        return latestPayload;
    }

    private Projection projectSnapshot(Signature signature) {
        return lane.projector().project(input.snapshot(), signature);
    }

    private void releasePayload() {
        if (latestPayload != null) {
            latestPayload.payload.release();
            latestPayload = null;
        }
    }

    private static long sumRowBytes(FetchedRows fetched) {
        long byteCount = 0;
        for (Row row : fetched.rows()) {
            byteCount += row == null ? 0 : row.getByteSize();
        }
        return byteCount;
    }
}
