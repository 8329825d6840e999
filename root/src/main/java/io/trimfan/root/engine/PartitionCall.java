package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.trimfan.balance.PeerMonitor;
import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.index.ResidentRows;
import io.trimfan.root.canary.CallOutcome;
import io.trimfan.root.metrics.AttemptKind;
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
import java.util.List;
import java.util.function.Predicate;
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

        /** Asks for a new fan-out, with a newer snapshot. */
        void requestRestart(RestartReason reason);

        void onCallCompleted();
    }

    private final CallContext context;
    private final PartitionTarget target;
    private final ReplicaSet replicas;
    private final long replicaSeed;
    private final Listener listener;
    private final List<Attempt> attempts = new ArrayList<>(2);
    private @Nullable PartitionResult result;
    private long answerNanos;
    private @Nullable Announcement firstVersion;
    private long firstAttemptNanos;
    private int scoringNanos;
    private boolean hasFailedAttempt;
    private boolean hasLostConnection;
    private @Nullable Reason failureReason;
    private int resendCount;
    private boolean done;

    PartitionCall(
            CallContext context, PartitionTarget target, ReplicaSet replicas, long replicaSeed, Listener listener) {
        this.context = context;
        this.target = target;
        this.replicas = replicas;
        this.replicaSeed = replicaSeed;
        this.listener = listener;
    }

    @Nullable
    PartitionResult getResult() {
        return result;
    }

    long getAnswerNanos() {
        return answerNanos;
    }

    int getScoringNanos() {
        return scoringNanos;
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
        String plannedLeafId =
                attempts.isEmpty() ? context.input().plannedLeafIds().get(target.partition()) : null;
        LeafConnection planned = plannedLeafId == null
                ? null
                : findConnection(each -> each.getLeafId().equals(plannedLeafId) && !each.isEjected(nowNanos), nowNanos);
        LeafConnection connection = planned != null ? planned : findConnection(_ -> true, nowNanos);
        if (connection == null) {
            failIfIdle(replicas.isCongested() ? Reason.OVERLOADED : reason);
        }
        return connection;
    }

    Signature selectSignature(LeafConnection connection) {
        return target.selectVersion(connection).signature();
    }

    void startAttempt(LeafConnection connection, AttemptKind kind) {
        startAttempt(connection, kind, target.selectVersion(connection), false);
    }

    /**
     * Fails over if the latest attempt's leaf is silent, and else hedges if it is late.
     *
     * @param timeoutNanos the time that the fan-out had at its start
     * @param isDelayShared whether most partitions are as late, because of either the root's link or one failed machine
     */
    void repeatIfLate(long nowNanos, long timeoutNanos, boolean allowsHedge, boolean isDelayShared) {
        Attempt latest = done ? null : findLatestPendingAttempt();
        if (latest == null) {
            return;
        }
        PeerMonitor monitor = latest.getConnection().getMonitor();
        long ageNanos = nowNanos - latest.getFrame().sentNanos();
        if (monitor.isSuspected(nowNanos, timeoutNanos)) {
            // A backlog on the root's link delays the other replicas too.
            long maxBacklogNanos = isDelayShared ? monitor.getSilenceNanos(nowNanos) / 2 : Long.MAX_VALUE;
            repeatOnAny(AttemptKind.FAILOVER, other -> other.getBacklogNanos(nowNanos) <= maxBacklogNanos, nowNanos);
        } else if (allowsHedge
                && !isDelayShared
                && ageNanos >= replicas.getHedgePolicy().getDelayNanos(0, timeoutNanos)) {
            // A hedge never leaves the user's version, because the late attempt may still answer.
            repeatOnAny(
                    AttemptKind.HEDGE,
                    other -> target.hasUserVersion(other)
                            && other.getMonitor().acceptsHedge(ageNanos, nowNanos)
                            && other.getByteBudget().hasSavings(getHedgeBytes(latest)),
                    nowNanos);
        }
    }

    private void repeatOnAny(AttemptKind kind, Predicate<LeafConnection> filter, long nowNanos) {
        LeafConnection other =
                findConnection(candidate -> !candidate.isEjected(nowNanos) && filter.test(candidate), nowNanos);
        if (other != null) {
            startAttempt(other, kind);
        }
    }

    void abandonAttempts() {
        done = true;
        attempts.forEach(Attempt::abandonFrame);
    }

    @Override
    public void onFrameSent() {
        context.input().routedPartitions().add(target.partition());
    }

    @Override
    public void onReply(Attempt attempt, ScoreReply reply, Signature modelSignature) {
        if (!target.acceptsModel(reply.model())
                || !isPermitted(attempt.getConnection(), reply.model(), reply.version())) {
            // The partition was reassigned, or the version withdrawn, while the frame was on its way.
            onFailure(Reason.UNAVAILABLE);
            return;
        }
        FrameSender.SentFrame frame = attempt.getFrame();
        if (!frame.content().unscored().isEmpty() && !modelSignature.equals(attempt.getSignature())) {
            // Another version has scored an untrimmed frame, and may have the features of the candidates that it omits.
            onSignatureMismatch(attempt, modelSignature);
            return;
        }
        answerNanos = context.scheduler().getNanoTime();
        scoringNanos = reply.scoringNanos();
        replicas.getHedgePolicy().recordAnswer(reply.queueNanos());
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

    /** Tries a replica that holds the rows, or else sends the values: to another replica, or to the same one. */
    @Override
    public void onRowsUnavailable(Attempt attempt) {
        if (target.isShadow()) {
            skipShadow();
            return;
        }
        if (attempt.getKind() == AttemptKind.HEDGE && findLatestPendingAttempt() != null) {
            return;
        }
        long nowNanos = context.getNanoTime();
        LeafConnection other = findConnection(_ -> true, nowNanos);
        if (other != null
                && !other.equals(attempt.getConnection())
                && !other.isEjected(nowNanos)
                && target.hasUserVersion(other)) {
            startAttempt(other, AttemptKind.FAILOVER);
        } else if (attempt.hasLackedRows() && attempt.getConnection().getAnnouncement() != null) {
            // The connection now counts as lacking rows, so this frame is plain.
            startAttempt(attempt.getConnection(), AttemptKind.RESEND, attempt.getTarget(), false);
        } else {
            onFailure(Reason.UNAVAILABLE);
        }
    }

    @Override
    public void onFailure(Reason reason) {
        hasFailedAttempt = true;
        hasLostConnection |= reason == Reason.UNAVAILABLE;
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
        // Selecting a form reads rows, so the snapshot must cover the signature by then.
        if (!listener.prepareSend(version.signature())) {
            failIfIdle(Reason.DEADLINE_EXCEEDED);
            return;
        }
        long startNanos = context.getNanoTime();
        ResidentRows rows = context.heldRows().selectRows(connection);
        FrameForm form = selectForm(connection, version.signature(), rows, untrimmed, startNanos);
        if (kind == AttemptKind.HEDGE && isLargerThanPendingFrame(form, rows)) {
            return;
        }
        if (needsUnfetchedValues(rows, version.signature(), form)) {
            handleLackOfValues(form);
            return;
        }
        ByteBudget.Account account = connection
                .getByteBudget()
                .openAccount(
                        kind == AttemptKind.FIRST
                                && !context.input().routedPartitions().contains(target.partition()),
                        startNanos);

        if (kind == AttemptKind.HEDGE && !tryPayForHedge(account)) {
            account.close();
            return;
        }
        Attempt attempt = new Attempt(context, connection, version, kind, form, rows, account, this);
        if (attempts.isEmpty()) {
            firstVersion = version;
            firstAttemptNanos = startNanos;
        }
        attempts.add(attempt);
        // A connection closes after a step of this root's clock, when every leaf takes a fresh frame for expired.
        attempt.start(startNanos, /* expires= */ !hasLostConnection);
    }

    private @Nullable LeafConnection findConnection(Predicate<LeafConnection> filter, long nowNanos) {
        FanOutInput input = context.input();
        boolean isFirstAttempt = attempts.isEmpty();
        boolean prefersResident = input.resident().getResidentCount() > 0;
        return replicas.selectConnection(
                connection -> isEligible(connection) && filter.test(connection)
                        ? target.rankConnection(
                                connection, isFirstAttempt, prefersResident, input.includesPaused(), nowNanos)
                        : ReplicaSet.INELIGIBLE,
                /* prefersOwnZone= */ isFirstAttempt,
                replicaSeed,
                nowNanos);
    }

    /** Whether a frame would have values that the late one only names. */
    private boolean isLargerThanPendingFrame(FrameForm form, ResidentRows rows) {
        Attempt pending = requireNonNull(findLatestPendingAttempt());
        return pending.getForm() == FrameForm.RESIDENT
                && (form != FrameForm.RESIDENT
                        || rows.getResidentCount() < pending.getRows().getResidentCount());
    }

    private boolean needsUnfetchedValues(ResidentRows namedRows, Signature signature, FrameForm form) {
        return form == FrameForm.RESIDENT
                ? !namedRows.containsRows(context.input().unfetched())
                : !context.input().hasFetchedValues() && context.payloads().lacksValues(signature, form);
    }

    private FrameForm selectForm(
            LeafConnection connection, Signature signature, ResidentRows rows, boolean untrimmed, long nowNanos) {
        if (untrimmed || !context.engine().settings().trimming()) {
            return FrameForm.UNTRIMMED;
        }
        return connection.hasResidentRows(signature, nowNanos)
                        && context.payloads().allowsResidentForm(signature, rows)
                ? FrameForm.RESIDENT
                : FrameForm.PLAIN;
    }

    /** The store keeps no old revisions, so the values require a new snapshot. */
    private void handleLackOfValues(FrameForm form) {
        if (target.isShadow()) {
            skipShadow();
        } else {
            listener.requestRestart(form == FrameForm.RESIDENT ? RestartReason.SOME_VALUES : RestartReason.ALL_VALUES);
            failIfIdle(Reason.UNAVAILABLE);
        }
    }

    /** A shadow has no restart, and a lack of rows is no fault of its version. */
    private void skipShadow() {
        firstVersion = null;
        failIfIdle(Reason.DEADLINE_EXCEEDED);
    }

    private boolean tryPayForHedge(ByteBudget.Account account) {
        return account.tryReserveFrame(0, getHedgeBytes(requireNonNull(findLatestPendingAttempt())))
                && replicas.getHedgePolicy().tryAcquireHedge();
    }

    private static int getHedgeBytes(Attempt late) {
        return Math.min(late.getFrame().payloadSize(), late.getFrame().content().requiredBytes());
    }

    private boolean isEligible(LeafConnection connection) {
        if (target.isShadow()) {
            // A leaf answers in order, so a shadow frame must not lengthen a queue.
            return attempts.isEmpty() && connection.getPendingCount() == 0 && target.hasUserVersion(connection);
        }
        for (Attempt attempt : attempts) {
            if (attempt.getConnection().equals(connection) && !attempt.hasLackedRows()) {
                return false;
            }
        }
        Announcement version = target.selectVersion(connection);
        return attempts.size() < MAX_ATTEMPT_COUNT && isPermitted(connection, version.model(), version.version());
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
