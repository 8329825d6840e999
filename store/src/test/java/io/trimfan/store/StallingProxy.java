package io.trimfan.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** A TCP proxy that forwards nothing more on the first connection that carries {@code trigger}. */
public final class StallingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
    private final AtomicBoolean stalled = new AtomicBoolean();
    private final String trigger;
    private final AtomicInteger laterTriggerCount = new AtomicInteger();
    private volatile boolean stalledConnectionClosed;
    private volatile int serverPort;
    private volatile Duration delay = Duration.ZERO;

    public StallingProxy(int serverPort, String trigger) throws IOException {
        this.trigger = trigger;
        this.serverPort = serverPort;
        Thread.startVirtualThread(this::acceptConnections);
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    /** Affects only new connections, as when a Service or a DNS name moves. */
    public void setServerPort(int serverPort) {
        this.serverPort = serverPort;
    }

    /** Delays everything that is read later, in both directions. */
    public void setDelay(Duration delay) {
        this.delay = delay;
    }

    public boolean hasStalled() {
        return stalled.get();
    }

    public boolean isStalledConnectionClosed() {
        return stalledConnectionClosed;
    }

    /** Counts the trigger on the connections that were accepted after the stall began. */
    public int getLaterTriggerCount() {
        return laterTriggerCount.get();
    }

    private void acceptConnections() {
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
            boolean acceptedLater = stalled.get();
            byte[] buffer = new byte[1 << 16];
            int length;
            while ((length = source.getInputStream().read(buffer)) > 0) {
                String text = new String(buffer, 0, length, ISO_8859_1);
                if (acceptedLater) {
                    laterTriggerCount.addAndGet(text.split(trigger, -1).length - 1);
                }
                if (text.contains(trigger) && !stalled.getAndSet(true)) {
                    source.getInputStream().transferTo(OutputStream.nullOutputStream());
                    stalledConnectionClosed = true;
                    return;
                }
                Uninterruptibles.sleepUninterruptibly(delay);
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
