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
import io.trimfan.core.reuse.TrimmedRowCache;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.Ping;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Payload;
import io.trimfan.transport.netty.EventLoopScheduler;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.LinkServer;
import io.trimfan.transport.netty.NettyConnector;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends frames to a private session over loopback until the JIT has compiled the path from the socket to the scorer.
 * The scorer's own kernels are warmed up with each model.
 */
final class LeafWarmUp implements LinkListener {
    private static final int REQUEST_COUNT = 6_000;
    private static final int ROW_COUNT = 8;
    private static final String NAME = "warm-up";
    private static final LeafIdentity IDENTITY = new LeafIdentity(NAME, NAME, NAME);
    private static final Signature SIGNATURE = Signature.of(List.of(Feature.of("x", Scope.CONTEXT, ValueType.INT32)));
    private static final String MODEL = """
            {"format": "linear", "bias": 0, "terms": [{"feature": "x", "weight": 1}]}""";

    private final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private @Nullable Link link;
    private int sentCount;

    private LeafWarmUp() {}

    static void warmUp() {
        MeterRegistry meters = Metrics.createRegistry();
        try (RowAssembler rows = new RowAssembler(TrimmedRowCache.MIN_CAPACITY, meters);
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
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        if (sentCount == REQUEST_COUNT) {
            requireNonNull(link).close();
        } else if (message instanceof Announcement || message instanceof ScoreReply) {
            Payload payload = Payload.create(Integer.BYTES, segment -> segment.fill((byte) sentCount));
            requireNonNull(link)
                    .send(new ScoreRequest(
                            sentCount++,
                            SIGNATURE.getId(),
                            false,
                            System.nanoTime(),
                            Integer.MAX_VALUE,
                            ROW_COUNT,
                            payload.getSize(),
                            payload));
            payload.release();
            if (sentCount % 100 == 0) {
                link.send(new Ping(System.nanoTime()));
            }
        }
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
