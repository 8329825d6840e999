package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.root.metrics.AttemptKind;
import io.trimfan.root.metrics.LoadOutcome;
import io.trimfan.root.replica.AttemptListener;
import io.trimfan.root.replica.ByteBudget;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.ScoreReply;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One try to get a partition's scores from one leaf. It takes one frame, and more only if the leaf lacks rows. */
final class Attempt implements AttemptListener {
    /** Unless the attempt is abandoned, exactly one of the methods after the first is called. */
    interface Listener {
        void onFrameSent();

        void onReply(Attempt attempt, ScoreReply reply, Signature modelSignature);

        void onSignatureMismatch(Attempt attempt, Signature requiredSignature);

        /** The snapshot lacks values of {@code candidates} that the leaf needs, and the store did not supply them. */
        void onValuesUnavailable(Attempt attempt, LoadOutcome outcome, BitSet candidates);

        void onFailure(Reason reason);
    }

    private final CallContext context;
    private final LeafConnection connection;
    private final Announcement target;
    private final AttemptKind kind;
    private final ByteBudget.Account account;
    private final Listener listener;
    private Transfer transfer;
    private FrameSender.@Nullable SentFrame latestFrame;
    private int frameCount;

    private boolean awaitingAnswer;
    private boolean pending = true;

    Attempt(
            CallContext context,
            LeafConnection connection,
            Announcement target,
            AttemptKind kind,
            Transfer transfer,
            ByteBudget.Account account,
            Listener listener) {
        this.context = context;
        this.connection = connection;
        this.target = target;
        this.kind = kind;
        this.transfer = transfer;
        this.account = account;
        this.listener = listener;
    }

    /** {@code startNanos} is when the selection of the transfer began. */
    void start(long startNanos) {
        context.engine()
                .metrics()
                .getVersionMetrics(target.model(), target.version())
                .recordAttempt(kind);
        sendFrame(startNanos);
    }

    LeafConnection getConnection() {
        return connection;
    }

    Announcement getTarget() {
        return target;
    }

    AttemptKind getKind() {
        return kind;
    }

    /** Estimates the size of a plain frame with the rows of the latest frame. */
    int estimatePlainSize() {
        return transfer instanceof ReuseTransfer
                ? Ints.saturatedCast(requireNonNull(context.payloads().findReusePayload(target.signature()))
                        .estimateRequiredBytes())
                : getLatestFrame().content().requiredBytes();
    }

    /** Returns the signature for which the frames select their candidates. */
    Signature getSignature() {
        return target.signature();
    }

    boolean isPending() {
        return pending;
    }

    /** Whether a frame is on its way, so that any delay is the leaf's or the network's. */
    boolean isAwaitingAnswer() {
        return pending && awaitingAnswer;
    }

    /** Requires that a frame has been sent. */
    FrameSender.SentFrame getLatestFrame() {
        return requireNonNull(latestFrame);
    }

    void abandonFrames() {
        if (isAwaitingAnswer()) {
            connection.abandonAttempt(this);
        }
        finish();
    }

    @Override
    public void onReply(ScoreReply reply, Signature modelSignature) {
        account.recordRequiredBytes(reply.requiredBytes());
        finish();
        context.engine().metrics().recordReply(frameCount > 1);
        listener.onReply(this, reply, modelSignature);
    }

    @Override
    public void onMissingRows(BitSet rows, boolean storedAllRows) {
        awaitingAnswer = false;
        long startNanos = context.getNanoTime();
        transfer = context.engine()
                .transfers()
                .selectRepair((ReuseTransfer) transfer, rows, storedAllRows, account, context.payloads());
        sendFrame(startNanos);
    }

    @Override
    public void onSignatureMismatch(Signature requiredSignature) {
        finish();
        listener.onSignatureMismatch(this, requiredSignature);
    }

    @Override
    public void onFailure(Reason reason) {
        finish();
        listener.onFailure(reason);
    }

    private void sendFrame(long startNanos) {
        try {
            BitSet candidates = transfer.findCandidatesToLoad(context.payloads());
            if (!candidates.isEmpty()) {
                context.values().loadValues(candidates, this::resumeSend);
                return;
            }
            // A leaf that measures required bytes does not count a frame whose rows it lacks.
            boolean firstRouting = account.isFirstRouting() && (frameCount == 0 || connection.measuresRequiredBytes());
            // A failover may follow a step of this root's clock, after which every leaf takes a fresh frame for
            // expired.
            boolean expires = kind != AttemptKind.FAILOVER;
            latestFrame = context.frames()
                    .sendFrame(
                            connection, target, transfer, context.payloads(), firstRouting, expires, startNanos, this);
            awaitingAnswer = true;
            // Resends and failovers follow a fault, which the bound on bytes leaves out.
            if (kind == AttemptKind.FIRST || kind == AttemptKind.HEDGE) {
                account.recordFrame(
                        latestFrame.payloadSize(), latestFrame.content().requiredBytes());
            }
            frameCount++;
            listener.onFrameSent();
        } catch (TrimfanException e) {
            if (e.getCode() != Code.TOO_LARGE) {
                throw e;
            }
            onFailure(Reason.PAYLOAD_TOO_LARGE);
        }
    }

    private void resumeSend(LoadOutcome outcome, BitSet unavailableCandidates) {
        if (!pending) {
            return;
        }
        context.engine().metrics().recordValueLoad(outcome);
        if (outcome != LoadOutcome.LOADED) {
            finish();
            listener.onValuesUnavailable(this, outcome, unavailableCandidates);
        } else if (connection.getAnnouncement() == null) {
            onFailure(Reason.UNAVAILABLE);
        } else {
            sendFrame(context.getNanoTime());
        }
    }

    private void finish() {
        if (pending) {
            pending = false;
            account.close();
            if (account.isFirstRouting()) {
                context.frames().recordRequiredBytes(target, account.getRequiredBytes());
            }
        }
    }
}
