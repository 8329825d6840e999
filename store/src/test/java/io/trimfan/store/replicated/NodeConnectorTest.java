package io.trimfan.store.replicated;

import static io.trimfan.store.FeatureStoreContract.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.store.wire.StoreCodec;
import io.trimfan.store.wire.StoreMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import org.junit.jupiter.api.Test;

class NodeConnectorTest {
    private static final int TIMEOUT_MILLIS = 60_000;

    @Test
    void previousProtocolVersionIsTriedAfterARefusal() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                NodeConnector connector = new NodeConnector(Credentials.NONE)) {
            listener.setSoTimeout(TIMEOUT_MILLIS);
            var connection = connector.connect(HostAndPort.fromParts("127.0.0.1", listener.getLocalPort()));

            for (int version = StoreMessage.PROTOCOL_VERSION; version >= 3; version--) {
                try (Socket node = listener.accept()) {
                    byte[] hello = encodeFrame(new Request.Hello(version, Credentials.NONE.getToken(Role.NODE), ""));
                    assertThat(node.getInputStream().readNBytes(hello.length)).isEqualTo(hello);
                    node.getOutputStream().write(encodeFrame(new Reply.Failure(Code.FAILED_PRECONDITION, "too new")));
                }
            }

            assertFailure(connection, Code.FAILED_PRECONDITION, "too new");
        }
    }

    private static byte[] encodeFrame(StoreMessage message) {
        ByteBuf frame = StoreCodec.encode(0, message);
        try {
            return ByteBufUtil.getBytes(frame);
        } finally {
            frame.release();
        }
    }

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
