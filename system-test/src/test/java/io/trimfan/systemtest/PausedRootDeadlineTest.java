package io.trimfan.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import io.netty.channel.epoll.Epoll;
import io.trimfan.core.Json;
import io.trimfan.launcher.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The time that a request spends in the socket of a real, paused root counts towards its deadline. */
class PausedRootDeadlineTest {
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(2);

    @Test
    void onlyRequestThatExpiredInTheSocketIsNotScored() throws IOException, InterruptedException {
        assumeTrue(Epoll.isAvailable());
        try (TestCluster cluster = TestCluster.start(1, spec -> spec.replicaCount(1))) {
            SampleData.deployModel(cluster);
            LocalCluster processes = cluster.getProcesses();
            HostAndPort address = processes.getNode("r0").address();
            try (Socket expired = new Socket(address.getHost(), address.getPort());
                    Socket unexpired = new Socket(address.getHost(), address.getPort())) {
                processes.pauseNode("r0");
                try {
                    waitUntilStopped(processes.getPid("r0"));
                    sendRequest(expired, PAUSE_DURATION.multipliedBy(9).dividedBy(10));
                    sendRequest(unexpired, TestCluster.TIMEOUT);
                    Thread.sleep(PAUSE_DURATION);
                } finally {
                    processes.resumeNode("r0");
                }

                JsonNode response = readResponse(expired);
                assertThat(response.get("results")).isEmpty();
                assertThat(response.get("missing_partitions").findValuesAsText("reason"))
                        .containsExactly("DEADLINE_EXCEEDED");
                SampleData.assertScores(readResponse(unexpired));
            }
        }
    }

    /** Signals are asynchronous. The main thread's state suffices, since it stops after the others have been signalled. */
    private static void waitUntilStopped(long pid) {
        Path status = Path.of("/proc", Long.toString(pid), "status");
        await().atMost(TestCluster.TIMEOUT).until(() -> Files.readString(status).contains("T (stopped)"));
    }

    private static void sendRequest(Socket socket, Duration timeout) throws IOException {
        String body = "{\"user_id\":42,\"candidate_ids\":[17,18],\"deadline_ms\":%d}".formatted(timeout.toMillis());
        socket.getOutputStream()
                .write("POST /v1/score HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s"
                        .formatted(body.length(), body)
                        .getBytes(UTF_8));
    }

    private static JsonNode readResponse(Socket socket) throws IOException {
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
        assertThat(response).startsWith("HTTP/1.1 200");
        String body = response.substring(response.indexOf("\r\n\r\n"));
        return Json.parse(body.getBytes(UTF_8), JsonNode.class, "the response");
    }
}
