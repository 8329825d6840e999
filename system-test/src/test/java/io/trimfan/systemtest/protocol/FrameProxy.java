package io.trimfan.systemtest.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.trimfan.transport.Frame;
import io.trimfan.transport.Message;
import io.trimfan.transport.MessageCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/** Forwards the frames between roots and one leaf, and drops, replaces or corrupts those that a test selects. */
final class FrameProxy implements AutoCloseable {
    /** Returns the message to forward in place of its argument, or null to drop it. */
    volatile UnaryOperator<Message> filter = UnaryOperator.identity();
    /** The type of the next message to corrupt. */
    final AtomicReference<Class<? extends Message>> corruptedType = new AtomicReference<>();

    private final ServerSocket serverSocket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private volatile int leafPort;

    FrameProxy(int leafPort) throws IOException {
        this.leafPort = leafPort;
        Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return serverSocket.getLocalPort();
    }

    /** Closes every connection, and sends new ones to {@code port}. */
    void reconnectTo(int port) throws IOException {
        leafPort = port;
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        serverSocket.close();
        reconnectTo(leafPort);
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket root = serverSocket.accept();
                sockets.add(root);
                Thread.startVirtualThread(() -> serveConnection(root));
            }
        } catch (IOException _) {
            // The proxy was closed.
        }
    }

    private void serveConnection(Socket root) {
        try (root;
                Socket leaf = new Socket(InetAddress.getLoopbackAddress(), leafPort)) {
            Thread.startVirtualThread(() -> forwardFrames(leaf, root));
            forwardFrames(root, leaf);
        } catch (IOException _) {
            // The leaf is not listening, which the root sees as a closed connection.
        }
    }

    private void forwardFrames(Socket source, Socket target) {
        ByteBuf input = Unpooled.buffer();
        try (source;
                target) {
            while (input.writeBytes(source.getInputStream(), 4096) >= 0) {
                for (Frame frame; (frame = Frame.read(input, Frame.MAX_BODY_LENGTH)) != null; ) {
                    Message message = filter.apply(MessageCodec.decode(frame));
                    if (message != null) {
                        target.getOutputStream().write(encodeMessage(message));
                    }
                }
            }
        } catch (IOException _) {
            // Closing both sockets passes the failure on.
        }
    }

    private byte[] encodeMessage(Message message) {
        Frame frame = MessageCodec.encode(message);
        ByteBuf buffer = Unpooled.wrappedBuffer(frame.header(), frame.body().buffer());
        byte[] bytes = ByteBufUtil.getBytes(buffer);
        buffer.release();
        if (corruptedType.compareAndSet(message.getClass(), null)) {
            bytes[bytes.length - 2] ^= 0x10;
        }
        return bytes;
    }
}
