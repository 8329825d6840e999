package io.trimfan.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AdminServerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @Test
    void servesHealthAndMetrics() throws Exception {
        AtomicBoolean ready = new AtomicBoolean();
        try (AdminServer server = AdminServer.start("127.0.0.1", 0, Metrics.createRegistry(), ready::get)) {
            assertThat(fetchPath(server, "/health/live").statusCode()).isEqualTo(200);
            assertThat(fetchPath(server, "/health/ready").statusCode()).isEqualTo(503);
            ready.set(true);
            assertThat(fetchPath(server, "/health/ready").statusCode()).isEqualTo(200);
            assertThat(fetchPath(server, "/health").statusCode()).isEqualTo(404);
            assertThat(fetchPath(server, "/metrics").body())
                    .contains(
                            "jvm_memory_used_bytes",
                            "jvm_threads_live_threads",
                            "process_files_open_files",
                            "jvm_gc_time_seconds_total");
        }
    }

    @Test
    void stalledClientDoesNotBlockOtherRequests() throws Exception {
        try (AdminServer server = AdminServer.start("127.0.0.1", 0, Metrics.createRegistry(), () -> true);
                Socket stalledClient = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getPort())) {
            stalledClient.getOutputStream().write("GET /metrics HTTP/1.1\r\nHost:".getBytes(US_ASCII));

            assertThat(fetchPath(server, "/health/live").statusCode()).isEqualTo(200);
            assertThat(fetchPath(server, "/health/ready").statusCode()).isEqualTo(200);
            assertThat(fetchPath(server, "/metrics").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void scrapesOnPlatformThread() throws Exception {
        PrometheusMeterRegistry registry = Metrics.createRegistry();
        Gauge.builder("thread.is.virtual", () -> Thread.currentThread().isVirtual() ? 1 : 0)
                .register(registry);
        try (AdminServer server = AdminServer.start("127.0.0.1", 0, registry, () -> true)) {
            assertThat(fetchPath(server, "/metrics").body()).contains("thread_is_virtual 0.0");
        }
    }

    private static HttpResponse<String> fetchPath(AdminServer server, String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://127.0.0.1:" + server.getPort() + path);
            return client.send(
                    HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
