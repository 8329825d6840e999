package io.trimfan.root.warmup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.Rejection;
import io.trimfan.transport.Message.RejectionReason;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.Welcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The far end of a warm-up connection: follows the deployments and faults of {@link WarmUpCluster} and answers frames with zeros. */
final class WarmUpLeaf implements LinkListener {
    private static final long STALL_NANOS = WarmUpCluster.FAULT_TIMEOUT.toNanos();

    private final Map<String, List<Signature>> signaturesByPartition;
    private final Supplier<WarmUpFault> currentFault;

    /** The frames that wait for the end of a stall. */
    private final List<ScoreRequest> delayedRequests = new ArrayList<>();

    private @Nullable Link link;
    private String leafId = "";
    private List<Signature> signatures = List.of();
    private int activeVersionId;
    private boolean lagging;

    /** A partition's successive versions cycle through its signatures. */
    WarmUpLeaf(Map<String, List<Signature>> signaturesByPartition, Supplier<WarmUpFault> currentFault) {
        this.currentFault = currentFault;
        this.signaturesByPartition = signaturesByPartition;
    }

    @Override
    public void onOpen(Link openedLink) {
        link = openedLink;
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        Link root = requireNonNull(link);
        switch (message) {
            case Hello hello -> {
                root.send(new Welcome(hello.maxProtocolVersion(), hello.leaf()));
                root.enableCompression();
                leafId = hello.leaf().leafId();
                signatures =
                        requireNonNull(signaturesByPartition.get(hello.leaf().partition()));
                sendTableStatus(root);
                // The root answers with its own state, and from then on sends each change.
                root.send(new DesiredState(Topology.EMPTY, null));
            }
            case DesiredState state -> {
                root.send(state);
                announceVersions(root, requireNonNull(state.deployment()));
            }
            case ScoreRequest request -> handleRequest(root, request, currentFault.get());
            case Message.Acknowledgement _, Message.UnionDefinition _ -> {}
            default -> root.send(message);
        }
    }

    @Override
    public void onClose(@Nullable Throwable cause) {}

    private void announceVersions(Link root, Deployment deployment) {
        Announcement active = createAnnouncement(deployment.selectVersion(leafId));
        activeVersionId = active.versionId();
        root.send(active);
        String canaryVersion = deployment.findUserCanaryVersion();
        String standbyVersion = canaryVersion != null ? canaryVersion : deployment.selectRollbackVersion(leafId);
        root.send(new Message.Standby(standbyVersion == null ? null : createAnnouncement(standbyVersion)));
    }

    private Announcement createAnnouncement(String version) {
        int versionId = Integer.parseInt(version);
        return new Announcement(versionId, RootWarmUp.NAME, version, signatures.get(versionId % signatures.size()));
    }

    private void sendTableStatus(Link root) {
        root.send(new Message.TableStatus(
                signatures.stream().map(Signature::getId).collect(Collectors.toSet()),
                lagging ? List.of(WarmUpData.LAGGING_POSITION) : List.of(),
                false));
    }

    private void handleRequest(Link root, ScoreRequest request, WarmUpFault fault) {
        boolean isFirstReplica = leafId.endsWith(WarmUpCluster.REPLICA_SUFFIXES.getFirst());
        boolean wasLagging = lagging;
        lagging = fault == WarmUpFault.LAGGING_LEAVES;
        if (!delayedRequests.isEmpty()) {
            delayedRequests.add(request);
        } else if (fault == WarmUpFault.STALLED_LEAVES || (fault == WarmUpFault.SLOW_REPLICA && isFirstReplica)) {
            delayedRequests.add(request);
            root.getScheduler().schedule(STALL_NANOS, () -> answerDelayedRequests(root));
        } else if (request.resident() && (fault == WarmUpFault.MISSING_ROWS || (lagging && !wasLagging))) {
            root.send(new Rejection(request.requestId(), RejectionReason.ROWS_UNAVAILABLE));
        } else if (fault == WarmUpFault.SIGNATURE_MISMATCH) {
            root.send(new Message.SignatureMismatch(request.requestId(), signatures.getFirst()));
        } else if (fault == WarmUpFault.PAUSED_REPLICA && isFirstReplica) {
            root.send(new Message.PauseNotice(true));
            root.send(new Message.Progress());
            root.send(new Rejection(request.requestId(), RejectionReason.NOT_SERVING));
            root.send(new Message.PauseNotice(false));
        } else if (fault == WarmUpFault.CLOSED_CONNECTION && isFirstReplica) {
            root.send(new Message.Withdrawal());
            root.close();
        } else {
            root.send(createReply(request));
        }
        if (lagging != wasLagging) {
            sendTableStatus(root);
        }
    }

    private void answerDelayedRequests(Link root) {
        for (ScoreRequest request : delayedRequests) {
            boolean expired = root.getScheduler().getNanoTime() - request.sentNanos()
                    > MICROSECONDS.toNanos(request.timeoutMicros());
            // A leaf that had begun to score a frame answers it however late.
            root.send(
                    expired && request.requestId() % 2 == 0
                            ? new Rejection(request.requestId(), RejectionReason.EXPIRED)
                            : createReply(request));
        }
        delayedRequests.clear();
    }

    private ScoreReply createReply(ScoreRequest request) {
        int versionId = request.versionId() == Message.ANY_VERSION ? activeVersionId : request.versionId();
        return new ScoreReply(
                request.requestId(),
                RootWarmUp.NAME,
                Integer.toString(versionId),
                request.signatureId(),
                new float[request.rowCount()]);
    }
}
