package io.trimfan.root.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.balance.PeerMonitor;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Role;
import io.trimfan.root.admission.QueueMonitor;
import io.trimfan.root.fetch.IndexBatches.BatchLimit;
import io.trimfan.root.metrics.LeafObservation;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Ping;
import io.trimfan.transport.Message.Rejection;
import io.trimfan.transport.Message.RejectionReason;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.SignatureMismatch;
import io.trimfan.transport.Message.UnionDefinition;
import io.trimfan.transport.Message.Withdrawal;
import io.trimfan.transport.ProtocolException;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's end of one connection, from the attempt to open it until it closes. It tracks what the leaf runs, and passes each
 * validated answer to the frame's listener. Only its worker's thread accesses it.
 */
public final class LeafConnection implements LinkListener {
    /** A suspected leaf gets no traffic anyway, so closing can wait until a pause is implausible. */
    static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    static final long HEARTBEAT_INTERVAL_NANOS = SECONDS.toNanos(3);
    static final long STALLED_HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** How long a leaf that lacked rows gets no resident frames. It usually lags only briefly. */
    static final long ROW_RETRY_NANOS = MILLISECONDS.toNanos(250);

    private final WorkerContext context;
    private final LeafIdentity identity;
    private final ByteBudget byteBudget;
    private final Consumer<@Nullable Throwable> closeListener;
    private final LeafHandshake handshake;
    private final LeafObservation observation;
    private final QueueMonitor queue;
    private final PendingRequests pendingRequests = new PendingRequests();
    private final PeerMonitor monitor;
    private final UnansweredBytes unansweredBytes;
    private @Nullable Link link;
    private @Nullable Announcement announcement;
    private @Nullable Announcement standbyVersion;
    private @Nullable Announcement canaryVersion;
    private @Nullable Deployment leafDeployment;
    private @Nullable DesiredState leafState;
    private @Nullable Signature definedUnion;
    private @Nullable Signature latestSignature;
    private @Nullable Consumer<Message.CatalogReply> catalogListener;
    private Message.TableStatus tableStatus = Message.TableStatus.NONE;

    // Each request reads these of every connection, so they repeat parts of tableStatus, which is several cache lines
    // away.
    private @Nullable Signature residentSignature;
    private boolean lagging;

    private long rowRetryNanos;
    private boolean established;
    private boolean pingPending;
    private boolean suspected;
    private boolean pausing;
    private boolean closed;

    LeafConnection(WorkerContext context, LeafIdentity identity, Consumer<@Nullable Throwable> closeListener) {
        this.context = context;
        this.identity = identity;
        this.closeListener = closeListener;
        byteBudget = context.view().getByteBudget(identity.leafId(), context.workerCount());
        handshake = new LeafHandshake(identity);
        observation = context.metrics().getLeafObservation(identity.leafId());
        observation.setTableStatus(tableStatus);
        queue = context.admission().getPartitionQueue(identity.partition());
        unansweredBytes = new UnansweredBytes(context.admission().getLinkBacklog());
        long nowNanos = context.scheduler().getNanoTime();
        monitor = new PeerMonitor(nowNanos);
        rowRetryNanos = nowNanos;
        // The first announcement answers the handshake.
        monitor.recordRequest(nowNanos);
    }

    public String getLeafId() {
        return identity.leafId();
    }

    /** Returns what the leaf runs, or null if it accepts no requests. */
    public @Nullable Announcement getAnnouncement() {
        return announcement;
    }

    /** Returns the other version that the leaf has loaded. */
    @Nullable
    Announcement getStandbyVersion() {
        return standbyVersion;
    }

    /** Returns the version for users outside a canary: the active one, unless the leaf has yet to activate a promoted canary. */
    public Announcement getDefaultVersion() {
        return canaryVersion != null
                        && context.view().getCanaries().isStableVersion(canaryVersion.model(), canaryVersion.version())
                ? canaryVersion
                : requireNonNull(announcement);
    }

    /** Whether the leaf, which must be serving, has not followed the rollback of its default version. */
    public boolean hasWithdrawnVersion() {
        Announcement version = getDefaultVersion();
        return context.view().getCanaries().isWithdrawnVersion(version.model(), version.version(), getLeafId());
    }

    /** Returns the canary by user that the leaf has loaded, and scores when a frame names it. */
    public @Nullable Announcement getCanaryVersion() {
        return canaryVersion;
    }

    /** Makes {@code union} known to the leaf, if it is not yet. Returns the number of bytes sent. */
    public int defineUnion(Signature union) {
        if (union.equals(definedUnion)) {
            return 0;
        }
        definedUnion = union;
        return requireNonNull(link).send(new UnionDefinition(union));
    }

    /** Returns the number of bytes sent. */
    public int sendRequest(ScoreRequest request, Signature payloadSignature, AttemptListener listener) {
        int frameLength = requireNonNull(link).send(request);
        monitor.recordRequest(request.sentNanos());
        // The latency of a frame without rows is not comparable with that of the others.
        if (!isLocal() && request.rowCount() > 0) {
            unansweredBytes.recordSilence(monitor.getSilenceNanos(request.sentNanos()), request.sentNanos());
            unansweredBytes.recordSend(frameLength, request.sentNanos());
        }
        pendingRequests.addEntry(new PendingRequests.Entry(request, frameLength, payloadSignature), listener);
        return frameLength;
    }

    /** Returns false if the leaf cannot be asked now. {@code listener} is not called if the connection closes first. */
    boolean tryRequestCatalog(String knownVersion, Consumer<Message.CatalogReply> listener) {
        if (!established || closed || catalogListener != null) {
            return false;
        }
        catalogListener = listener;
        requireNonNull(link).send(new Message.CatalogRequest(knownVersion));
        return true;
    }

    /**
     * Returns how long a frame may wait in the leaf's queue if its answer is due in {@code remainingNanos}. A saturated leaf keeps
     * its queue at this limit, so without the time for the answer, all its answers would be late. See journal/unlanded/leaf-loss.md.
     */
    public int computeTimeoutMicros(long remainingNanos) {
        // The idle latency is a minimum, and may be that of a much larger frame.
        long answerNanos = Math.min(unansweredBytes.getIdleLatencyNanos() * 3 / 2, remainingNanos / 4);
        return Math.clamp(NANOSECONDS.toMicros(remainingNanos - answerNanos), 0, Integer.MAX_VALUE);
    }

    public void abandonAttempt(AttemptListener listener) {
        pendingRequests.abandonEntries(listener);
    }

    public ByteBudget getByteBudget() {
        return byteBudget;
    }

    /** Whether the leaf takes resident frames of {@code signature}, or needs no rows for it. */
    public boolean hasResidentRows(Signature signature, long nowNanos) {
        boolean isRetryDue = nowNanos - rowRetryNanos >= 0;
        if (signature.equals(residentSignature) && isRetryDue) {
            return true;
        }
        if (!tableStatus.signatureIds().contains(signature.getId()) || !isRetryDue) {
            return !signature.readsScope(Scope.CANDIDATE);
        }
        residentSignature = signature;
        return true;
    }

    /** Returns what limits the rows of the index that the leaf's tables have, or nothing if they have all. */
    public List<BatchLimit> listBatchLimits() {
        return lagging ? context.view().getIndexBatches().listLimits(tableStatus.positions()) : List.of();
    }

    /**
     * Returns 0 if the leaf has every resident row for {@code signature}, 1 if it lacks some, and 2 if it has no tables.
     *
     * @param includesPaused whether a leaf that lacks rows because its stream is paused ranks like one that has all
     */
    public int rankByMissingRows(Signature signature, boolean includesPaused, long nowNanos) {
        if (!hasResidentRows(signature, nowNanos)) {
            return 2;
        }
        return (includesPaused && tableStatus.paused()) || listBatchLimits().isEmpty() ? 0 : 1;
    }

    /** Whether the leaf is on this machine, so that bytes cost no network bandwidth. */
    public boolean isLocal() {
        return requireNonNull(link).isLocal();
    }

    public PeerMonitor getMonitor() {
        return monitor;
    }

    /** Whether the leaf is unlikely to answer soon, so that it gets frames only if no other replica can. */
    public boolean isEjected(long nowNanos) {
        return pausing || monitor.isSuspected(nowNanos);
    }

    Health getHealth(long nowNanos) {
        if (!established || closed) {
            return Health.DISCONNECTED;
        }
        if (announcement == null) {
            return Health.NOT_SERVING;
        }
        return isEjected(nowNanos) ? Health.EJECTED : Health.SERVING;
    }

    boolean hasCapacity() {
        return !pendingRequests.isFull() && requireNonNull(link).isWritable();
    }

    /** Returns the longer of the expected latency and the age of the oldest unanswered frame. */
    public long getBacklogNanos(long nowNanos) {
        return Math.max(monitor.estimateLatencyNanos(nowNanos), pendingRequests.getOldestAgeNanos(nowNanos));
    }

    public int getPendingCount() {
        return pendingRequests.getCount();
    }

    /** Sends a heartbeat if the connection is idle, sooner after a stall, and closes it {@code closeDelayNanos} after the silence timeout. */
    void checkLiveness(long nowNanos, long closeDelayNanos) {
        boolean wasSuspected = suspected;
        suspected = getHealth(nowNanos) == Health.EJECTED;
        if (suspected && !wasSuspected) {
            context.metrics().recordEjection();
        }
        unansweredBytes.recordSilence(monitor.getSilenceNanos(nowNanos), nowNanos);
        long intervalNanos = monitor.hasStalled() ? STALLED_HEARTBEAT_INTERVAL_NANOS : HEARTBEAT_INTERVAL_NANOS;
        if (monitor.getSilenceNanos(nowNanos) > SILENCE_TIMEOUT_NANOS + closeDelayNanos) {
            close(new IOException("no answer for %d s".formatted(NANOSECONDS.toSeconds(SILENCE_TIMEOUT_NANOS))));
        } else if (established && !pingPending && monitor.getIdleNanos(nowNanos) > intervalNanos) {
            monitor.recordRequest(nowNanos);
            pingPending = true;
            requireNonNull(link).send(new Ping(nowNanos));
        }
    }

    /** Sends the topology and the leaf's deployment if the root's are newer. */
    void forwardDesiredState() {
        if (leafState != null) {
            DesiredState state = context.view().getDesiredState(identity.partition());
            if (state.hasUpdateFor(leafState)) {
                leafState = state;
                requireNonNull(link).send(state);
            }
        }
    }

    void close(@Nullable Throwable cause) {
        if (link != null) {
            link.close();
        }
        onClose(cause);
    }

    @Override
    public void onOpen(Link openedLink) {
        link = openedLink;
        if (closed) {
            openedLink.close();
        } else {
            openedLink.send(handshake.createHello(context.credentials().getToken(Role.NODE)));
        }
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        long nowNanos = context.scheduler().getNanoTime();

        if (!handshake.isComplete()) {
            handshake.acceptAnswer(message);
            return;
        }
        switch (message) {
            case Message.Answer answer -> handleAnswer(answer, nowNanos);
            case Ping ping
            when pingPending -> {
                pingPending = false;
                observation.recordDelay(nowNanos - ping.sentNanos());
                monitor.recordProbeAnswer(ping.sentNanos(), nowNanos);
            }
            case Announcement newAnnouncement -> {
                if (announcement == null) {
                    requireNonNull(link).send(new Message.Acknowledgement(context.rootId(), context.workerCount()));
                }
                replaceAnnouncement(newAnnouncement);
            }
            case Message.PauseNotice notice -> pausing = notice.pausing();
            case Message.Progress _ -> monitor.recordProgress(nowNanos);
            case Message.CatalogReply reply
            when catalogListener != null -> {
                Consumer<Message.CatalogReply> listener = catalogListener;
                catalogListener = null;
                listener.accept(reply);
            }
            case Message.TableStatus status -> {
                // A first position explains the rejection that preceded it.
                if (!lagging && !status.positions().isEmpty()) {
                    rowRetryNanos = nowNanos;
                }
                tableStatus = status;
                lagging = !status.positions().isEmpty();
                residentSignature = null;
                context.view().getIndexBatches().recordTableStatus(identity.leafId(), status, nowNanos);
                observation.setTableStatus(status);
            }
            case Withdrawal _ -> replaceAnnouncement(null);
            case Message.Standby standby -> replaceStandby(standby.version());
            case DesiredState state -> {
                leafState = state;
                leafDeployment = state.deployment();
                replaceStandby(standbyVersion);
                context.view().updateFromLeaf(state);
                forwardDesiredState();
            }
            default ->
                throw new ProtocolException(
                        "a root does not accept %s", message.getClass().getSimpleName());
        }
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
        if (closed) {
            return;
        }
        closed = true;
        unansweredBytes.setCounted(false, context.scheduler().getNanoTime());
        replaceAnnouncement(null);
        replaceStandby(null);
        if (cause instanceof ProtocolException) {
            context.metrics().recordProtocolError();
        }
        if (cause != null) {
            observation.recordFailure();
        }
        closeListener.accept(cause);
        pendingRequests.failAll(Reason.UNAVAILABLE);
    }

    private void replaceAnnouncement(@Nullable Announcement replacement) {
        latestSignature = getSignature(replacement);
        context.view().replaceSignature(getSignature(announcement), latestSignature);
        announcement = replacement;
        if (replacement != null) {
            context.view().recordServingPartition(identity.partition(), context);
        }

        if (!established) {
            established = true;
            monitor.recordUntimedAnswer(context.scheduler().getNanoTime());
        }
    }

    /**
     * The root fetches no features for a standby version that only awaits a rollback. A promoted canary stays usable from the leaf's
     * new deployment until its announcement, which is a later message.
     */
    private void replaceStandby(@Nullable Announcement replacement) {
        standbyVersion = replacement;
        Announcement canary = replacement != null
                        && leafDeployment != null
                        && replacement.model().equals(leafDeployment.model())
                        && replacement
                                .version()
                                .equals(
                                        leafDeployment.canary() == null
                                                ? leafDeployment.stableVersion()
                                                : leafDeployment.findUserCanaryVersion())
                ? replacement
                : null;
        context.view().replaceSignature(getSignature(canaryVersion), getSignature(canary));
        canaryVersion = canary;
    }

    private static @Nullable Signature getSignature(@Nullable Announcement version) {
        return version == null ? null : version.signature();
    }

    // An answer is validated while its request is still queued, so that closing the connection fails that request over
    // too.
    private void handleAnswer(Message.Answer answer, long nowNanos) {
        PendingRequests.Entry request = pendingRequests.getOldest(answer.requestId());
        observation.recordDelay(
                nowNanos - request.sentNanos - (answer instanceof ScoreReply reply ? reply.scoringNanos() : 0));
        monitor.recordAnswer(request.sentNanos, nowNanos);
        if (!isLocal() && request.rowCount > 0) {
            unansweredBytes.recordAnswer(
                    request.frameLength,
                    request.sentNanos,
                    answer instanceof ScoreReply reply ? reply.scoringNanos() : 0,
                    answer instanceof ScoreReply reply ? reply.queueNanos() : 0,
                    nowNanos);
        }
        switch (answer) {
            case ScoreReply reply -> handleReply(reply, request, nowNanos);
            case Message.ObsoleteAnswer _ ->
                throw new ProtocolException(
                        "the leaf lacks rows that requestId=%x did not refer to", request.requestId);
            case SignatureMismatch mismatch -> {
                context.metrics().recordSignatureMismatch();
                latestSignature = mismatch.requiredSignature();
                pendingRequests.completeOldest(
                        request.requestId, listener -> listener.onSignatureMismatch(mismatch.requiredSignature()));
            }
            case Rejection rejection -> handleRejection(rejection, request, nowNanos);
        }
    }

    private void handleReply(ScoreReply reply, PendingRequests.Entry request, long nowNanos) {
        Signature expected = reply.signatureId().equals(request.signature.getId())
                ? request.signature
                : findSignatureWithin(request.signature, reply.signatureId());
        int scoreCount = request.rowCount * reply.getOutputCount();
        if (reply.scores().length != scoreCount || !reply.signatureId().equals(expected.getId())) {
            throw new ProtocolException(
                    "the reply has %d scores for signature %s, expected %d for %s",
                    reply.scores().length, reply.signatureId(), scoreCount, expected);
        }

        monitor.recordServiceTime(reply.scoringNanos());
        queue.recordAnswer(
                request.rowCount, nowNanos - request.sentNanos - reply.scoringNanos(), reply.queueNanos(), nowNanos);
        pendingRequests.completeOldest(request.requestId, listener -> listener.onReply(reply, expected));
    }

    /** An untrimmed payload is scored by one of the versions that the leaf last named. Returns {@code union} if none fits. */
    private Signature findSignatureWithin(Signature union, SignatureId signatureId) {
        return Stream.<@Nullable Signature>of(latestSignature, getSignature(announcement), getSignature(standbyVersion))
                .filter(signature ->
                        signature != null && signature.getId().equals(signatureId) && union.containsAll(signature))
                .findFirst()
                .orElse(union);
    }

    private void handleRejection(Rejection rejection, PendingRequests.Entry request, long nowNanos) {
        context.metrics().recordRejection(rejection.reason());
        boolean expired = rejection.reason() == RejectionReason.EXPIRED;
        if (rejection.reason() == RejectionReason.ROWS_UNAVAILABLE) {
            rowRetryNanos = nowNanos + ROW_RETRY_NANOS;
            pendingRequests.completeOldest(request.requestId, AttemptListener::onRowsUnavailable);
        } else if (expired && nowNanos - request.expiryNanos < 0) {
            // A clock has stepped, as when a machine is suspended. The leaf measures the offset anew on each
            // connection.
            close(new IOException("the leaf rejected a request as expired before its timeout"));
        } else {
            if (expired) {
                queue.recordExpiry(request.rowCount, nowNanos - request.sentNanos, nowNanos);
            }
            pendingRequests.completeOldest(
                    request.requestId,
                    listener -> listener.onFailure(expired ? Reason.DEADLINE_EXCEEDED : Reason.UNAVAILABLE));
        }
    }
}
