package io.trimfan.root.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.Json;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
import io.trimfan.root.featurelog.FeatureLog;
import io.trimfan.root.status.ClusterReport;
import io.trimfan.root.trace.TraceExporter;
import io.trimfan.store.FeatureStore;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A real server on a loopback port, in front of a fake scoring service, with stock gRPC and HTTP clients. */
public final class ApiFixture implements AutoCloseable {
    public static final ScoreRequest REQUEST =
            ScoreRequest.newBuilder().setUserId(1).addCandidateIds(2).build();
    static final String JSON_REQUEST = "{\"user_id\":1,\"candidate_ids\":[2]}";
    public static final Duration TIMEOUT = Duration.ofMinutes(1);

    public final FakeScoringService service = new FakeScoringService();
    volatile ClusterReport cluster = ClusterReport.EMPTY;
    final FeatureStore store;
    final ApiServer server;
    final ManagedChannel channel;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    ApiFixture(Path directory, Credentials credentials) {
        this(directory, credentials, null);
    }

    ApiFixture(Path directory, Credentials credentials, @Nullable TraceExporter traces) {
        this(directory, credentials, traces, null);
    }

    ApiFixture(
            Path directory, Credentials credentials, @Nullable TraceExporter traces, @Nullable FeatureLog featureLog) {
        this(FeatureStore.open("sqlite:" + directory.resolve("features.db")), credentials, traces, featureLog);
    }

    ApiFixture(
            FeatureStore store,
            Credentials credentials,
            @Nullable TraceExporter traces,
            @Nullable FeatureLog featureLog) {
        this.store = store;
        server = ApiServer.start(
                HostAndPort.fromParts("127.0.0.1", 0),
                CongestionControl.SYSTEM,
                credentials,
                service,
                store,
                Metrics.createRegistry(),
                () -> cluster,
                traces,
                featureLog);
        channel = NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
                .usePlaintext()
                .flowControlWindow(1 << 16)
                .build();
    }

    URI getUri(String path) {
        return URI.create("http://127.0.0.1:" + server.getPort() + path);
    }

    ScoreResponse callScore(ScoreRequest request) {
        return ScoringGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT).score(request);
    }

    HttpResponse<String> fetchPath(String path) {
        return sendRequest(HttpRequest.newBuilder(getUri(path)));
    }

    /** {@code headers} alternates names and values. */
    HttpResponse<String> postJson(String path, String body, String... headers) {
        return postBytes(path, body.getBytes(UTF_8), headers);
    }

    HttpResponse<String> postBytes(String path, byte[] body, String... headers) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(getUri(path)).POST(HttpRequest.BodyPublishers.ofByteArray(body));
        return sendRequest(headers.length == 0 ? request : request.headers(headers));
    }

    private HttpResponse<String> sendRequest(HttpRequest.Builder request) {
        return httpClient
                .sendAsync(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    static JsonNode parseJson(String text) {
        return Json.parse(text.getBytes(UTF_8), JsonNode.class, "JSON");
    }

    static void assertError(
            HttpResponse<String> response, int expectedStatus, String expectedCode, String expectedMessage) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        JsonNode error = parseJson(response.body()).get("error");
        assertThat(error.get("code").asText()).isEqualTo(expectedCode);
        assertThat(error.get("message").asText()).contains(expectedMessage);
    }

    static void assertError(Runnable call, Status.Code expectedCode, String expectedMessage) {
        assertThatThrownBy(call::run)
                .isInstanceOf(StatusRuntimeException.class)
                .hasMessageStartingWith(expectedCode.name())
                .hasMessageContaining(expectedMessage);
    }

    @Override
    public void close() {
        channel.shutdownNow();
        httpClient.shutdownNow();
        server.close();
        store.close();
    }
}
