package io.trimfan.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicBoolean;

/** A TCP proxy that forwards nothing more on the first connection that carries {@code trigger}. */
final class StallingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
    private final AtomicBoolean stalled = new AtomicBoolean();
    private final String trigger;

    StallingProxy(int serverPort, String trigger) throws IOException {
        this.trigger = trigger;
        Thread.startVirtualThread(() -> acceptConnections(serverPort));
    }

    int getPort() {
        return listener.getLocalPort();
    }

    boolean hasStalled() {
        return stalled.get();
    }

    private void acceptConnections(int serverPort) {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
                Thread.startVirtualThread(() -> forwardBytes(client, server));
                Thread.startVirtualThread(() -> forwardBytes(server, client));
            }
        } catch (IOException _) {
            // The proxy was closed.
        }
    }

    private void forwardBytes(Socket source, Socket target) {
        try (source;
                target) {
            byte[] buffer = new byte[1 << 16];
            int length;
            while ((length = source.getInputStream().read(buffer)) > 0) {
                if (new String(buffer, 0, length, ISO_8859_1).contains(trigger) && !stalled.getAndSet(true)) {
                    source.getInputStream().transferTo(OutputStream.nullOutputStream());
                    return;
                }
                target.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException _) {
            // The other direction closed both sockets.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
