package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.REQUEST;
import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.node.Credentials;
import io.trimfan.root.api.call.ScoreHandler;
import io.trimfan.root.api.http.Authorizer;
import io.trimfan.root.api.http.ClientPort;
import io.trimfan.root.status.TrafficWindow;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The gRPC scoring calls that bypass Armeria. */
class GrpcStreamTest extends AbstractApiTest {
    /** A call whose headers have been sent. */
    private record OpenCall(ClientCall<ScoreRequest, ScoreResponse> call, CompletableFuture<Status> status) {}

    @Test
    void firstCallOfAConnectionBypassesArmeria() {
        CompletableFuture<Boolean> isInArmeria = new CompletableFuture<>();
        api.service.responder = query -> {
            isInArmeria.complete(StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getClassName().endsWith(".Http2RequestDecoder"))));
            return CompletableFuture.completedFuture(FakeScoringService.createResult(query));
        };

        assertThat(api.callScore(REQUEST).getResultsCount()).isOne();
        assertThat(isInArmeria).isCompletedWithValue(false);
    }

    @Test
    void cancelledOrStalledUploadReleasesItsPermit() {
        OpenCall cancelled = openCall(api.channel);
        OpenCall stalled = openCall(api.channel);
        // The client flushes the headers of a unary call only with later frames.
        api.callScore(REQUEST);
        await().atMost(TIMEOUT).until(() -> api.service.heldPermitCount.get() == 2);

        cancelled.call.cancel("cancelled by the test", null);

        await().atMost(TIMEOUT).until(() -> api.service.heldPermitCount.get() == 1);
        assertThat(stalled.status).isNotDone();
        assertThat(stalled.status)
                .succeedsWithin(TIMEOUT)
                .extracting(Status::getCode)
                .isEqualTo(Status.Code.DEADLINE_EXCEEDED);
        await().atMost(TIMEOUT).until(() -> api.service.heldPermitCount.get() == 0);
        assertThat(api.callScore(REQUEST).getResultsCount()).isOne();
    }

    @Test
    void callThatIsCancelledWhileItIsScoredDoesNotDelayTheDrain() throws InterruptedException {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        api.service.responder = query -> gate.thenApply(_ -> FakeScoringService.createResult(query));
        OpenCall cancelled = openCall(api.channel);
        cancelled.call.sendMessage(REQUEST);
        cancelled.call.halfClose();
        await().atMost(TIMEOUT).until(() -> !api.service.queries.isEmpty());
        cancelled.call.cancel("cancelled by the test", null);
        // This call follows the reset on the connection.
        api.service.responder = query -> CompletableFuture.completedFuture(FakeScoringService.createResult(query));
        api.callScore(REQUEST);
        gate.complete(null);

        // A drain that waits for a call ends after 10 s.
        assertThat(Thread.ofPlatform().start(api.server::close).join(Duration.ofSeconds(9)))
                .isTrue();
        assertThat(api.service.heldPermitCount).hasValue(0);
    }

    @Test
    void busyClientIsMovedToNewConnectionsAndLosesNoCall() {
        MeterRegistry registry = new SimpleMeterRegistry();
        TrafficWindow traffic = new TrafficWindow(System::nanoTime);
        ScoreHandler handler = new ScoreHandler(api.service, () -> true, registry, traffic, null, null);
        try (ClientPort port = new ClientPort(
                HostAndPort.fromParts("127.0.0.1", 0),
                null,
                /* maxConnectionAge= */ Duration.ofMillis(100),
                (builder, _) -> ApiServer.addMethodRoutes(
                        builder,
                        List.of(ApiServer.createScoreMethod(handler)),
                        new Authorizer(Credentials.NONE),
                        registry,
                        traffic,
                        /* shardCount= */ 1))) {
            ManagedChannel channel = NettyChannelBuilder.forAddress("127.0.0.1", port.getPort())
                    .usePlaintext()
                    .build();
            Set<SocketAddress> connections = new HashSet<>();
            try {
                await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).until(() -> {
                    OpenCall open = openCall(channel);
                    open.call.sendMessage(REQUEST);
                    open.call.halfClose();
                    assertThat(open.status.join().getCode()).isEqualTo(Status.Code.OK);
                    connections.add(open.call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR));
                    return connections.size() == 5;
                });
            } finally {
                channel.shutdownNow();
            }
        }
    }

    private static OpenCall openCall(ManagedChannel channel) {
        OpenCall open = new OpenCall(
                channel.newCall(ScoringGrpc.getScoreMethod(), CallOptions.DEFAULT), new CompletableFuture<>());
        open.call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        open.status.complete(status);
                    }
                },
                new Metadata());
        open.call.request(1);
        return open;
    }
}
