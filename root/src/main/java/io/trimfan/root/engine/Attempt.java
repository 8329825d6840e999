package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.index.ResidentRows;
import io.trimfan.root.metrics.AttemptKind;
import io.trimfan.root.replica.AttemptListener;
import io.trimfan.root.replica.ByteBudget;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.ScoreReply;
import org.jspecify.annotations.Nullable;

/** One try to get a partition's scores from one leaf, with one frame. */
final class Attempt implements AttemptListener {
    /** Unless the attempt is abandoned, exactly one of the methods after the first is called. */
    interface Listener {
        void onFrameSent();

        void onReply(Attempt attempt, ScoreReply reply, Signature modelSignature);

        void onSignatureMismatch(Attempt attempt, Signature requiredSignature);

        void onRowsUnavailable(Attempt attempt);

        void onFailure(Reason reason);
    }

    private final CallContext context;
    private final LeafConnection connection;
    private final Announcement target;
    private final AttemptKind kind;
    private final FrameForm form;
    private final ResidentRows rows;
    private final ByteBudget.Account account;
    private final Listener listener;
    private FrameSender.@Nullable SentFrame frame;
    private boolean pending = true;
    private boolean lackedRows;

    Attempt(
            CallContext context,
            LeafConnection connection,
            Announcement target,
            AttemptKind kind,
            FrameForm form,
            ResidentRows rows,
            ByteBudget.Account account,
            Listener listener) {
        this.context = context;
        this.connection = connection;
        this.target = target;
        this.kind = kind;
        this.form = form;
        this.rows = rows;
        this.account = account;
        this.listener = listener;
    }

    /** {@code startNanos} is when the selection of the form began. Unless the frame {@code expires}, the leaf scores it however late it is. */
    void start(long startNanos, boolean expires) {
        context.engine()
                .metrics()
                .getVersionMetrics(target.model(), target.version())
                .recordAttempt(kind);
        try {
            PayloadFactory.Body body = context.payloads()
                    .buildBody(
                            target.signature(),
                            form,
                            rows,
                            context.engine().view().getUnionSignature());
            frame = context.frames()
                    .sendFrame(connection, target, body, account.isFirstRouting(), expires, startNanos, this);
            // Resends and failovers follow a fault, which the bound on bytes leaves out.
            if (kind == AttemptKind.FIRST || kind == AttemptKind.HEDGE) {
                account.recordFrame(frame.payloadSize(), frame.content().requiredBytes());
            }
            listener.onFrameSent();
        } catch (TrimfanException e) {
            if (e.getCode() != Code.TOO_LARGE) {
                throw e;
            }
            onFailure(Reason.PAYLOAD_TOO_LARGE);
        }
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

    FrameForm getForm() {
        return form;
    }

    /** Returns the rows that the leaf holds, which a resident frame names. */
    ResidentRows getRows() {
        return rows;
    }

    /** Returns the signature for which the frame selects its candidates. */
    Signature getSignature() {
        return target.signature();
    }

    boolean isPending() {
        return pending;
    }

    /** Whether the leaf has rejected a resident frame, so that it could still score a plain one. */
    boolean hasLackedRows() {
        return lackedRows;
    }

    /** Requires that the frame has been sent. */
    FrameSender.SentFrame getFrame() {
        return requireNonNull(frame);
    }

    void abandonFrame() {
        if (pending && frame != null) {
            connection.abandonAttempt(this);
        }
        finish();
    }

    @Override
    public void onReply(ScoreReply reply, Signature modelSignature) {
        account.recordRequiredBytes(reply.requiredBytes());
        finish();
        context.engine().metrics().recordReply(form == FrameForm.RESIDENT);
        listener.onReply(this, reply, modelSignature);
    }

    @Override
    public void onRowsUnavailable() {
        lackedRows = form == FrameForm.RESIDENT;
        finish();
        listener.onRowsUnavailable(this);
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
