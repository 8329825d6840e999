package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.hedge.FailureDetector;
import io.trimfan.core.hedge.HedgePolicy;
import io.trimfan.root.canary.CallOutcome;
import io.trimfan.root.metrics.AttemptKind;
import io.trimfan.root.metrics.LoadOutcome;
import io.trimfan.root.replica.ByteBudget;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.replica.ReplicaSet;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.ScoreReply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The attempts to get one partition's answer: the first, then resends, hedges and failovers. The first reply wins. */
final class PartitionCall implements Attempt.Listener {
    private static final int MAX_ATTEMPT_COUNT = 6;

    /** One resend with the signature from the rejection, then one untrimmed. */
    private static final int MAX_RESEND_COUNT = 2;

    /** The owner of a call. Any of its methods may end the call, by {@link #abandonAttempts}. */
    interface Listener {
        /** Whether a frame of {@code signature} may be built from the current snapshot. */
        boolean prepareSend(Signature signature);

        /** Asks for a new fan-out with a newer snapshot. */
        void requestRestart();

        /** Returns a copy of {@code payloads} without {@code candidates}, which the response then lists as unscored. */
        PayloadFactory excludeCandidates(PayloadFactory payloads, BitSet candidates);

        void onCallCompleted();
    }

    private CallContext context;
    private final PartitionTarget target;
    private final ReplicaSet replicas;
    private final Listener listener;
    private final List<Attempt> attempts = new ArrayList<>(2);
    private @Nullable PartitionResult result;
    private long answerNanos;
    private @Nullable Announcement firstVersion;
    private long firstAttemptNanos;
    private int scoringNanos;
    private boolean hasFailedAttempt;
    private @Nullable Reason failureReason;
    private int resendCount;
    private boolean mayHedge = true;
    private boolean done;

    PartitionCall(CallContext context, PartitionTarget target, ReplicaSet replicas, Listener listener) {
        this.context = context;
        this.target = target;
        this.replicas = replicas;
        this.listener = listener;
    }

    @Nullable
    PartitionResult getResult() {
        return result;
    }

    long getAnswerNanos() {
        return answerNanos;
    }

    MissingPartition toMissingPartition() {
        return new MissingPartition(target.partition(), requireNonNullElse(failureReason, Reason.DEADLINE_EXCEEDED));
    }

    /** Call once, when the fan-out has its result. */
    void recordOutcome() {
        if (result == null && firstVersion != null) {
            context.engine()
                    .metrics()
                    .getVersionMetrics(firstVersion.model(), firstVersion.version())
                    .recordFailure();
        }
        if (target.canary() != null) {
            target.canary()
                    .recordCall(new CallOutcome(
                            firstVersion == null ? null : firstVersion.version(),
                            result,
                            hasFailedAttempt,
                            answerNanos - firstAttemptNanos,
                            scoringNanos));
        }
    }

    /** Returns an untried replica. If there is none, and no attempt is pending, the call fails with {@code reason}. */
    @Nullable
    LeafConnection selectConnection(Reason reason, long nowNanos) {
        if (!target.hasModel()) {
            failIfIdle(Reason.NO_MODEL);
            return null;
        }
        LeafConnection connection = findConnection(nowNanos);
        if (connection == null) {
            failIfIdle(replicas.isCongested() ? Reason.OVERLOADED : reason);
        }
        return connection;
    }

    Signature selectSignature(LeafConnection connection) {
        return target.selectVersion(connection).signature();
    }

    /** A hedge never leaves the user's version, because the late attempt may still answer. */
    void startAttempt(LeafConnection connection, AttemptKind kind) {
        if (kind != AttemptKind.HEDGE || target.hasUserVersion(connection)) {
            startAttempt(connection, kind, target.selectVersion(connection), false);
        }
    }

    /**
     * {@code timeoutNanos} is the time that the fan-out had at its start. A failover does not need {@code allowsHedge}.
     *
     * @param isDelayShared whether most partitions are as late, because of either the root's link or one failed machine
     */
    void hedgeIfLate(long nowNanos, long timeoutNanos, boolean allowsHedge, boolean isDelayShared) {
        Attempt latest = done ? null : findLatestPendingAttempt();
        if (latest == null || !latest.isAwaitingAnswer()) {
            return;
        }
        LeafConnection other = findConnection(nowNanos);
        if (other == null || other.isEjected(nowNanos)) {
            return;
        }
        HedgePolicy policy = replicas.getHedgePolicy();
        long delayNanos = policy.getDelayNanos(other.getDetector().estimateLatencyNanos(nowNanos), timeoutNanos);
        // A leaf in slow start may need a much larger frame than the one that is late.
        boolean isOtherWarm = other.getSlowStart().getShare()
                >= latest.getConnection().getSlowStart().getShare() / 2;
        FailureDetector detector = latest.getConnection().getDetector();
        if (detector.isSuspected(nowNanos, timeoutNanos)) {
            // A backlog on the root's link delays the other replica too.
            if (!isDelayShared || 2 * other.getBacklogNanos(nowNanos) <= detector.getSilenceNanos(nowNanos)) {
                startAttempt(other, AttemptKind.FAILOVER);
            }
        } else if (allowsHedge
                && mayHedge
                && !isDelayShared
                && isOtherWarm
                && nowNanos - latest.getLatestFrame().sentNanos() >= delayNanos) {
            startAttempt(other, AttemptKind.HEDGE);
        }
    }

    void abandonAttempts() {
        done = true;
        attempts.forEach(Attempt::abandonFrames);
    }

    @Override
    public void onFrameSent() {
        if (context.input().routedPartitions().add(target.partition())) {
            replicas.getHedgePolicy().recordCall();
        }
    }

    @Override
    public void onReply(Attempt attempt, ScoreReply reply, Signature modelSignature) {
        if (!target.acceptsModel(reply.model())
                || !isPermitted(attempt.getConnection(), reply.model(), reply.version())) {
            // The partition was reassigned, or the version withdrawn, while the frame was on its way.
            onFailure(Reason.UNAVAILABLE);
            return;
        }
        FrameSender.SentFrame frame = attempt.getLatestFrame();
        if (!frame.content().unscored().isEmpty() && !modelSignature.equals(attempt.getSignature())) {
            // Another version has scored an untrimmed frame, and may have the features of the candidates that it omits.
            onSignatureMismatch(attempt, modelSignature);
            return;
        }
        answerNanos = context.scheduler().getNanoTime();
        scoringNanos = reply.scoringNanos();
        result = frame.content()
                .createResult(target.partition(), attempt.getConnection().getLeafId(), reply, modelSignature);
        context.engine()
                .metrics()
                .getVersionMetrics(reply.model(), reply.version())
                .recordResult(result, context.getNanoTime() - frame.sentNanos());
        abandonAttempts();
        listener.onCallCompleted();
    }

    @Override
    public void onSignatureMismatch(Attempt attempt, Signature requiredSignature) {
        Announcement announcement = attempt.getConnection().getAnnouncement();
        if (resendCount == MAX_RESEND_COUNT || announcement == null || target.isShadow()) {
            onFailure(Reason.SIGNATURE_MISMATCH);
            return;
        }
        resendCount++;
        Announcement version = target.selectVersion(attempt.getConnection());
        int versionId = version.equals(announcement) ? Message.ANY_VERSION : version.versionId();
        startAttempt(
                attempt.getConnection(),
                AttemptKind.RESEND,
                new Announcement(versionId, version.model(), version.version(), requiredSignature),
                resendCount == MAX_RESEND_COUNT);
    }

    // Any other pending attempt is late. It is still the better chance if the store has failed, unless its leaf is
    // suspected.
    @Override
    public void onValuesUnavailable(Attempt attempt, LoadOutcome outcome, BitSet candidates) {
        if (target.isShadow()) {
            // Without a restart this is routine, so the call counts as skipped.
            firstVersion = null;
            failIfIdle(Reason.DEADLINE_EXCEEDED);
            return;
        }
        if (outcome == LoadOutcome.CHANGED) {
            listener.requestRestart();
        }
        if (done) {
            return;
        }
        if (findLatestPendingAttempt() != null && attempt.getKind() != AttemptKind.FAILOVER) {
            if (attempt.getKind() == AttemptKind.HEDGE) {
                // The replica stays eligible for a failover.
                attempts.remove(attempt);
                mayHedge = false;
            }
            return;
        }
        if (attempt.getConnection().getAnnouncement() == null) {
            onFailure(Reason.UNAVAILABLE);
            return;
        }
        // A restart would wait for the same store again, so the call continues with the other candidates.
        context = context.withPayloads(listener.excludeCandidates(context.payloads(), candidates));
        startAttempt(
                attempt.getConnection(),
                attempt.getKind() == AttemptKind.FIRST ? AttemptKind.FIRST : AttemptKind.FAILOVER,
                attempt.getTarget(),
                false);
    }

    @Override
    public void onFailure(Reason reason) {
        hasFailedAttempt = true;
        if (reason == Reason.DEADLINE_EXCEEDED || reason == Reason.PAYLOAD_TOO_LARGE) {
            failIfIdle(reason);
            return;
        }
        LeafConnection other = selectConnection(reason, context.getNanoTime());
        if (other != null) {
            startAttempt(other, AttemptKind.FAILOVER);
        }
    }

    private void startAttempt(LeafConnection connection, AttemptKind kind, Announcement version, boolean untrimmed) {
        if (done) {
            return;
        }
        // Selecting a transfer reads rows, so the snapshot must cover the signature by then.
        if (!listener.prepareSend(version.signature())) {
            failIfIdle(Reason.DEADLINE_EXCEEDED);
            return;
        }
        long startNanos = context.getNanoTime();
        ByteBudget.Account account = connection
                .getByteBudget()
                .openAccount(
                        kind == AttemptKind.FIRST
                                && !context.input().routedPartitions().contains(target.partition()),
                        startNanos);
        TransferPolicy policy = context.engine().transfers();
        Transfer transfer = untrimmed
                ? policy.selectUntrimmed(version.signature())
                : policy.selectTransfer(
                        target.partition(), connection, version.signature(), account, context.payloads(), startNanos);
        if (kind == AttemptKind.HEDGE && !tryPayForHedge(transfer, account)) {
            account.close();
            return;
        }
        Attempt attempt = new Attempt(context, connection, version, kind, transfer, account, this);
        if (attempts.isEmpty()) {
            firstVersion = version;
            firstAttemptNanos = startNanos;
        }
        attempts.add(attempt);
        attempt.start(startNanos);
    }

    private @Nullable LeafConnection findConnection(long nowNanos) {
        return target.selectConnection(
                replicas,
                this::isEligible,
                attempts.isEmpty(),
                context.input().avoidedLeafIds(),
                context.input().replicaSeed(),
                nowNanos);
    }

    /** A reuse frame's bytes were reserved when it was selected. */
    private boolean tryPayForHedge(Transfer transfer, ByteBudget.Account account) {
        if (!(transfer instanceof ReuseTransfer)) {
            int requiredBytes = requireNonNull(findLatestPendingAttempt()).estimatePlainSize();
            if (!account.tryReserveFrames(requiredBytes, requiredBytes)) {
                return false;
            }
        }
        return replicas.getHedgePolicy().tryAcquireHedge();
    }

    private boolean isEligible(LeafConnection connection) {
        if (target.isShadow()) {
            // A leaf answers in order, so a shadow frame must not lengthen a queue.
            return attempts.isEmpty() && connection.getPendingCount() == 0 && target.hasUserVersion(connection);
        }
        for (Attempt attempt : attempts) {
            if (attempt.getConnection().equals(connection)) {
                return false;
            }
        }
        Announcement version = target.selectVersion(connection);
        return attempts.size() < MAX_ATTEMPT_COUNT
                && target.acceptsConnection(connection)
                && isPermitted(connection, version.model(), version.version());
    }

    private boolean isPermitted(LeafConnection connection, String model, String version) {
        return context.engine()
                .view()
                .getPermittedVersions()
                .isPermitted(model, version, connection.getLeafId(), version.equals(target.getUserVersion()));
    }

    private @Nullable Attempt findLatestPendingAttempt() {
        for (Attempt attempt : attempts.reversed()) {
            if (attempt.isPending()) {
                return attempt;
            }
        }
        return null;
    }

    void failIfIdle(Reason reason) {
        if (!done && findLatestPendingAttempt() == null) {
            done = true;
            failureReason = reason;
            listener.onCallCompleted();
        }
    }
}
