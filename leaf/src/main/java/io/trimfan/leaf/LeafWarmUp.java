package io.trimfan.leaf;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.leaf.table.FixedTables;
import io.trimfan.leaf.table.StreamBudget;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
import io.trimfan.node.WarmUpRunner;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.resident.warmup.ResidentWarmUp;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.Ping;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.MessageCodec;
import io.trimfan.transport.Payload;
import io.trimfan.transport.netty.EventLoopScheduler;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.LinkServer;
import io.trimfan.transport.netty.NettyConnector;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Sends frames to a private session over loopback, so that the JIT compiles the path from the socket to the scorer. */
final class LeafWarmUp implements LinkListener {

    /** Past C2's threshold of 5,000 calls, also for methods that were deoptimized on the way. */
    private static final int FRAME_COUNT = 12_000;

    private static final int FRAMES_PER_ROLLOUT = 100;
    /** Too large for one read. */
    private static final int FRAGMENTED_PAYLOAD_SIZE = 1_100_000;
    /** Ends the frames early for a model that is slow to score. */
    private static final Duration MAX_CPU_TIME = Duration.ofSeconds(12);
    /** A leaf's first deployment waits for a warm-up, and by default times out after 60 s. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final String NAME = "warm-up";
    private static final LeafIdentity IDENTITY = new LeafIdentity(NAME, NAME, NAME);
    private static final Signature SIGNATURE = Signature.of(List.of(Feature.of("x", Scope.CONTEXT, ValueType.INT32)));
    private static final String MODEL = """
            {"format": "linear", "bias": 0, "terms": [{"feature": "x", "weight": 1}]}""";
    static final LoadedModel MINIMAL_MODEL =
            LoadedModel.importArtifact(new ModelArtifact(NAME, NAME, MODEL.getBytes(UTF_8), SIGNATURE), null);

    private final LoadedModel model;
    private final @Nullable ResidentWarmUp resident;

    private final Iterator<Message> frames;
    private Revision revision = Revision.ZERO;
    private volatile @Nullable Link link;
    /** True for the first announcement and for each answer; false when the connection closes. */
    private final BlockingQueue<Boolean> events = new LinkedBlockingQueue<>();

    private boolean announced;

    /** {@code resident} has the tables that the resident ones of {@code frames} name. */
    LeafWarmUp(LoadedModel model, List<Message> frames, @Nullable ResidentWarmUp resident) {
        this.model = model;
        this.resident = resident;

        this.frames = Iterators.cycle(frames);
    }

    /** Returns whether the JIT compiled the decoder of resident payloads before the warm-up's timeout. */
    static boolean warmUpDecoder() {
        try (var _ = WarmUpRunner.start("resident rows", MAX_CPU_TIME, TIMEOUT)) {
            return ResidentWarmUp.compileDecoder();
        }
    }

    /** Runs with the leaf's first model, because code compiled for another kind of scorer would be discarded. */
    static void warmUpScoring(LoadedModel model, boolean expectsRowReuse) {
        Signature signature = model.getSignature();
        List<Message> frames = new ArrayList<>(Collections.nCopies(60, generateRequest(model, 3, 0.5)));
        frames.addAll(Collections.nCopies(4, generateRequest(model, 200, 0.9)));
        ResidentWarmUp resident =
                expectsRowReuse && signature.readsScope(Scope.CANDIDATE) ? new ResidentWarmUp(signature) : null;
        if (resident != null) {
            for (ResidentWarmUp.Request request : resident.getRequests()) {
                // Half of all frames are resident, so that both kinds pass C2's threshold.
                frames.addAll(Collections.nCopies(
                        request.rowCount() < 100 ? 11 : 1,
                        createRequest(model, true, request.rowCount(), request.payload())));
            }
        }
        frames.add(generateRequest(model, 0, 0));
        // Otherwise the first expired frame would deoptimize every leaf at once, just when they are overloaded.
        frames.add(new ScoreRequest(
                0,
                signature.getId(),
                Message.ANY_VERSION,
                false,
                System.nanoTime(),
                -1,
                0,
                0,
                Payload.create(FRAGMENTED_PAYLOAD_SIZE, _ -> {})));
        try (resident;
                WarmUpRunner runner = WarmUpRunner.start("scoring", MAX_CPU_TIME, TIMEOUT)) {
            // The second session's handshake and first frames are then profiled too, as a real connection's will be.
            new LeafWarmUp(model, frames, resident).sendFrames(FRAME_COUNT / 8, runner);
            new LeafWarmUp(model, frames, resident).sendFrames(FRAME_COUNT, runner);
        }
    }

    void sendFrames(int frameCount, WarmUpRunner runner) {
        MeterRegistry meters = Metrics.createRegistry();
        RowAssembler rows = new RowAssembler(
                resident == null ? new TableMemory(0) : resident.getMemory(), new StreamBudget(0), meters);
        try (EventLoops eventLoops = new EventLoops(NAME, 1)) {
            EventLoopScheduler scheduler = eventLoops.getSchedulers().getFirst();
            ModelManager models = new ModelManager(
                    IDENTITY,
                    scheduler,
                    name -> CompletableFuture.completedFuture(name.equals(model.getName()) ? model : MINIMAL_MODEL),
                    new FixedTables(
                            resident == null
                                    ? Map.of()
                                    : Map.of(model.getSignature().getId(), resident.getTables())));
            models.updateDesiredState(createDeployment(model));
            LeafMetrics metrics = new LeafMetrics(meters);
            int port = LinkServer.listen(
                    eventLoops,
                    HostAndPort.fromParts("127.0.0.1", 0),
                    null,
                    () -> new LeafSession(
                            models, rows, new RootConnections(), CatalogSource.NONE, Credentials.NONE, metrics));
            new NettyConnector(scheduler, null, CongestionControl.SYSTEM).connect("127.0.0.1:" + port, this);
            waitForLeaf();

            runner.repeatCall(frameCount, 1, index -> {
                exchangeFrame();
                if (index % FRAMES_PER_ROLLOUT == 0) {
                    rollOutAndBack();
                }
                return true;
            });
            runner.waitForCompiler(this::exchangeFrame);
        }
    }

    /** The frames in between are scored by a draining version. */
    private void rollOutAndBack() {
        sendMessage(createDeployment(MINIMAL_MODEL));
        exchangeFrame();
        exchangeFrame();
        sendMessage(createDeployment(model));
        // The first message of another type would deoptimize the encoder.
        for (Message message : List.of(
                new Message.Standby(MINIMAL_MODEL.getStandbyAnnouncement()),
                new Message.Standby(null),
                Message.TableStatus.NONE,
                new Message.Progress(),
                new Message.PauseNotice(false))) {
            MessageCodec.encode(message).joinBuffers().release();
        }
    }

    private DesiredState createDeployment(LoadedModel deployed) {
        ModelVersion name = deployed.getName();
        revision = revision.incrementNumber();
        return new DesiredState(
                new Topology(revision, List.of(NAME), Map.of(NAME, name.model())),
                new Deployment(name.model(), revision, name.version(), null, List.of(), List.of()));
    }

    private void exchangeFrame() {
        sendMessage(frames.next());
        waitForLeaf();
    }

    private void waitForLeaf() {
        checkState(Uninterruptibles.takeUninterruptibly(events), "the warm-up connection closed");
    }

    private void sendMessage(Message message) {
        Link leaf = requireNonNull(link);
        leaf.getScheduler().execute(() -> leaf.send(message));
    }

    @Override
    public void onOpen(Link openedLink) {
        link = openedLink;
        openedLink.send(new Hello(Message.MIN_PROTOCOL_VERSION, Message.MAX_PROTOCOL_VERSION, IDENTITY, ""));
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        if (message instanceof Message.Answer || (message instanceof Announcement && !announced)) {
            announced = true;
            if (ThreadLocalRandom.current().nextInt(100) == 0) {
                requireNonNull(link).send(new Ping(System.nanoTime()));
            }
            events.add(true);
        }
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
        events.add(false);
    }

    static Message generateRequest(LoadedModel model, int rowCount, double nullFraction) {
        Signature signature = model.getSignature();
        ColumnBatch batch = PayloadBuilder.buildBatch(
                signature, new RandomValues(1, nullFraction).generateRows(signature, rowCount));
        return createRequest(model, false, rowCount, batch.getSegment());
    }

    private static Message createRequest(LoadedModel model, boolean isResident, int rowCount, MemorySegment content) {
        Payload payload = copyPayload(content);
        return new ScoreRequest(
                0,
                model.getSignature().getId(),
                model.getAnnouncement().versionId(),
                isResident,
                System.nanoTime(),
                Integer.MAX_VALUE,
                rowCount,
                payload.getSize(),
                payload);
    }

    // Never released: a leaf warms up only once.
    private static Payload copyPayload(MemorySegment source) {
        return Payload.create((int) source.byteSize(), segment -> segment.copyFrom(source));
    }
}
