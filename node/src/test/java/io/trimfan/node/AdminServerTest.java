package io.trimfan.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AdminServerTest {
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

    private static HttpResponse<String> fetchPath(AdminServer server, String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://127.0.0.1:" + server.getPort() + path);
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
