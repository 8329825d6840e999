package io.trimfan.root.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.feature.Scope;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AbandonedChangeTest extends AbstractApiTest {
    @Test
    void changeWhoseClientHasGoneIsNotApplied() throws IOException {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        api.service.catalogReadListener = () -> {
            paused.complete(null);
            resumed.join();
        };
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.server.getPort())) {
            // The first call pauses the connection's event loop.
            sendWrite(socket, "{}");
            assertThat(paused).succeedsWithin(ApiFixture.TIMEOUT);
            sendWrite(socket, "{\"scope\":\"user\",\"rows\":[{\"id\":1,\"age\":1}]}");
            socket.shutdownOutput();
            resumed.complete(null);

            await().atMost(ApiFixture.TIMEOUT).until(() -> countEndedCalls() == 2);
        } finally {
            resumed.complete(null);
        }
        assertThat(api.store.fetchRows(Scope.USER, new long[] {1}).join()).containsOnlyNulls();
    }

    private static void sendWrite(Socket socket, String body) throws IOException {
        socket.getOutputStream()
                .write("POST /v1/features/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(body.length(), body)
                        .getBytes(UTF_8));
    }

    private long countEndedCalls() {
        return api.fetchPath("/metrics")
                .body()
                .lines()
                .filter(line -> line.matches("trimfan_api_(call_seconds_count|errors_total)\\{.*} 1(\\.0)?"))
                .count();
    }
}
