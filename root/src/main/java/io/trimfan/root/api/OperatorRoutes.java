package io.trimfan.root.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ServerCacheControl;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.file.HttpFile;
import com.linecorp.armeria.server.grpc.GrpcHealthCheckService;
import com.linecorp.armeria.server.grpc.GrpcService;
import com.linecorp.armeria.server.healthcheck.SettableHealthChecker;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.node.Metrics;
import io.trimfan.node.Role;
import io.trimfan.root.api.call.ApiError;
import io.trimfan.root.api.http.Authorizer;
import io.trimfan.root.api.http.UnsentResponses;
import io.trimfan.root.api.json.JsonCodec;
import io.trimfan.root.scoring.RecentInlineFeatures;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.root.status.ClusterReport;
import io.trimfan.root.status.Overview;
import io.trimfan.root.status.TrafficWindow;
import io.trimfan.store.FeatureStore;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The read-only endpoints for operators and their tools: health, metrics, status, and gRPC reflection. */
record OperatorRoutes(
        ScoringService service,
        BooleanSupplier readiness,
        FeatureStore store,
        Authorizer authorizer,
        PrometheusMeterRegistry registry,
        TrafficWindow traffic,
        Supplier<ClusterReport> clusterReader,
        RecentInlineFeatures inlineFeatures) {
    private static final long HEALTH_POLL_MILLIS = 50;
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

    void addHttpRoutes(ServerBuilder builder) {
        builder.service("/health/live", (_, _) -> HttpResponse.of("live\n"));
        builder.service(
                "/health/ready",
                (_, _) -> readiness.getAsBoolean()
                        ? HttpResponse.of("ready\n")
                        : HttpResponse.of(HttpStatus.SERVICE_UNAVAILABLE, MediaType.PLAIN_TEXT_UTF_8, "not ready\n"));
        builder.route()
                .get("/metrics")
                .build((context, _) -> renderResponse(
                        context, MediaType.parse(Metrics.CONTENT_TYPE), () -> HttpData.ofUtf8(registry.scrape())));
        addJsonRoute(builder, "/v1/status", service::getStatus);
        addJsonRoute(builder, "/v1/overview", this::createOverview);
        addJsonRoute(builder, "/v1/inline-features", () -> inlineFeatures.listNames(System.nanoTime()));
        addJsonRoute(
                builder,
                OpenedStore.PATH,
                () -> new OpenedStore(store.fetchStoreId(), readiness.getAsBoolean(), store.findStandbyStoreId()));
        addJsonRoute(builder, RootCapabilities.PATH, () -> RootCapabilities.CURRENT);
        addJsonRoute(builder, "/v1/canaries", this::listCanaryReports);
        addAuthorizedRoute(
                builder,
                RecentCandidates.PATH,
                Role.NODE,
                MediaType.OCTET_STREAM,
                () -> RecentCandidates.encodeIds(service));
        addPageAsset(builder, "/", "status.html", MediaType.HTML_UTF_8);
        addPageAsset(builder, "/status.css", "status.css", MediaType.CSS_UTF_8);
        for (String script : List.of(
                "status.js",
                "elements.js",
                "tiles.js",
                "bottlenecks.js",
                "partitions.js",
                "cluster.js",
                "models.js",
                "rollouts.js")) {
            addPageAsset(builder, "/" + script, script, MediaType.TEXT_JAVASCRIPT_UTF_8);
        }
    }

    private Overview createOverview() {
        // This may wait for the registry, so the other parts are read after it.
        ClusterReport cluster = clusterReader.get();
        return Overview.of(
                service.getStatus(), traffic.summarizeTraffic(), service.getCanaryReports(), cluster, Instant.now());
    }

    private CanaryReport.Document listCanaryReports() {
        String model = ServiceRequestContext.current().queryParam("model");
        boolean includesExactScores =
                "true".equals(ServiceRequestContext.current().queryParam("exact_scores"));
        boolean includesPartialFlag =
                "true".equals(ServiceRequestContext.current().queryParam("partial_flag"));
        return new CanaryReport.Document(service.getCanaryReports().stream()
                .filter(report -> model == null || model.equals(report.model()))
                .map(report -> includesExactScores ? report : report.withoutExactScores())
                .map(report -> includesPartialFlag ? report : report.withoutPartialFlag())
                .toList());
    }

    private void addJsonRoute(ServerBuilder builder, String path, Supplier<Object> document) {
        addAuthorizedRoute(builder, path, Role.SCORE, MediaType.JSON, () -> Json.toBytes(document.get()));
    }

    private void addAuthorizedRoute(
            ServerBuilder builder, String path, Role role, MediaType type, Supplier<byte[]> body) {
        builder.route().get(path).build((context, request) -> {
            ApiError refusal = authorizer.findRefusal(request.headers(), role);
            if (refusal != null) {
                return JsonCodec.INSTANCE.encodeError(refusal).toHttpResponse();
            }
            return renderResponse(context, type, () -> HttpData.wrap(body.get()));
        });
    }

    private static HttpResponse renderResponse(
            ServiceRequestContext context, MediaType type, Supplier<HttpData> renderer) {
        return HttpResponse.of(
                        () -> HttpResponse.of(
                                HttpStatus.OK, type, UnsentResponses.reserveContent(context, renderer.get())),
                        context.blockingTaskExecutor())
                .recover(
                        TrimfanException.class,
                        failure -> JsonCodec.INSTANCE
                                .encodeError(ApiError.of(failure))
                                .toHttpResponse());
    }

    private static void addPageAsset(ServerBuilder builder, String path, String resourceName, MediaType mediaType) {
        HttpFile file = HttpFile.builder(OperatorRoutes.class.getClassLoader(), "io/trimfan/root/api/" + resourceName)
                .contentType(mediaType)
                .cacheControl(ServerCacheControl.REVALIDATED)
                .setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .build();
        builder.service(path, file.asService());
    }

    /** {@code scheduler} polls the readiness for the clients that watch it, until it shuts down. */
    void addGrpcRoutes(ServerBuilder builder, ScheduledExecutorService scheduler) {
        SettableHealthChecker health = new SettableHealthChecker(readiness.getAsBoolean());
        var _ = scheduler.scheduleWithFixedDelay(
                () -> health.setHealthy(readiness.getAsBoolean()), 0, HEALTH_POLL_MILLIS, TimeUnit.MILLISECONDS);
        GrpcService grpcService = GrpcService.builder()
                .addService(GrpcHealthCheckService.builder()
                        .checkers(health)
                        .serviceCheckers(ScoringGrpc.SERVICE_NAME, health)
                        .serviceCheckers(FeaturesGrpc.SERVICE_NAME, health)
                        .build())
                .addService(ProtoReflectionServiceV1.newInstance())
                // These two only give reflection their descriptors. UnaryEndpoint serves their routes.
                .addService(new ScoringGrpc.ScoringImplBase() {})
                .addService(new FeaturesGrpc.FeaturesImplBase() {})
                .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
                .build();
        grpcService.routes().stream()
                .filter(route -> route.patternString().startsWith("/grpc."))
                .forEach(route -> builder.route().addRoute(route).build(grpcService));
        // Many clients know only v1alpha, whose messages are the same on the wire.
        builder.service(GrpcService.builder()
                .addService(
                        "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
                        ProtoReflectionServiceV1.newInstance(),
                        ServerReflectionGrpc.getServerReflectionInfoMethod())
                .build());
    }
}
