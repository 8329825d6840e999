package io.trimfan.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.launcher.Node;
import io.trimfan.launcher.ProxiedLink;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TcpProxyTest {
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final int SILENCE_MILLIS = 300;

    private final LinkDelays delays = new LinkDelays();

    @AutoClose
    private final TcpProxy proxy = new TcpProxy(delays);

    @AutoClose
    private ServerSocket listener;

    @AutoClose
    private Socket client;

    @AutoClose
    private Socket server;

    @BeforeEach
    void connectThroughProxy() throws IOException {
        listener = new ServerSocket(0, 8, InetAddress.ofLiteral(Node.HOST));
        listener.setSoTimeout(TIMEOUT_MILLIS);
        proxy.forwardPort("server", listener.getLocalPort(), _ -> "client");
        client = connectClient();
        server = listener.accept();
        server.setSoTimeout(TIMEOUT_MILLIS);
    }

    @Test
    void blockedLinkDeliversEverythingInOrderOnceRestored() throws Exception {
        byte[] content = new byte[48 << 20];
        new SplittableRandom(1).nextBytes(content);
        Runnable restoreLink = delays.addDelay((_, _) -> true, Forwarder.BLOCKED);
        FutureTask<Boolean> sender = new FutureTask<>(() -> {
            client.getOutputStream().write(content);
            client.close();
            return true;
        });
        Thread.startVirtualThread(sender);

        assertReceivesNothing(server);
        assertThat(sender).as("back-pressure stops the sender").isNotDone();
        restoreLink.run();

        assertThat(Arrays.mismatch(server.getInputStream().readAllBytes(), content))
                .isEqualTo(-1);
    }

    @Test
    void blockedLinkHidesClosesAndRefusals() throws IOException {
        Runnable restoreLink = delays.addDelay((_, _) -> true, Forwarder.BLOCKED);
        server.close();
        listener.close();

        try (Socket laterClient = connectClient()) {
            assertReceivesNothing(client);
            assertReceivesNothing(laterClient);
            restoreLink.run();

            assertThat(client.getInputStream().read()).isEqualTo(-1);
            assertThat(laterClient.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void delayAppliesToOneDirection() throws IOException {
        Duration delay = Duration.ofMillis(200);
        var _ = delays.addDelay((sender, _) -> sender.equals("server"), delay.toNanos());
        var _ = delays.addDelay(
                (sender, _) -> sender.equals("client"), Duration.ofHours(1).toNanos());
        long startNanos = System.nanoTime();

        client.getOutputStream().write(1);
        server.getOutputStream().write(2);

        assertThat(client.getInputStream().read()).isEqualTo(2);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(delay);
        assertReceivesNothing(server);
    }

    @Test
    void connectionIsTracedToItsProcess() {
        Path socket = SocketOwners.findClientSocket(client.getLocalPort(), client.getPort())
                .orElseThrow();
        ProcessHandle process = ProcessHandle.current();

        assertThat(SocketOwners.holdsSocket(process.pid(), socket)).isTrue();
        assertThat(SocketOwners.holdsSocket(process.parent().orElseThrow().pid(), socket))
                .isFalse();
    }

    private Socket connectClient() throws IOException {
        Socket socket = new Socket(InetAddress.ofLiteral(ProxiedLink.PROXY_HOST), listener.getLocalPort());
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }

    private static void assertReceivesNothing(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(TIMEOUT_MILLIS);
    }
}
