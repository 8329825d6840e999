package io.trimfan.bench.driver;

import com.google.common.net.HostAndPort;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.workload.Workload;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Compiles the driver's code against a loopback server of its own, so that its start-up is not the roots' latency. */
final class DriverWarmUp {
    private static final double MAX_SECONDS = 5;
    private static final int MAX_REQUEST_COUNT = 12_000;
    private static final int BURST_SIZE = 4;

    private DriverWarmUp() {}

    static void warmUp(Workload workload, EventLoopGroup eventLoops) throws IOException, InterruptedException {
        ScoreResponse response = createResponse(workload);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(loopback, 0))
                .bossEventLoopGroup(eventLoops)
                .workerEventLoopGroup(eventLoops)
                .channelType(EpollServerSocketChannel.class)
                .directExecutor()
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .addService(new ScoringGrpc.ScoringImplBase() {
                    @Override
                    public void score(ScoreRequest request, StreamObserver<ScoreResponse> observer) {
                        // An overload phase is mostly refusals.
                        if (ThreadLocalRandom.current().nextBoolean()) {
                            observer.onError(Status.RESOURCE_EXHAUSTED
                                    .withDescription("warm-up")
                                    .asException());
                            return;
                        }
                        observer.onNext(response);
                        observer.onCompleted();
                    }
                })
                .build()
                .start();
        List<String> roots = List.of(HostAndPort.fromParts(loopback.getHostAddress(), server.getPort())
                .toString());
        double deadline = BenchClock.getSeconds()
                + Math.min(MAX_SECONDS, workload.traffic().warmupSeconds());
        try (LoadDriver driver = new LoadDriver(
                new DrivePlan(workload, 0, 0, 1), roots, Credentials.NONE, eventLoops, Path.of("/dev/null"))) {
            driver.waitUntilConnected();
            for (int count = 1; count <= MAX_REQUEST_COUNT && BenchClock.getSeconds() < deadline; count++) {
                driver.sendRequest(BenchClock.getSeconds(), 0);
                if (count % BURST_SIZE == 0) {
                    driver.waitForResponses();
                }
            }
        } finally {
            server.shutdown();
        }
    }

    private static ScoreResponse createResponse(Workload workload) {
        int candidateCount = workload.traffic().candidatesPerRequest().max();
        PartitionResult result = PartitionResult.newBuilder()
                .setPartition(Workload.getPartitionName(0))
                .addAllScores(Collections.nCopies(candidateCount, 1f))
                .build();
        return ScoreResponse.newBuilder()
                .setComplete(true)
                .setUserRevision(1)
                .addAllCandidateRevisions(Collections.nCopies(candidateCount, 1L))
                .addAllResults(Collections.nCopies(workload.partitionCount(), result))
                .build();
    }
}
