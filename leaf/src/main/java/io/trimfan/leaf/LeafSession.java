package io.trimfan.leaf;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.resident.table.ResidentDecoder;
import io.trimfan.transport.Link;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Hello;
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
import io.trimfan.transport.MovableLinkListener;
import io.trimfan.transport.ProtocolException;
import io.trimfan.transport.Scheduler;
import java.io.IOException;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leaf's end of one connection: the handshake, announcements, and the check and scoring of each frame. */
public final class LeafSession implements MovableLinkListener {
    private static final long HANDSHAKE_TIMEOUT_NANOS = SECONDS.toNanos(10);
    /** A live root sends a heartbeat every few seconds, so a longer silence means that its machine has failed. */
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(60);

    /** Stands for the scores of an interrupted shadow frame. */
    private static final float[] NO_SCORES = {};

    private static final Logger logger = LoggerFactory.getLogger(LeafSession.class);

    private final ModelManager models;
    private final RowAssembler rows;
    private final RootConnections roots;
    private final CatalogSource catalogs;
    private final Credentials credentials;
    private final LeafMetrics metrics;
    private final QueueDelayEstimator queueDelay = new QueueDelayEstimator();
    private Runnable unsubscribe = () -> {};
    private @Nullable Link link;
    private Scheduler.@Nullable ScheduledTask idleCheck;
    private boolean idle = true;
    private boolean readingCatalog;
    private int protocolVersion;
    private long lastScoringNanos;
    private long lastQueueNanos;
    private Runnable progressListener = () -> {};

    /** When the incomplete frame began to arrive, or its progress was last reported. */
    private OptionalLong partialFrameNanos = OptionalLong.empty();

    private @Nullable ServingState announcedState;
    private @Nullable Signature unionSignature;
    private @Nullable Signature signatureWithinUnion;

    public LeafSession(
            ModelManager models,
            RowAssembler rows,
            RootConnections roots,
            CatalogSource catalogs,
            Credentials credentials,
            LeafMetrics metrics) {
        this.rows = rows;
        this.models = models;
        this.roots = roots;
        this.catalogs = catalogs;
        this.credentials = credentials;
        this.metrics = metrics;
    }

    @Override
    public void onOpen(Link openedLink) {
        link = openedLink;
        idleCheck = openedLink.getScheduler().schedule(HANDSHAKE_TIMEOUT_NANOS, this::closeIfIdle);
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        idle = false;
        partialFrameNanos = OptionalLong.empty();
        metrics.recordFrame(message, frameLength);
        ServingState state = announcedState;
        if (state == null) {
            handleHello(message);
            return;
        }
        if (message instanceof Ping && models.isRetired()) {
            // The leaf has moved to another partition. A root keeps a replica for as long as it is connected.
            getLink().close();
            return;
        }
        switch (message) {
            case ScoreRequest request -> handleRequest(request, frameLength, state);
            case Message.ObsoleteRequest request -> getLink().send(new Message.ObsoleteAnswer(request.requestId()));
            case Ping ping -> {
                metrics.recordDelay(queueDelay.recordFrame(ping.sentNanos(), getNanoTime()));
                getLink().send(ping);
            }
            case DesiredState desiredState -> models.updateDesiredState(desiredState);
            case Message.Acknowledgement acknowledgement -> roots.recordAcknowledgement(getLink(), acknowledgement);
            case Message.CatalogRequest request -> relayCatalog(request);
            case UnionDefinition definition -> {
                unionSignature = definition.signature();
                signatureWithinUnion = null;
            }
            default ->
                throw new ProtocolException(
                        "a leaf does not accept %s", message.getClass().getSimpleName());
        }
    }

    @Override
    public void onPartialFrame() {
        if (announcedState == null) {
            return;
        }
        long nowNanos = getNanoTime();
        if (partialFrameNanos.isEmpty()) {
            partialFrameNanos = OptionalLong.of(nowNanos);
        } else if (nowNanos - partialFrameNanos.getAsLong() >= ProgressReporter.MAX_INTERVAL_NANOS) {
            partialFrameNanos = OptionalLong.of(nowNanos);
            getLink().send(new Message.Progress());
        }
    }

    @Override
    public void onThreadExit() {
        getProgressReporter().removeLink(getLink());
        requireNonNull(idleCheck).cancel();
    }

    @Override
    public void onThreadEntry() {
        if (announcedState != null) {
            getProgressReporter().addLink(getLink());
        }
        long timeoutNanos = announcedState == null ? HANDSHAKE_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS;
        idleCheck = getLink().getScheduler().schedule(timeoutNanos, this::closeIfIdle);
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
        unsubscribe.run();
        if (link != null) {
            roots.removeConnection(link);
            getProgressReporter().removeLink(link);
        }
        if (idleCheck != null) {
            idleCheck.cancel();
        }
        if (cause != null && !(cause instanceof IOException)) {
            metrics.recordProtocolError();
            logger.warn("Closed a root's connection: {}", cause.toString());
        }
    }

    private void handleHello(Message message) {
        if (!(message instanceof Hello hello)) {
            throw new ProtocolException(
                    "the first message is %s, expected Hello",
                    message.getClass().getSimpleName());
        }
        protocolVersion = Math.min(hello.maxProtocolVersion(), Message.MAX_PROTOCOL_VERSION);
        if (!credentials.isAuthorized(Role.NODE, hello.token())) {
            refuseConnection("the node token is wrong");
        } else if (protocolVersion < Math.max(hello.minProtocolVersion(), Message.MIN_PROTOCOL_VERSION)) {
            refuseConnection("the leaf speaks protocol versions %d to %d"
                    .formatted(Message.MIN_PROTOCOL_VERSION, Message.MAX_PROTOCOL_VERSION));
        } else if (!models.getIdentity().equals(hello.leaf())) {
            refuseConnection("the address belongs to " + models.getIdentity());
        } else {
            getLink().send(new Welcome(protocolVersion, models.getIdentity()));
            if (protocolVersion >= Message.COMPRESSION_PROTOCOL_VERSION) {
                getLink().enableCompression();
            }
            getProgressReporter().addLink(getLink());
            roots.addConnection(getLink());
            unsubscribe = models.addListener(() -> getLink().getScheduler().execute(this::announceState));
            announceState();
        }
    }

    private void relayCatalog(Message.CatalogRequest request) {
        if (readingCatalog) {
            throw new ProtocolException("a CatalogRequest arrived before the reply to the previous one");
        }
        readingCatalog = true;
        var _ = catalogs.readCatalog(request.knownVersion())
                .exceptionally(_ -> Message.CatalogReply.UNAVAILABLE)
                .thenAcceptAsync(
                        reply -> {
                            readingCatalog = false;
                            getLink().send(reply);
                        },
                        getLink().getScheduler());
    }

    private void refuseConnection(String reason) {
        getLink().send(new Refusal(reason));
        getLink().close();
    }

    private void announceState() {
        ServingState previous = announcedState;
        ServingState state = models.getState();
        announcedState = state;
        if (previous == null || state.desiredState().hasUpdateFor(previous.desiredState())) {
            getLink().send(state.desiredState());
        }
        Message.TableStatus status = state.tables().toStatus();
        if (protocolVersion >= Message.RESIDENT_PROTOCOL_VERSION
                && !status.equals(
                        previous == null
                                ? Message.TableStatus.NONE
                                : previous.tables().toStatus())) {
            getLink().send(status);
        }
        LoadedModel model = state.activeModel();
        if (previous == null || !Objects.equals(model, previous.activeModel())) {
            if (model != null && !isReadableByRoot(model)) {
                logger.warn(
                        "{} has several outputs, so it is withdrawn from a root of protocol version {}; upgrade that root",
                        model.getName(),
                        protocolVersion);
            }
            getLink().send(model == null || !isReadableByRoot(model) ? new Withdrawal() : model.getAnnouncement());
        }
        LoadedModel standby = state.standbyModel();
        if (!Objects.equals(standby, previous == null ? null : previous.standbyModel())) {
            getLink()
                    .send(new Message.Standby(
                            standby == null || !isReadableByRoot(standby) ? null : standby.getStandbyAnnouncement()));
        }
    }

    private boolean isReadableByRoot(LoadedModel model) {
        return model.getOutputCount() == 1 || protocolVersion >= Message.OUTPUTS_PROTOCOL_VERSION;
    }

    private void handleRequest(ScoreRequest request, int frameLength, ServingState state) {
        long startNanos = getNanoTime();
        long delayNanos = queueDelay.recordFrame(request.sentNanos(), startNanos);
        metrics.recordDelay(delayNanos);
        BusyPeriod busyPeriod = roots.getBusyPeriod();
        lastQueueNanos = Math.min(delayNanos, busyPeriod.startFrame(startNanos));
        metrics.recordQueueTime(lastQueueNanos);
        ProgressReporter reporter = getProgressReporter();
        reporter.startFrame(request.timeoutMicros(), startNanos);
        if (state.isShadowVersion(request.versionId())) {
            long limitNanos =
                    ShadowTimeLimit.computeLimitNanos(request.timeoutMicros(), roots.getUserTimeouts(), delayNanos);
            progressListener = new ShadowTimeLimit(reporter, this::getNanoTime, startNanos + limitNanos);
        } else {
            roots.getUserTimeouts().addSample(request.timeoutMicros());
            progressListener = reporter;
        }
        boolean expired = delayNanos > MICROSECONDS.toNanos(request.timeoutMicros());
        Message answer =
                expired ? rejectRequest(request, RejectionReason.EXPIRED) : answerRequest(request, state, startNanos);
        getLink().send(answer);
        int requiredBytes = countRequiredBytes(request, answer);
        metrics.recordRequiredBytes(requiredBytes);
        rows.getBudget().recordFrame(frameLength, requiredBytes);
        busyPeriod.finishFrame(getNanoTime());
    }

    /** A resident payload that is scored counts with its measured size. */
    private static int countRequiredBytes(ScoreRequest request, Message answer) {
        return answer instanceof ScoreReply reply && request.requiredBytes() > 0 && reply.requiredBytes() > 0
                ? reply.requiredBytes()
                : request.requiredBytes();
    }

    private Message answerRequest(ScoreRequest request, ServingState state, long startNanos) {
        LoadedModel selected = state.selectModel(request.versionId());
        boolean isUntrimmed = selected != null && isUntrimmedFor(request, selected.getSignature());
        // A draining version that reads every feature has the union's signature, but must not take another's frames.
        boolean namesSelected =
                selected != null && selected.getAnnouncement().versionId() == Math.abs(request.versionId());
        LoadedModel model =
                isUntrimmed && namesSelected ? null : state.findModel(request.signatureId(), request.versionId());
        if (model != null) {
            return request.resident()
                    ? scoreResidentRows(request, model, state, startNanos)
                    : scoreRequest(request, model, model.getSignature(), startNanos);
        }
        if (selected == null) {
            return rejectRequest(request, RejectionReason.NOT_SERVING);
        }
        if (isUntrimmed) {
            return scoreRequest(request, selected, requireNonNull(unionSignature), startNanos);
        }
        metrics.recordSignatureMismatch();
        return new SignatureMismatch(request.requestId(), selected.getSignature());
    }

    /** Whether the payload is laid out by the connection's union, and that contains {@code signature}. */
    private boolean isUntrimmedFor(ScoreRequest request, Signature signature) {
        if (unionSignature == null
                || request.resident()
                || !unionSignature.getId().equals(request.signatureId())
                || !(signature.equals(signatureWithinUnion) || unionSignature.containsAll(signature))) {
            return false;
        }
        signatureWithinUnion = signature;
        return true;
    }

    private Message scoreRequest(ScoreRequest request, LoadedModel model, Signature payloadSignature, long startNanos) {
        TiledBatch batch = model.wrapPayload(payloadSignature, request.payload().asSegment(), request.rowCount());
        return createReply(request, model, scoreBatch(model, batch), 0, startNanos);
    }

    private Message scoreResidentRows(ScoreRequest request, LoadedModel model, ServingState state, long startNanos) {
        ResidentDecoder.Scored scored = rows.assembleBatch(
                model.getSignature(),
                state.tables().getTables(model.getSignature()),
                request.payload().asSegment(),
                request.rowCount(),
                batch -> scoreBatch(model, batch));
        if (scored == null) {
            models.reportMissingRows();
            return rejectRequest(request, RejectionReason.ROWS_UNAVAILABLE);
        }
        return createReply(request, model, scored.scores(), scored.requiredBytes(), startNanos);
    }

    private float[] scoreBatch(LoadedModel model, TiledBatch batch) {
        long startNanos = getNanoTime();
        batch.setProgressListener(progressListener);
        try {
            float[] scores = model.scoreBatch(batch, metrics, startNanos);
            lastScoringNanos = getNanoTime() - startNanos;
            return scores;
        } catch (ShadowTimeLimit.ExceededException _) {
            return NO_SCORES;
        }
    }

    private Message createReply(
            ScoreRequest request, LoadedModel model, float[] scores, long requiredBytes, long startNanos) {
        if (scores.length != model.getOutputCount() * request.rowCount() || !isReadableByRoot(model)) {
            // A root takes EXPIRED before the timeout for a step of the clock, and closes the connection.
            return rejectRequest(request, RejectionReason.NOT_SERVING);
        }
        ModelVersion name = model.getName();
        metrics.recordScores(name, request.rowCount(), getNanoTime() - startNanos);
        return new ScoreReply(
                request.requestId(),
                name.model(),
                name.version(),
                model.getSignature().getId(),
                scores,
                model.getOutputNames(),
                Ints.saturatedCast(lastScoringNanos),
                Ints.saturatedCast(lastQueueNanos),
                Ints.saturatedCast(requiredBytes));
    }

    private Message rejectRequest(ScoreRequest request, RejectionReason reason) {
        metrics.recordRejection(reason);
        return new Rejection(request.requestId(), reason);
    }

    private void closeIfIdle() {
        if (idle) {
            getLink().close();
        } else {
            idle = true;
            idleCheck = getLink().getScheduler().schedule(IDLE_TIMEOUT_NANOS, this::closeIfIdle);
        }
    }

    private ProgressReporter getProgressReporter() {
        return roots.getProgressReporter(getLink().getScheduler());
    }

    private long getNanoTime() {
        return getLink().getScheduler().getNanoTime();
    }

    private Link getLink() {
        return requireNonNull(link);
    }
}
