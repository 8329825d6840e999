package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class FlowControlTest extends AbstractApiTest {
    private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    private static final int SETTINGS = 4;
    private static final int PING = 6;
    private static final int WINDOW_UPDATE = 8;
    private static final int INITIAL_WINDOW_BYTES = 65_535;

    /** A call's deadline runs while its body waits for flow-control credit. */
    @Test
    void connectionWindowCoversTheBodiesOfABurst() throws IOException {
        int callCount = 500;
        int bodyBytes = 3000 * Long.BYTES;
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.server.getPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            OutputStream output = socket.getOutputStream();
            output.write(PREFACE.getBytes(US_ASCII));
            output.write(createFrame(SETTINGS, 0));
            output.write(createFrame(PING, Long.BYTES));

            assertThat(readWindowBytes(new DataInputStream(socket.getInputStream())))
                    .isGreaterThan(callCount * bodyBytes);
        }
    }

    /** Returns a frame of stream 0 whose payload is all zeros. */
    private static byte[] createFrame(int type, int payloadBytes) {
        byte[] frame = new byte[9 + payloadBytes];
        frame[2] = (byte) payloadBytes;
        frame[3] = (byte) type;
        return frame;
    }

    /** Returns the connection's window at the time of the ping's acknowledgement. */
    private static int readWindowBytes(DataInputStream input) throws IOException {
        int windowBytes = INITIAL_WINDOW_BYTES;
        while (true) {
            int lengthAndType = input.readInt();
            input.skipNBytes(5); // The flags and the stream ID.
            switch (lengthAndType & 0xff) {
                case PING -> {
                    return windowBytes;
                }
                case WINDOW_UPDATE -> windowBytes += input.readInt();
                default -> input.skipNBytes(lengthAndType >>> 8);
            }
        }
    }
}
