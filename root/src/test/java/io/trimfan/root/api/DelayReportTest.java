package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.JSON_REQUEST;
import static io.trimfan.root.api.ApiFixture.REQUEST;
import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.gson.Gson;
import com.google.gson.reflect.TypeToken;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.EquivalentAddressGroup;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The delay that a root reports, and what a standard gRPC client makes of it. */
class DelayReportTest extends AbstractApiTest {
    private static final String HEADER_NAME = "trimfan-delay-us";
    private static final Metadata.Key<String> DELAY = Metadata.Key.of(HEADER_NAME, Metadata.ASCII_STRING_MARSHALLER);
    private static final int DEADLINE_MILLIS = 60;
    private static final ScoreRequest TIMED_REQUEST =
            REQUEST.toBuilder().setDeadlineMs(DEADLINE_MILLIS).build();
    private static final int WINDOW_CALL_COUNT = 40;

    private final AtomicReference<Metadata> headers = new AtomicReference<>();
    private final AtomicReference<Metadata> trailers = new AtomicReference<>();

    @Test
    void lateResponsesRaiseTheReportOfBothProtocols() {
        delayResponses();

        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).untilAsserted(() -> {
            ScoringGrpc.newBlockingStub(captureMetadata()).score(TIMED_REQUEST);
            assertThat(Long.parseLong(headers.get().get(DELAY))).isGreaterThan(50_000);
        });
        assertThat(api.postJson("/v1/score", JSON_REQUEST)
                        .headers()
                        .firstValueAsLong(HEADER_NAME)
                        .orElseThrow())
                .isPositive();
    }

    @Test
    void refusalsRaiseTheReportAndCarryIt() {
        api.service.overloaded = true;

        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).untilAsserted(() -> {
            ApiFixture.assertError(
                    () -> ScoringGrpc.newBlockingStub(captureMetadata()).score(REQUEST),
                    Status.Code.RESOURCE_EXHAUSTED,
                    "overloaded");
            assertThat(Long.parseLong(trailers.get().get(DELAY))).isGreaterThan(50_000);
        });
    }

    /** The blocked calls have a long deadline, so only the timer can notice them. */
    @Test
    void blockedEventLoopsRaiseTheReportOfAHealthCheckThatStaysServing() {
        api.service.responder = query -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
            return CompletableFuture.completedFuture(FakeScoringService.createResult(query));
        };

        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).untilAsserted(() -> {
            api.callScore(REQUEST.toBuilder().setDeadlineMs(10_000).build());
            HealthCheckResponse health =
                    HealthGrpc.newBlockingStub(captureMetadata()).check(HealthCheckRequest.getDefaultInstance());
            assertThat(health.getStatus()).isEqualTo(HealthCheckResponse.ServingStatus.SERVING);
            // At least one of 8 event loops is blocked.
            assertThat(Long.parseLong(headers.get().get(DELAY))).isGreaterThan(10_000);
        });
    }

    /** With {@code round_robin}, each root would get exactly half of every window. */
    @Test
    void shippedServiceConfigLeavesASlowRootAndReturns(@TempDir Path directory) throws IOException {
        Map<String, Object> config = new Gson()
                .fromJson(Files.readString(Path.of("../examples/clients/service_config.json")), new TypeToken<>() {});
        try (ApiFixture other = new ApiFixture(directory, Credentials.NONE)) {
            NameResolverProvider resolver = new FixedResolverProvider(List.of(api, other));
            NameResolverRegistry.getDefaultRegistry().register(resolver);
            ManagedChannel channel = NettyChannelBuilder.forTarget("fixed:///roots")
                    .usePlaintext()
                    .defaultServiceConfig(config)
                    .build();
            try {
                await().atMost(TIMEOUT)
                        .until(() -> countCallsToFirstRoot(channel) > 0 && other.service.admittedCount.get() > 0);
                var quickResponder = api.service.responder;

                delayResponses();
                await().atMost(TIMEOUT).until(() -> countCallsToFirstRoot(channel) <= WINDOW_CALL_COUNT / 4);

                api.service.responder = quickResponder;
                await().atMost(TIMEOUT).until(() -> countCallsToFirstRoot(channel) >= WINDOW_CALL_COUNT * 2 / 5);
            } finally {
                channel.shutdownNow();
                NameResolverRegistry.getDefaultRegistry().deregister(resolver);
            }
        }
    }

    private int countCallsToFirstRoot(Channel channel) {
        int startCount = api.service.admittedCount.get();
        for (int count = 0; count < WINDOW_CALL_COUNT; count++) {
            ScoringGrpc.newBlockingStub(channel).score(TIMED_REQUEST);
        }
        return api.service.admittedCount.get() - startCount;
    }

    private void delayResponses() {
        api.service.responder = query -> CompletableFuture.supplyAsync(
                () -> FakeScoringService.createResult(query),
                CompletableFuture.delayedExecutor(DEADLINE_MILLIS, MILLISECONDS));
    }

    private Channel captureMetadata() {
        return ClientInterceptors.intercept(
                api.channel, MetadataUtils.newCaptureMetadataInterceptor(headers, trailers));
    }

    private static final class FixedResolverProvider extends NameResolverProvider {
        private final List<EquivalentAddressGroup> addresses;

        FixedResolverProvider(List<ApiFixture> roots) {
            addresses = roots.stream()
                    .map(root -> new EquivalentAddressGroup(
                            new InetSocketAddress(InetAddress.getLoopbackAddress(), root.server.getPort())))
                    .toList();
        }

        @Override
        public @Nullable NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
            return new NameResolver() {
                @Override
                public String getServiceAuthority() {
                    return "roots";
                }

                @Override
                public void start(Listener2 listener) {
                    listener.onResult(ResolutionResult.newBuilder()
                            .setAddressesOrError(StatusOr.fromValue(addresses))
                            .build());
                }

                @Override
                public void shutdown() {}
            };
        }

        @Override
        public String getDefaultScheme() {
            return "fixed";
        }

        @Override
        protected boolean isAvailable() {
            return true;
        }

        @Override
        protected int priority() {
            return 0;
        }
    }
}
