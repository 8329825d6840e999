package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.root.metrics.AttemptKind;
import io.trimfan.root.replica.AttemptListener;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.replica.ReplicaSet;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.transport.Message.ScoreReply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The attempts to get one partition's answer: the first, then resends, hedges and failovers. The first reply wins. */
final class PartitionCall {
    private static final int MAX_ATTEMPT_COUNT = 6;
    /** One resend with the signature from the rejection, then one untrimmed. */
    private static final int MAX_RESEND_COUNT = 2;
    /** The share of the timeout after which an attempt is late, however slow its replica usually is. */
    private static final int LATE_DIVISOR = 3;
    /** The share of the timeout after which a silent replica is presumed to have failed. */
    private static final int SILENCE_DIVISOR = 5;

    /** The share of the timeout after which completeness takes precedence over the hedge budget. */
    private static final int FAILOVER_DIVISOR = 2;

    private final FanOut fanOut;

    private final PartitionTarget target;
    private final ReplicaSet replicas;
    private final List<Attempt> attempts = new ArrayList<>(2);
    private @Nullable PartitionResult result;
    private @Nullable Reason failureReason;
    private int resendCount;

    PartitionCall(FanOut fanOut, PartitionTarget target, ReplicaSet replicas) {
        this.fanOut = fanOut;

        this.target = target;
        this.replicas = replicas;
    }

    @Nullable
    PartitionResult getResult() {
        return result;
    }

    MissingPartition toMissingPartition() {
        return new MissingPartition(target.partition(), requireNonNullElse(failureReason, Reason.DEADLINE_EXCEEDED));
    }

    /** Returns an untried replica. If there is none, and no attempt is pending, the call fails with {@code reason}. */
    @Nullable
    LeafConnection selectConnection(Reason reason, long nowNanos) {
        if (!target.hasModel()) {
            failIfIdle(Reason.NO_MODEL);
            return null;
        }
        LeafConnection connection = replicas.selectConnection(this::isEligible, nowNanos);
        if (connection == null) {
            failIfIdle(replicas.isCongested() ? Reason.OVERLOADED : reason);
        }
        return connection;
    }

    void sendAttempt(LeafConnection connection, AttemptKind kind) {
        sendAttempt(
                connection, kind, requireNonNull(connection.getAnnouncement()).signature(), false);
    }

    /** While the root is {@code overloaded}, late answers are normal, so only a silent replica counts. */
    void hedgeIfLate(long checkNanos, boolean overloaded) {
        Attempt latest = findLatestPendingAttempt();
        if (latest == null || isDone()) {
            return;
        }
        long timeoutNanos = fanOut.getInput().timeoutNanos();
        long hedgeDelayNanos = Math.min(latest.connection.getHedgeDelayNanos(), timeoutNanos / LATE_DIVISOR);
        long silenceNanos = latest.connection.getSilenceNanos(checkNanos);
        if (checkNanos - latest.startNanos < hedgeDelayNanos
                || (overloaded && silenceNanos < latest.connection.getHedgeDelayNanos())) {
            return;
        }
        latest.connection.eject(checkNanos);
        LeafConnection other = replicas.selectConnection(
                connection -> isEligible(connection) && connection.getSilenceNanos(checkNanos) < hedgeDelayNanos,
                checkNanos);
        boolean presumedFailed = silenceNanos >= timeoutNanos / SILENCE_DIVISOR;
        if (other == null) {
            return;
        }
        if (other.tryWithdrawHedgeBudget(latest.transfer.getContent().requiredBytes(), presumedFailed)) {
            sendAttempt(other, AttemptKind.HEDGE);
        } else if (!overloaded
                && checkNanos - latest.startNanos >= timeoutNanos / FAILOVER_DIVISOR
                && !other.isEjected()) {
            // Bounded all the same: the ejected replica gets no new requests, and overload ejects both.
            sendAttempt(other, AttemptKind.FAILOVER);
        }
    }

    void abandonAttempts() {
        for (Attempt attempt : attempts) {
            if (attempt.pending) {
                attempt.connection.abandonAttempt(attempt);
            }
        }
    }

    private void sendAttempt(LeafConnection connection, AttemptKind kind, Signature signature, boolean untrimmed) {
        if (!fanOut.prepareSend()) {
            return;
        }
        if (!fanOut.isSnapshotValidFor(signature)) {
            failIfIdle(Reason.DEADLINE_EXCEEDED);
            return;
        }
        Attempt attempt = new Attempt(connection, kind, signature);
        attempts.add(attempt);
        attempt.start(untrimmed);
    }

    private boolean isEligible(LeafConnection connection) {
        for (Attempt attempt : attempts) {
            if (attempt.connection.equals(connection)) {
                return false;
            }
        }
        return attempts.size() < MAX_ATTEMPT_COUNT
                && target.acceptsModel(
                        requireNonNull(connection.getAnnouncement()).model());
    }

    private @Nullable Attempt findLatestPendingAttempt() {
        return attempts.reversed().stream()
                .filter(attempt -> attempt.pending)
                .findFirst()
                .orElse(null);
    }

    private boolean isDone() {
        return result != null || failureReason != null || fanOut.isFinished();
    }

    private void failIfIdle(Reason reason) {
        if (!isDone() && findLatestPendingAttempt() == null) {
            failureReason = reason;
            fanOut.onCallCompleted();
        }
    }

    private final class Attempt implements AttemptListener {
        private final LeafConnection connection;
        private final Transfer transfer;
        private final long startNanos = fanOut.getNanoTime();
        private boolean pending = true;

        Attempt(LeafConnection connection, AttemptKind kind, Signature signature) {
            this.connection = connection;
            transfer = new Transfer(fanOut, connection, kind, signature, this);
        }

        void start(boolean untrimmed) {
            runTransferStep(() -> transfer.start(untrimmed));
        }

        private void runTransferStep(Runnable step) {
            try {
                step.run();
            } catch (TrimfanException e) {
                if (e.getCode() != Code.TOO_LARGE) {
                    throw e;
                }
                pending = false;
                failIfIdle(Reason.PAYLOAD_TOO_LARGE);
            }
        }

        @Override
        public long getStartNanos() {
            return startNanos;
        }

        @Override
        public void onMissingRows(BitSet indexes) {
            if (!isDone()) {
                runTransferStep(() -> transfer.sendMissingRows(indexes));
            }
        }

        @Override
        public void onReply(ScoreReply reply, Signature modelSignature) {
            pending = false;
            if (!target.acceptsModel(reply.model())) {
                // The partition was reassigned while the frame was on its way.
                onFailure(Reason.UNAVAILABLE);
            } else if (!isDone()) {
                result = transfer.getContent()
                        .createResult(target.partition(), connection.getLeafId(), reply, modelSignature);
                fanOut.getContext()
                        .metrics()
                        .getVersionMetrics(reply.model(), reply.version())
                        .recordResult(result, fanOut.getNanoTime() - startNanos);
                fanOut.onCallCompleted();
            }
        }

        @Override
        public void onSignatureMismatch(Signature requiredSignature) {
            if (isDone() || resendCount == MAX_RESEND_COUNT || connection.getAnnouncement() == null) {
                onFailure(Reason.SIGNATURE_MISMATCH);
            } else {
                pending = false;
                resendCount++;
                sendAttempt(connection, AttemptKind.RESEND, requiredSignature, resendCount == MAX_RESEND_COUNT);
            }
        }

        @Override
        public void onFailure(Reason reason) {
            pending = false;
            if (reason == Reason.DEADLINE_EXCEEDED) {
                failIfIdle(reason);
                return;
            }
            LeafConnection other = isDone() ? null : selectConnection(reason, fanOut.getNanoTime());
            if (other != null) {
                sendAttempt(other, AttemptKind.FAILOVER);
            }
        }
    }
}
