package io.trimfan.store.replicated;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import org.junit.jupiter.api.Test;

class NodeConnectorTest {
    private static final int TIMEOUT_MILLIS = 60_000;

    /** A reset shows that the kernel discards unsent data, as it then also does when the process is killed. */
    @Test
    void closedConnectionIsReset() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            listener.setSoTimeout(TIMEOUT_MILLIS);
            Socket node;
            try (NodeConnector connector = new NodeConnector(Credentials.NONE)) {
                var _ = connector.connect(HostAndPort.fromParts("127.0.0.1", listener.getLocalPort()));
                node = listener.accept();
            }

            try (node) {
                node.setSoTimeout(TIMEOUT_MILLIS);
                assertThatThrownBy(() -> node.getInputStream().readAllBytes()).isInstanceOf(SocketException.class);
            }
        }
    }
}
