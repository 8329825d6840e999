package io.trimfan.root.api.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.root.api.ApiFixture;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionAgeTest {
    private static final int THREAD_COUNT = 4;

    private final Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();

    @Test
    void busyStockClientIsMovedToNewConnectionsAndLosesNoCall() {
        GrpcService service = GrpcService.builder()
                .addService(new ScoringGrpc.ScoringImplBase() {
                    @Override
                    public void score(ScoreRequest request, StreamObserver<ScoreResponse> observer) {
                        connections.add(ServiceRequestContext.current().remoteAddress());
                        observer.onNext(
                                ScoreResponse.newBuilder().setComplete(true).build());
                        observer.onCompleted();
                    }
                })
                .build();
        try (ClientPort port = new ClientPort(
                HostAndPort.fromParts("127.0.0.1", 0),
                null,
                Duration.ofMillis(100),
                (builder, _) -> builder.service(service))) {
            ManagedChannel channel = NettyChannelBuilder.forAddress("127.0.0.1", port.getPort())
                    .usePlaintext()
                    .build();
            try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
                List<CompletableFuture<Void>> callers = Stream.generate(
                                () -> CompletableFuture.runAsync(() -> callUntilMoved(channel), threads))
                        .limit(THREAD_COUNT)
                        .toList();
                assertThat(callers).allSatisfy(caller -> assertThat(caller).succeedsWithin(ApiFixture.TIMEOUT));
            } finally {
                channel.shutdownNow();
            }
        }
    }

    private void callUntilMoved(ManagedChannel channel) {
        Deadline deadline = Deadline.after(ApiFixture.TIMEOUT.toSeconds(), SECONDS);
        while (connections.size() < 10) {
            assertThat(ScoringGrpc.newBlockingStub(channel)
                            .withDeadline(deadline)
                            .score(ApiFixture.REQUEST)
                            .getComplete())
                    .isTrue();
        }
    }
}
