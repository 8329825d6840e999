package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.JSON_REQUEST;
import static io.trimfan.root.api.ApiFixture.REQUEST;
import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static io.trimfan.root.api.ApiFixture.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServerReflectionResponse;
import io.grpc.reflection.v1.ServiceResponse;
import io.grpc.stub.ClientCalls;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.Json;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Revision;
import io.trimfan.root.scoring.RootStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorRoutesTest extends AbstractApiTest {
    @Test
    void healthAndCallsFollowReadiness() {
        assertThat(api.fetchPath("/health/ready").statusCode()).isEqualTo(200);
        assertThat(checkHealth("")).isEqualTo(ServingStatus.SERVING);

        api.service.ready = false;
        assertThat(api.fetchPath("/health/ready").statusCode()).isEqualTo(503);
        assertThat(api.fetchPath("/health/live").statusCode()).isEqualTo(200);
        await().atMost(TIMEOUT).until(() -> checkHealth(ScoringGrpc.SERVICE_NAME) == ServingStatus.NOT_SERVING);
        assertError(api.postJson("/v1/score", JSON_REQUEST), 503, "UNAVAILABLE", "not ready");
        assertError(() -> api.callScore(REQUEST), Status.Code.UNAVAILABLE, "not ready");
    }

    @Test
    void statusParsesBackIntoItsRecord() {
        byte[] json = api.fetchPath("/v1/status").body().getBytes(UTF_8);

        assertThat(Json.parse(json, RootStatus.class, "status")).isEqualTo(api.service.status);
    }

    @Test
    void gaugesCountUnavailablePartitionsAndUnconvergedLeaves() {
        assertThat(api.fetchPath("/metrics").body())
                .contains("trimfan_root_unavailable_partitions 1.0", "trimfan_root_unconverged_leaves 0.0");

        RootStatus before = api.service.status;
        List<Deployment> rolledBack =
                List.of(new Deployment("r0", new Revision(1, 2), "7", null, List.of(), List.of()));
        api.service.status =
                new RootStatus("r0", "c1", true, true, before.traffic(), before.partitions(), rolledBack, List.of());
        assertThat(api.fetchPath("/metrics").body()).contains("trimfan_root_unconverged_leaves 1.0");
    }

    @Test
    void unknownPathAndMethodGetJsonErrors() {
        assertError(api.fetchPath("/v2/score"), 404, "NOT_FOUND", "GET /v2/score");
        assertError(api.fetchPath("/v1/score"), 405, "METHOD_NOT_ALLOWED", "GET /v1/score");
    }

    @ParameterizedTest
    @ValueSource(strings = {"v1", "v1alpha"})
    void reflectionListsServices(String version) {
        var method = ServerReflectionGrpc.getServerReflectionInfoMethod().toBuilder()
                .setFullMethodName("grpc.reflection." + version + ".ServerReflection/ServerReflectionInfo")
                .build();
        ServerReflectionResponse response = ClientCalls.blockingUnaryCall(
                api.channel,
                method,
                CallOptions.DEFAULT,
                ServerReflectionRequest.newBuilder().setListServices("").build());

        assertThat(response.getListServicesResponse().getServiceList())
                .extracting(ServiceResponse::getName)
                .contains(ScoringGrpc.SERVICE_NAME, FeaturesGrpc.SERVICE_NAME);
    }

    @Test
    void leafThatServesAReplacedModelIsUnconverged() {
        RootStatus before = api.service.status;
        RootStatus.PartitionStatus reassigned = new RootStatus.PartitionStatus(
                "p1", "share", before.partitions().get(1).replicas());
        api.service.status = new RootStatus(
                "r0", "c1", true, true, before.traffic(), List.of(reassigned), before.deployments(), List.of());

        assertThat(api.fetchPath("/metrics").body()).contains("trimfan_root_unconverged_leaves 2.0");
    }

    private ServingStatus checkHealth(String service) {
        return HealthGrpc.newBlockingStub(api.channel)
                .check(HealthCheckRequest.newBuilder().setService(service).build())
                .getStatus();
    }
}
