package io.trimfan.root.api;

import com.google.common.net.HostAndPort;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServerListener;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.ForegroundPriority;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.root.admission.MemoryBudget;
import io.trimfan.root.admission.RootMemory;
import io.trimfan.root.api.call.ApiCodec;
import io.trimfan.root.api.call.ApiMethod;
import io.trimfan.root.api.call.FeatureWriteHandler;
import io.trimfan.root.api.call.ScoreHandler;
import io.trimfan.root.api.call.WriteBatch;
import io.trimfan.root.api.grpc.GrpcCodec;
import io.trimfan.root.api.http.Authorizer;
import io.trimfan.root.api.http.ClientPort;
import io.trimfan.root.api.http.UnaryEndpoint;
import io.trimfan.root.api.json.JsonCodec;
import io.trimfan.root.featurelog.FeatureLog;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.root.status.ClusterReport;
import io.trimfan.root.status.TrafficWindow;
import io.trimfan.root.trace.TraceExporter;
import io.trimfan.store.FeatureStore;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A root's client port, which serves gRPC, HTTP/JSON, health, metrics and the status page. */
public final class ApiServer implements AutoCloseable {
    private static final int DECODER_THREAD_COUNT = 4;

    private final ClientPort port;
    private final AtomicBoolean draining;
    private final FeatureStore store;

    private ApiServer(ClientPort port, AtomicBoolean draining, FeatureStore store) {
        this.store = store;
        this.port = port;
        this.draining = draining;
    }

    /** Listens on {@code address}, whose port may be 0. Calls get UNAVAILABLE while {@code service} is not ready. */
    public static ApiServer start(
            HostAndPort address,
            CongestionControl congestionControl,
            Credentials credentials,
            ScoringService service,
            FeatureStore store,
            PrometheusMeterRegistry registry,
            Supplier<ClusterReport> clusterReader,
            @Nullable TraceExporter traces,
            @Nullable FeatureLog featureLog) {
        credentials.checkBindAddress(address.getHost());
        Authorizer authorizer = new Authorizer(credentials);
        TrafficWindow traffic = new TrafficWindow(System::nanoTime);
        BooleanSupplier readiness = () -> service.isReady() && store.getAccess().allowsReads();
        ScoreHandler scoreHandler = new ScoreHandler(service, readiness, registry, traffic, traces, featureLog);
        FeatureWriteHandler writeHandler = new FeatureWriteHandler(service, store);
        List<ApiMethod> methods = List.of(
                createScoreMethod(scoreHandler),
                new ApiMethod(
                        FeaturesGrpc.getWriteFeaturesMethod(),
                        "/v1/features/write",
                        Role.WRITE,
                        (_, codec) -> writeHandler.admitWrite(codec, WriteBatch.Mode.REPLACE)),
                new ApiMethod(
                        FeaturesGrpc.getUpdateFeaturesMethod(),
                        "/v1/features/update",
                        Role.WRITE,
                        (_, codec) -> writeHandler.admitWrite(codec, WriteBatch.Mode.UPDATE)),
                new ApiMethod(
                        FeaturesGrpc.getDeleteEntitiesMethod(),
                        "/v1/entities/delete",
                        Role.WRITE,
                        (_, codec) -> writeHandler.admitDelete(codec)));
        StatusGauges.registerGauges(service, registry);
        AtomicBoolean draining = new AtomicBoolean();
        OperatorRoutes operatorRoutes = new OperatorRoutes(
                service,
                () -> !draining.get() && readiness.getAsBoolean(),
                store,
                authorizer,
                registry,
                traffic,
                clusterReader,
                scoreHandler.getInlineFeatures());
        ClientPort port = new ClientPort(address, credentials.getTls(), (builder, eventLoops) -> {
            // Requests wait unseen in the sockets of a starved API thread, and are then too late even to refuse.
            eventLoops.forEach(eventLoop -> eventLoop.execute(ForegroundPriority::applyToCurrentThread));
            builder.childChannelPipelineCustomizer(pipeline -> congestionControl.applyTo(pipeline.channel()));
            addMethodRoutes(builder, methods, authorizer, registry, traffic, store.getShardCount());
            operatorRoutes.addHttpRoutes(builder);
            operatorRoutes.addGrpcRoutes(builder, eventLoops);
        });
        return new ApiServer(port, draining, store);
    }

    static ApiMethod createScoreMethod(ScoreHandler handler) {
        return new ApiMethod(ScoringGrpc.getScoreMethod(), "/v1/score", Role.SCORE, handler::admitCall);
    }

    static void addMethodRoutes(
            ServerBuilder builder,
            List<ApiMethod> methods,
            Authorizer authorizer,
            MeterRegistry registry,
            TrafficWindow traffic,
            int shardCount) {
        Map<Role, MemoryBudget> byteBudgets = new EnumMap<>(Role.class);
        byteBudgets.put(Role.WRITE, RootMemory.createWriteBodyBudget(shardCount));
        // Each role has its own threads, so that a batch write never delays a scoring request.
        Map<Role, Executor> decoderPools = new EnumMap<>(Role.class);
        for (ApiMethod method : methods) {
            MemoryBudget byteBudget = byteBudgets.computeIfAbsent(method.role(), _ -> RootMemory.createBodyBudget());
            Executor decoders = decoderPools.computeIfAbsent(method.role(), _ -> createDecoderPool(builder));
            for (ApiCodec codec : List.of(GrpcCodec.INSTANCE, JsonCodec.INSTANCE)) {
                builder.route()
                        .post(codec.getPath(method))
                        .build(new UnaryEndpoint(method, codec, authorizer, byteBudget, decoders, registry, traffic));
            }
        }
    }

    private static Executor createDecoderPool(ServerBuilder builder) {
        ExecutorService pool = Executors.newFixedThreadPool(
                DECODER_THREAD_COUNT,
                Thread.ofPlatform().name("api-decoder-", 0).daemon().factory());
        builder.serverListener(
                ServerListener.builder().whenStopped(_ -> pool.shutdown()).build());
        return pool;
    }

    public int getPort() {
        return port.getPort();
    }

    /**
     * Reports not ready, moves clients to other roots, and returns when the calls in progress are answered. The
     * scoring service must stay ready until then.
     */
    @Override
    public void close() {
        draining.set(true);
        // A client continues on another root after an error, so a failed write must not apply later.
        port.drainCalls(store::stopWrites);
    }
}
