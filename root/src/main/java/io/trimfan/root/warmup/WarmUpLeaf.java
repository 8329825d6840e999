package io.trimfan.root.warmup;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.Welcome;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The far end of a warm-up connection: follows the deployments of {@link WarmUpCluster} and answers frames with zeros. */
final class WarmUpLeaf implements LinkListener {
    /** One in this many resident payloads is rejected, after which the root sends plain frames for a while. */
    private static final int FAULT_INTERVAL = 1_000;

    private final Map<String, List<Signature>> signaturesByPartition;
    private final SplittableRandom random = new SplittableRandom(1);
    private @Nullable Link link;
    private String leafId = "";
    private List<Signature> signatures = List.of();
    private int activeVersionId;

    /** A partition's successive versions cycle through its signatures. */
    WarmUpLeaf(Map<String, List<Signature>> signaturesByPartition) {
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
                leafId = hello.leaf().leafId();
                signatures =
                        requireNonNull(signaturesByPartition.get(hello.leaf().partition()));
                root.send(new Message.TableStatus(
                        signatures.stream().map(Signature::getId).collect(Collectors.toSet()), List.of(), false));
                // The root answers with its own state, and from then on sends each change.
                root.send(new DesiredState(Topology.EMPTY, null));
            }
            case DesiredState state -> {
                root.send(state);
                announceVersions(root, requireNonNull(state.deployment()));
            }
            case ScoreRequest request -> root.send(answerRequest(request));
            case Message.Acknowledgement _ -> {}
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

    private Message answerRequest(ScoreRequest request) {
        int versionId = request.versionId() == Message.ANY_VERSION ? activeVersionId : request.versionId();
        return request.resident() && random.nextInt(FAULT_INTERVAL) == 0
                ? new Message.Rejection(request.requestId(), Message.RejectionReason.ROWS_UNAVAILABLE)
                : new ScoreReply(
                        request.requestId(),
                        RootWarmUp.NAME,
                        Integer.toString(versionId),
                        request.signatureId(),
                        new float[request.rowCount()]);
    }
}
