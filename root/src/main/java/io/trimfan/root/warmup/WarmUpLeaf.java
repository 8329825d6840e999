package io.trimfan.root.warmup;

import static java.util.Objects.requireNonNull;

import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.Welcome;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The far end of a warm-up connection: announces a signature and answers frames with zeros. */
final class WarmUpLeaf implements LinkListener {
    /** One in this many resident payloads is rejected, after which the root sends plain frames for a while. */
    private static final int FAULT_INTERVAL = 1_000;

    /** A partition with several versions alternates between them, so that a real rollout deoptimizes no code. */
    private static final int FRAMES_PER_VERSION = 20;

    private final Map<String, List<Announcement>> versionsByPartition;
    private final SplittableRandom random = new SplittableRandom(1);
    private @Nullable Link link;
    private List<Announcement> versions = List.of();
    private int frameCount;

    WarmUpLeaf(Map<String, List<Announcement>> versionsByPartition) {
        this.versionsByPartition = versionsByPartition;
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
                versions = requireNonNull(versionsByPartition.get(hello.leaf().partition()));
                root.send(new Message.TableStatus(
                        versions.stream()
                                .map(version -> version.signature().getId())
                                .collect(Collectors.toSet()),
                        List.of(),
                        false));
                root.send(versions.getFirst());
            }
            case ScoreRequest request -> {
                root.send(answerRequest(request));
                if (versions.size() > 1 && ++frameCount % FRAMES_PER_VERSION == 0) {
                    root.send(versions.get(frameCount / FRAMES_PER_VERSION % versions.size()));
                }
            }
            case Message.Acknowledgement _ -> {}
            default -> root.send(message);
        }
    }

    @Override
    public void onClose(@Nullable Throwable cause) {}

    private Message answerRequest(ScoreRequest request) {
        return request.resident() && random.nextInt(FAULT_INTERVAL) == 0
                ? new Message.Rejection(request.requestId(), Message.RejectionReason.ROWS_UNAVAILABLE)
                : new ScoreReply(
                        request.requestId(),
                        RootWarmUp.NAME,
                        RootWarmUp.NAME,
                        request.signatureId(),
                        new float[request.rowCount()]);
    }
}
