package io.trimfan.leaf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.reuse.ReuseWarmUp;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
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
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.UnionDefinition;
import io.trimfan.transport.Payload;
import io.trimfan.transport.netty.EventLoopScheduler;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.LinkServer;
import io.trimfan.transport.netty.NettyConnector;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends frames to a private session over loopback until the JIT has compiled the path from the socket to the scorer.
 * That includes row reuse, since a leaf cannot know whether a root will use it. The scorer's own
 * kernels are warmed up with each model.
 */
final class LeafWarmUp implements LinkListener {
    private static final int REQUEST_COUNT = 6_000;
    /** Of this many frames, one is a cache query and the next reuses rows. */
    private static final int REUSE_PERIOD = 6;

    private static final int ROW_COUNT = 8;
    private static final String NAME = "warm-up";
    private static final LeafIdentity IDENTITY = new LeafIdentity(NAME, NAME, NAME);
    private static final Signature SIGNATURE = Signature.of(List.of(Feature.of("x", Scope.CONTEXT, ValueType.INT32)));
    private static final String MODEL = """
            {"format": "linear", "bias": 0, "terms": [{"feature": "x", "weight": 1}]}""";

    private final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private final ReuseWarmUp reuse = new ReuseWarmUp(SIGNATURE.getFeatures());
    private final List<ReuseWarmUp.Request> reuseRequests = reuse.createRequests();
    private @Nullable Link link;
    private int sentCount;

    private LeafWarmUp() {}

    static void warmUp() {
        MeterRegistry meters = Metrics.createRegistry();
        try (RowAssembler rows = new RowAssembler(ReuseWarmUp.CACHE_CAPACITY, meters);
                EventLoops eventLoops = new EventLoops(NAME, 1)) {
            EventLoopScheduler scheduler = eventLoops.getSchedulers().getFirst();
            LoadedModel model =
                    LoadedModel.importArtifact(new ModelArtifact(NAME, NAME, MODEL.getBytes(UTF_8), SIGNATURE));
            ModelManager models = new ModelManager(IDENTITY, scheduler, _ -> CompletableFuture.completedFuture(model));
            Revision revision = Revision.ZERO.incrementNumber();
            models.updateDesiredState(new DesiredState(
                    new Topology(revision, List.of(NAME), Map.of(NAME, NAME)),
                    new Deployment(NAME, revision, NAME, null, List.of(), List.of())));
            LeafMetrics metrics = new LeafMetrics(meters);
            int port = LinkServer.listen(
                    eventLoops,
                    HostAndPort.fromParts("127.0.0.1", 0),
                    null,
                    () -> new LeafSession(models, rows, Credentials.NONE, metrics));
            LeafWarmUp client = new LeafWarmUp();
            new NettyConnector(scheduler, null, null).connect("127.0.0.1:" + port, client);
            client.done.join();
        }
    }

    @Override
    public void onOpen(Link openedLink) {
        link = openedLink;
        openedLink.send(new Hello(Message.MIN_PROTOCOL_VERSION, Message.MAX_PROTOCOL_VERSION, IDENTITY, ""));
        // As a union, the reuse signature needs no model that reads its features.
        openedLink.send(new UnionDefinition(reuse.getSignature()));
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        if (sentCount == REQUEST_COUNT) {
            requireNonNull(link).close();
        } else if (message instanceof Announcement || message instanceof ScoreReply || message instanceof MissingRows) {
            sendNextFrame(requireNonNull(link));
        }
    }

    private void sendNextFrame(Link leaf) {
        ReuseWarmUp.Request request = reuseRequests.get(sentCount / REUSE_PERIOD % reuseRequests.size());
        Payload payload;
        switch (sentCount % REUSE_PERIOD) {
            case 0 -> {
                payload = copyPayload(request.query());
                leaf.send(new CacheQuery(sentCount, reuse.getSignature().getId(), payload));
            }
            case 1 -> {
                payload = copyPayload(request.payload());
                leaf.send(createRequest(reuse.getSignature(), true, request.rowCount(), payload));
            }
            default -> {
                payload = Payload.create(Integer.BYTES, segment -> segment.fill((byte) sentCount));
                leaf.send(createRequest(SIGNATURE, false, ROW_COUNT, payload));
            }
        }
        payload.release();
        if (++sentCount % 100 == 0) {
            leaf.send(new Ping(System.nanoTime()));
        }
    }

    private ScoreRequest createRequest(Signature signature, boolean reusesRows, int rowCount, Payload payload) {
        return new ScoreRequest(
                sentCount,
                signature.getId(),
                reusesRows,
                System.nanoTime(),
                Integer.MAX_VALUE,
                rowCount,
                payload.getSize(),
                payload);
    }

    private static Payload copyPayload(MemorySegment source) {
        return Payload.create((int) source.byteSize(), segment -> segment.copyFrom(source));
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
        if (cause == null) {
            done.complete(true);
        } else {
            done.completeExceptionally(cause);
        }
    }
}
