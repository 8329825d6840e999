package io.trimfan.root.warmup;

import static java.util.Objects.requireNonNull;

import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.Welcome;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The far end of a warm-up connection: announces a signature and answers frames with zeros. */
final class WarmUpLeaf implements LinkListener {
    /** One in this many reuse payloads is answered with missing rows, and one in its square with a gap in the journal. */
    private static final int FAULT_INTERVAL = 50;

    /** A partition with several versions alternates between them, so that a real rollout deoptimizes no code. */
    private static final int FRAMES_PER_VERSION = 20;

    private final Map<String, List<Announcement>> versionsByPartition;
    private final SplittableRandom random = new SplittableRandom(1);
    private @Nullable Link link;
    private List<Announcement> versions = List.of();
    private int frameCount;

    /** One leaf in four caches nothing, so that the root falls back to plain frames. */
    private boolean cachesRows;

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
                cachesRows = hello.leaf().partition().hashCode() % 4 != 0;
                root.send(new Welcome(hello.maxProtocolVersion(), hello.leaf()));
                versions = requireNonNull(versionsByPartition.get(hello.leaf().partition()));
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
        CacheReport report = null;
        if (request.reusesRows()) {
            long position = request.payload().buffer().slice().getLongLE(ReuseFormat.POSITION_OFFSET);
            boolean gap = position == ReuseFormat.NO_POSITION || random.nextInt(FAULT_INTERVAL * FAULT_INTERVAL) == 0;
            long[] changes = random.longs(random.nextInt(8), -ReuseFormat.HASH_MASK, ReuseFormat.HASH_MASK)
                    .toArray();
            CacheReport baseReport = versions.size() > 1 ? new CacheReport(0, changes, 0, cachesRows) : null;
            report = new CacheReport(gap ? 0 : position, changes, 0, cachesRows, baseReport);
            if (random.nextInt(FAULT_INTERVAL) == 0) {
                return new Message.MissingRows(request.requestId(), BitSet.valueOf(new long[] {1}), report);
            }
        }
        return new ScoreReply(
                request.requestId(),
                RootWarmUp.NAME,
                RootWarmUp.NAME,
                request.signatureId(),
                new float[request.rowCount()],
                report);
    }
}
