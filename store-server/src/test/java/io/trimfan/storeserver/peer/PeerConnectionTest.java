package io.trimfan.storeserver.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

final class PeerConnectionTest {
    @Test
    void rejectsAFrameWithAFlippedBit() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(server.getInetAddress(), server.getLocalPort());
                Socket accepted = server.accept();
                PeerConnection connection = new PeerConnection(client, client)) {
            connection.writeFrame(PeerConnection.OK, new byte[100]);
            client.shutdownOutput();
            byte[] frame = accepted.getInputStream().readAllBytes();
            accepted.getOutputStream().write(frame);
            frame[50] ^= 1;
            accepted.getOutputStream().write(frame);

            assertThat(connection.readFrame(100).body()).isEqualTo(new byte[100]);
            assertThatThrownBy(() -> connection.readFrame(100)).hasMessageContaining("wrong checksum");
        }
    }
}
