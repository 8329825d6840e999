package io.trimfan.storeserver.peer;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/** Forwards calls to the same peer port on 127.0.0.1, and can keep a node responsive but behind, as a slow link does. */
public final class PeerProxy implements AutoCloseable {
    private static final Duration WITHHELD_APPEND_DELAY = Duration.ofMillis(20);

    private final ServerSocket serverSocket;
    private volatile boolean withholdsEntries;

    public PeerProxy(String host, int port) throws IOException {
        serverSocket = new ServerSocket(port, 0, InetAddress.getByName(host));
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    /** While this is true, every append arrives as a heartbeat. */
    public void setWithholdsEntries(boolean withholdsEntries) {
        this.withholdsEntries = withholdsEntries;
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = serverSocket.accept();
                Thread.ofPlatform().daemon().start(() -> forwardCalls(socket));
            }
        } catch (IOException _) {
            // The proxy is closed.
        }
    }

    private void forwardCalls(Socket callerSocket) {
        try (PeerConnection caller = new PeerConnection(callerSocket, callerSocket);
                Socket nodeSocket = new Socket(InetAddress.getLoopbackAddress(), serverSocket.getLocalPort());
                PeerConnection node = new PeerConnection(nodeSocket, nodeSocket)) {
            while (true) {
                PeerConnection.Frame request = caller.readFrame(PeerConnection.MAX_BODY_BYTES);
                node.writeFrame(request.label(), filterBody(request));
                PeerConnection.Frame response = node.readFrame(PeerConnection.MAX_BODY_BYTES);
                caller.writeFrame(response.label(), response.body());
            }
        } catch (IOException _) {
            // One of the two nodes has closed its connection.
        }
    }

    private byte[] filterBody(PeerConnection.Frame request) throws IOException {
        if (!withholdsEntries || !request.label().equals(PeerMethod.APPEND_ENTRIES.name())) {
            return request.body();
        }
        Uninterruptibles.sleepUninterruptibly(WITHHELD_APPEND_DELAY);
        return AppendEntriesRequestProto.parseFrom(request.body()).toBuilder()
                .clearEntries()
                .build()
                .toByteArray();
    }

    @Override
    public void close() throws IOException {
        serverSocket.close();
    }
}
