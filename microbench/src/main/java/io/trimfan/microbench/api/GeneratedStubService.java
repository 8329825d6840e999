package io.trimfan.microbench.api;

import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.root.scoring.PartitionResult;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * The losing design: the stock gRPC service with generated marshalling. It is a lower bound of that design's cost,
 * since it neither validates nor converts the inline features. See journal/client-api.md.
 */
final class GeneratedStubService extends ScoringGrpc.ScoringImplBase {
    private final ConstantScoringService service;

    private GeneratedStubService(ConstantScoringService service) {
        this.service = service;
    }

    /** Starts a server with Armeria's default settings, and returns its port. */
    static int startServer(ConstantScoringService service) {
        Server server = Server.builder()
                .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .workerGroup(EventLoopGroups.newEventLoopGroup(1, "api"), /* shutdownOnStop= */ true)
                .service(GrpcService.builder()
                        .addService(new GeneratedStubService(service))
                        .build())
                .build();
        server.start().join();
        return server.activeLocalPort();
    }

    @Override
    public void score(ScoreRequest request, StreamObserver<ScoreResponse> observer) {
        if (service.tryAdmit() == null) {
            observer.onError(Status.RESOURCE_EXHAUSTED.asRuntimeException());
            return;
        }
        ScoreResponse.Builder response = ScoreResponse.newBuilder();
        for (PartitionResult partition : service.result.results()) {
            var message = response.addResultsBuilder()
                    .setPartition(partition.partition())
                    .setSignatureId(partition.signatureId().toString());
            for (float score : partition.scores()) {
                message.addScores(score);
            }
        }
        for (int index = 0; index < request.getCandidateIdsCount(); index++) {
            response.addCandidateRevisions(
                    service.result.snapshot().candidates().getRevision(index));
        }
        observer.onNext(response.build());
        observer.onCompleted();
    }
}
