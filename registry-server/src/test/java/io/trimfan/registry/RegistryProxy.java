package io.trimfan.registry;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs.OpCode;

/** Relays ZooKeeper's client protocol, and injects a fault at a selected request. */
public final class RegistryProxy implements AutoCloseable {
    public enum Action {
        FORWARD,
        /** Closes the connection instead of forwarding the request. */
        DROP_REQUEST,
        /** Forwards the request, and closes the connection instead of forwarding its response. */
        DROP_RESPONSE,
        /** Answers a ping or a read without the server, and then stays silent, like a follower that is paused. */
        ANSWER_AND_PAUSE
    }

    /** {@code text} is the whole frame, in which paths are readable. */
    public record Request(int opcode, String text) {
        public boolean isWriteOf(String path) {
            return opcode == OpCode.multi && text.contains(path);
        }
    }

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final HostAndPort server;
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private volatile Function<Request, Action> interceptor = _ -> Action.FORWARD;
    private volatile Duration connectDelay = Duration.ZERO;

    public RegistryProxy(HostAndPort server) throws IOException {
        this.server = server;
        startThread(() -> {
            while (true) {
                Socket client = listener.accept();
                sockets.add(client);
                startThread(() -> relayConnection(client));
            }
        });
    }

    public String getAddress() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    /** The request waits while {@code newInterceptor} runs. */
    public void setInterceptor(Function<Request, Action> newInterceptor) {
        interceptor = newInterceptor;
    }

    public void setConnectDelay(Duration delay) {
        connectDelay = delay;
    }

    private void relayConnection(Socket client) throws IOException {
        Uninterruptibles.sleepUninterruptibly(connectDelay);
        try (client;
                Socket upstream = new Socket(server.getHost(), server.getPort())) {
            client.setTcpNoDelay(true);
            upstream.setTcpNoDelay(true);
            Set<Integer> droppedXids = ConcurrentHashMap.newKeySet();
            startThread(() -> relayResponses(upstream, client, droppedXids));
            writeFrame(upstream, readFrame(client));
            while (true) {
                byte[] frame = readFrame(client);
                int xid = Ints.fromByteArray(frame);
                int opcode = ByteBuffer.wrap(frame).getInt(Integer.BYTES);
                switch (interceptor.apply(new Request(opcode, new String(frame, StandardCharsets.ISO_8859_1)))) {
                    case FORWARD -> writeFrame(upstream, frame);
                    case DROP_REQUEST -> {
                        return;
                    }
                    case DROP_RESPONSE -> {
                        droppedXids.add(xid);
                        writeFrame(upstream, frame);
                    }
                    case ANSWER_AND_PAUSE -> {
                        int error = opcode == OpCode.ping ? 0 : KeeperException.Code.NONODE.intValue();
                        writeFrame(
                                client,
                                ByteBuffer.allocate(16)
                                        .putInt(xid)
                                        .putLong(0)
                                        .putInt(error)
                                        .array());
                        while (true) {
                            readFrame(client);
                        }
                    }
                }
            }
        }
    }

    private static void relayResponses(Socket upstream, Socket client, Set<Integer> droppedXids) throws IOException {
        try (client) {
            for (byte[] frame = readFrame(upstream);
                    !droppedXids.contains(Ints.fromByteArray(frame));
                    frame = readFrame(upstream)) {
                writeFrame(client, frame);
            }
        }
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        return frame;
    }

    private static void writeFrame(Socket socket, byte[] frame) throws IOException {
        socket.getOutputStream().write(Bytes.concat(Ints.toByteArray(frame.length), frame));
    }

    private interface SocketTask {
        void run() throws IOException;
    }

    private static void startThread(SocketTask task) {
        Thread.ofPlatform().name("registry-proxy").daemon().start(() -> {
            try {
                task.run();
            } catch (IOException _) {
                // Either side has closed the connection.
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
