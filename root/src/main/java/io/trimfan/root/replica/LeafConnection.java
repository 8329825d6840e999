package io.trimfan.root.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.Signature;
import io.trimfan.node.Role;
import io.trimfan.root.admission.QueueMonitor;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.CacheQuery;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.MissingRows;
import io.trimfan.transport.Message.Ping;
import io.trimfan.transport.Message.Refusal;
import io.trimfan.transport.Message.Rejection;
import io.trimfan.transport.Message.RejectionReason;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.SignatureMismatch;
import io.trimfan.transport.Message.UnionDefinition;
import io.trimfan.transport.Message.Welcome;
import io.trimfan.transport.Message.Withdrawal;
import io.trimfan.transport.ProtocolException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The root's end of one connection, from the attempt to open it until it closes: the handshake, the leaf's announced
 * signature, the requests in flight and heartbeats. Only its lane's thread accesses it.
 */
public final class LeafConnection implements LinkListener {
    static final long HEARTBEAT_INTERVAL_NANOS = SECONDS.toNanos(3);
    /** Ejection already keeps traffic away from a silent leaf, so closing can wait until a pause is implausible. */
    static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private static final int MAX_PENDING_REQUEST_COUNT = 1024;
    /** The row count of a cache query, which no score reply can match. */
    private static final int NO_SCORES = -1;

    private record PendingRequest(
            long requestId,
            Signature signature,
            int rowCount,
            int frameLength,
            long expiryNanos,
            AttemptListener listener) {
        PendingRequest toAbandoned() {
            return new PendingRequest(
                    requestId,
                    signature,
                    rowCount,
                    frameLength,
                    expiryNanos,
                    new AbandonedAttempt(listener.getStartNanos()));
        }
    }

    private final LaneContext context;
    private final LeafIdentity identity;
    private final HedgeBudget hedgeBudget;
    private final QueueMonitor queue;
    private final Consumer<@Nullable Throwable> closeListener;
    private final ReuseBudget reuseBudget = new ReuseBudget();
    private final ReplicaHealth health = new ReplicaHealth();
    private final Deque<PendingRequest> pendingRequests = new ArrayDeque<>();
    private @Nullable Link link;
    private @Nullable Announcement announcement;
    private @Nullable DesiredState leafState;
    private @Nullable Signature definedUnion;
    private @Nullable Signature latestSignature;
    private boolean welcomed;
    private boolean established;
    private boolean pingPending;
    private boolean closed;
    /** The later of the last message received and the start of the wait for the next. */
    private long lastActivityNanos;

    LeafConnection(LaneContext context, LeafIdentity identity, Consumer<@Nullable Throwable> closeListener) {
        this.context = context;
        this.identity = identity;
        this.closeListener = closeListener;
        hedgeBudget = context.view().getHedgeBudget(identity.leafId(), context.laneCount());
        queue = context.admission().getPartitionQueue(identity.partition());
        lastActivityNanos = context.scheduler().getNanoTime();
    }

    public String getLeafId() {
        return identity.leafId();
    }

    /** Returns what the leaf runs, or null if it accepts no requests. */
    public @Nullable Announcement getAnnouncement() {
        return announcement;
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
        hedgeBudget.recordFirstAttempt(request.requiredBytes());
        long expiryNanos = request.sentNanos() + MICROSECONDS.toNanos(request.timeoutMicros());
        int frameLength = requireNonNull(link).send(request);
        return awaitAnswer(new PendingRequest(
                request.requestId(), payloadSignature, request.rowCount(), frameLength, expiryNanos, listener));
    }

    /** Returns the number of bytes sent. */
    public int sendQuery(CacheQuery query, Signature signature, AttemptListener listener) {
        int frameLength = requireNonNull(link).send(query);
        return awaitAnswer(new PendingRequest(query.requestId(), signature, NO_SCORES, frameLength, 0, listener));
    }

    /** Drops the reference to {@code listener}, so that a silent leaf does not keep answered requests in memory. */
    public void abandonAttempt(AttemptListener listener) {
        for (int count = pendingRequests.size(); count > 0; count--) {
            PendingRequest request = pendingRequests.removeFirst();
            pendingRequests.addLast(request.listener.equals(listener) ? request.toAbandoned() : request);
        }
    }

    public ReuseBudget getReuseBudget() {
        return reuseBudget;
    }

    /** Whether the leaf is on this machine, so that bytes cost no network bandwidth. */
    public boolean isLocal() {
        return requireNonNull(link).isLocal();
    }

    public long getHedgeDelayNanos() {
        return health.getHedgeDelayNanos();
    }

    public boolean tryWithdrawHedgeBudget(int bytes, boolean overdraftAllowed) {
        return hedgeBudget.tryWithdraw(bytes, overdraftAllowed);
    }

    /** Returns how long the leaf has owed an answer without sending anything. */
    public long getSilenceNanos(long nowNanos) {
        return isWaiting() ? Math.max(0, nowNanos - lastActivityNanos) : 0;
    }

    /** Avoids this connection until it answers a probe quickly. */
    public void eject(long nowNanos) {
        if (!health.isEjected()) {
            health.eject(nowNanos);
            context.metrics().recordEjection();
        }
    }

    public boolean isEjected() {
        return health.isEjected();
    }

    Health getHealth() {
        if (!established || closed) {
            return Health.DISCONNECTED;
        }
        if (announcement == null) {
            return Health.NOT_SERVING;
        }
        return health.isEjected() ? Health.EJECTED : Health.SERVING;
    }

    boolean hasCapacity() {
        return pendingRequests.size() < MAX_PENDING_REQUEST_COUNT
                && requireNonNull(link).isWritable();
    }

    boolean hasPendingRequests() {
        return !pendingRequests.isEmpty();
    }

    /** Estimates how long one more request would take. */
    long estimateLatencyNanos(long nowNanos) {
        return (pendingRequests.size() + 1) * (health.getExpectedLatencyNanos() + getSilenceNanos(nowNanos));
    }

    /** Sends a heartbeat if the connection is idle or ejected, and closes it after a long silence. */
    void checkLiveness(long nowNanos) {
        if (getSilenceNanos(nowNanos) > SILENCE_TIMEOUT_NANOS) {
            close(new IOException("no answer for %d s".formatted(NANOSECONDS.toSeconds(SILENCE_TIMEOUT_NANOS))));
        } else if (established
                && !pingPending
                && (health.isProbeDue(nowNanos) || nowNanos - lastActivityNanos > HEARTBEAT_INTERVAL_NANOS)) {
            startWaiting(nowNanos);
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
            openedLink.send(new Hello(
                    Message.MIN_PROTOCOL_VERSION,
                    Message.MAX_PROTOCOL_VERSION,
                    identity,
                    context.credentials().getToken(Role.NODE)));
        }
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        lastActivityNanos = context.scheduler().getNanoTime();
        if (!welcomed) {
            checkWelcome(message);
            return;
        }
        switch (message) {
            case ScoreReply reply -> handleReply(reply);
            case MissingRows missing ->
                removeRequest(missing.requestId()).listener.onMissingRows(missing.indexes());
            case SignatureMismatch mismatch -> {
                context.metrics().recordSignatureMismatch();
                latestSignature = mismatch.requiredSignature();
                removeRequest(mismatch.requestId()).listener.onSignatureMismatch(mismatch.requiredSignature());
            }
            case Rejection rejection -> handleRejection(rejection);
            case Ping ping -> {
                pingPending = false;
                health.recordProbe(lastActivityNanos - ping.sentNanos(), lastActivityNanos);
            }
            case Announcement newAnnouncement -> replaceAnnouncement(newAnnouncement);
            case Withdrawal _ -> replaceAnnouncement(null);
            case DesiredState state -> {
                leafState = state;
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
        replaceAnnouncement(null);
        if (cause instanceof ProtocolException) {
            context.metrics().recordProtocolError();
        }
        closeListener.accept(cause);
        while (!pendingRequests.isEmpty()) {
            pendingRequests.removeFirst().listener.onFailure(Reason.UNAVAILABLE);
        }
    }

    private int awaitAnswer(PendingRequest request) {
        startWaiting(context.scheduler().getNanoTime());
        pendingRequests.addLast(request);
        return request.frameLength;
    }

    private void replaceAnnouncement(@Nullable Announcement replacement) {
        latestSignature = replacement == null ? null : replacement.signature();
        context.view().replaceSignature(announcement == null ? null : announcement.signature(), latestSignature);
        announcement = replacement;
        established = true;
    }

    private void checkWelcome(Message message) {
        if (message instanceof Refusal refusal) {
            throw new ProtocolException("the handshake was refused: %s", refusal.reason());
        }
        if (!(message instanceof Welcome(int protocolVersion, LeafIdentity leaf))
                || !identity.equals(leaf)
                || protocolVersion < Message.MIN_PROTOCOL_VERSION
                || protocolVersion > Message.MAX_PROTOCOL_VERSION) {
            throw new ProtocolException("expected a Welcome from %s, got %.200s", identity, message);
        }
        welcomed = true;
    }

    private void handleReply(ScoreReply reply) {
        // Validated while still queued, so that closing the connection fails this request over too.
        PendingRequest request = getOldestRequest(reply.requestId());
        // An untrimmed payload is scored by whichever version the leaf last named.
        Signature expected = reply.signatureId().equals(request.signature.getId())
                        || latestSignature == null
                        || !request.signature.containsAll(latestSignature)
                ? request.signature
                : latestSignature;
        if (reply.scores().length != request.rowCount || !reply.signatureId().equals(expected.getId())) {
            throw new ProtocolException(
                    "the reply has %d scores for signature %s, expected %d for %s",
                    reply.scores().length, reply.signatureId(), request.rowCount, expected);
        }
        removeRequest(reply.requestId());
        health.recordReply(lastActivityNanos - request.listener.getStartNanos());
        queue.recordLatency(lastActivityNanos - request.listener.getStartNanos());
        request.listener.onReply(reply, expected);
    }

    private void handleRejection(Rejection rejection) {
        context.metrics().recordRejection(rejection.reason());
        boolean expired = rejection.reason() == RejectionReason.EXPIRED;
        if (expired && lastActivityNanos - getOldestRequest(rejection.requestId()).expiryNanos < 0) {
            // A clock has stepped, as when a machine is suspended. The leaf measures the offset anew on each
            // connection.
            close(new IOException("the leaf rejected a request as expired before its timeout"));
        } else {
            AttemptListener listener = removeRequest(rejection.requestId()).listener;
            if (expired) {
                queue.recordExpiry(lastActivityNanos - listener.getStartNanos());
            }
            listener.onFailure(expired ? Reason.DEADLINE_EXCEEDED : Reason.UNAVAILABLE);
        }
    }

    @CanIgnoreReturnValue
    private PendingRequest removeRequest(long requestId) {
        PendingRequest request = getOldestRequest(requestId);
        pendingRequests.removeFirst();
        return request;
    }

    private PendingRequest getOldestRequest(long requestId) {
        PendingRequest request = pendingRequests.peekFirst();
        if (request == null || request.requestId != requestId) {
            throw new ProtocolException("the leaf answered requestId=%x out of order", requestId);
        }
        return request;
    }

    private boolean isWaiting() {
        return !established || pingPending || !pendingRequests.isEmpty();
    }

    private void startWaiting(long nowNanos) {
        if (!isWaiting()) {
            lastActivityNanos = nowNanos;
        }
    }
}
