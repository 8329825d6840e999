package io.trimfan.storeserver.peer;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Enums;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import io.trimfan.store.member.NodeIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a node's peer port, with one thread per connection. It checks each caller's token and intended recipient. */
public final class PeerServer implements AutoCloseable {
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);
    private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration ACCEPT_RETRY_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_CONNECTIONS = 1024;

    /** The node behind the port. */
    public interface Handler {
        @Nullable
        NodeIdentity findIdentity();

        /** May block. The caller receives the message of an exception. */
        byte[] handleCall(PeerMethod method, byte[] body) throws IOException;

        /** A caller had the wrong token, or meant to reach another node. */
        void onRejection();
    }

    private final Credentials credentials;
    private final @Nullable SSLContext tlsContext;
    private final Handler handler;
    private final ServerSocket serverSocket;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Thread acceptor;

    public PeerServer(String host, int port, Credentials credentials, Handler handler) {
        this.credentials = credentials;
        this.handler = handler;
        TlsFiles tls = credentials.getTls();
        tlsContext = tls == null ? null : tls.createServerSocketContext();
        try {
            serverSocket = new ServerSocket(port, MAX_CONNECTIONS, InetAddress.getByName(host));
        } catch (IOException e) {
            throw new TrimfanException(Code.UNAVAILABLE, e, "cannot listen on %s:%d: %s", host, port, e.getMessage());
        }
        acceptor = Thread.ofPlatform().name("store-peer-acceptor").daemon().start(this::acceptConnections);
    }

    private void acceptConnections() {
        while (!serverSocket.isClosed()) {
            try {
                Socket socket = serverSocket.accept();
                if (sockets.size() >= MAX_CONNECTIONS) {
                    socket.close();
                    continue;
                }
                sockets.add(socket);
                Thread.ofPlatform().name("store-peer").daemon().start(() -> serveSocket(socket));
            } catch (IOException e) {
                if (!serverSocket.isClosed()) {
                    LOG.warn("Cannot accept a peer's connection: {}", e.toString());
                    Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_INTERVAL);
                }
            }
        }
    }

    private void serveSocket(Socket socket) {
        try (socket;
                PeerConnection connection = new PeerConnection(socket, startTls(socket))) {
            try {
                serveCalls(connection);
            } catch (TrimfanException e) {
                connection.writeFrame(
                        e.getCode().name(), String.valueOf(e.getMessage()).getBytes(StandardCharsets.UTF_8));
            }
        } catch (IOException e) {
            LOG.debug("The connection from {} ended", socket.getRemoteSocketAddress(), e);
        } finally {
            sockets.remove(socket);
        }
    }

    private Socket startTls(Socket socket) throws IOException {
        if (tlsContext == null) {
            return socket;
        }
        SSLSocket tlsSocket = (SSLSocket) tlsContext.getSocketFactory().createSocket(socket, null, true);
        tlsSocket.setEnabledProtocols(new String[] {TlsFiles.PROTOCOL});
        return tlsSocket;
    }

    private void serveCalls(PeerConnection connection) throws IOException {
        Future<?> timer = connection.scheduleClose(HELLO_TIMEOUT);
        try {
            Hello hello = Json.parse(connection.readFrame(Hello.MAX_BYTES).body(), Hello.class, "the first request");
            if (hello.version() != Hello.VERSION) {
                throw reject(
                        Code.FAILED_PRECONDITION,
                        "the peer protocol has version %d, expected %d".formatted(hello.version(), Hello.VERSION));
            }
            if (!credentials.isAuthorized(Role.NODE, hello.token())
                    && !credentials.isAuthorized(Role.ADMIN, hello.token())) {
                throw reject(Code.UNAUTHENTICATED, "a store node's peer port requires the node or admin token");
            }
            byte[] response = Hello.ACCEPTED.getBytes(StandardCharsets.UTF_8);
            while (true) {
                timer.cancel(false);
                timer = connection.scheduleClose(IDLE_TIMEOUT);
                connection.writeFrame(PeerConnection.OK, response);
                response = serveCall(hello, connection.readFrame(PeerConnection.MAX_BODY_BYTES));
            }
        } finally {
            timer.cancel(false);
        }
    }

    private byte[] serveCall(Hello hello, PeerConnection.Frame request) {
        PeerMethod method =
                Enums.getIfPresent(PeerMethod.class, request.label()).orNull();
        if (method == null) {
            throw invalidArgument("unknown method '%s'", request.label());
        }
        if (!credentials.isAuthorized(method.getRole(), hello.token())) {
            throw reject(Code.PERMISSION_DENIED, "%s requires the %s token".formatted(method, method.getRole()));
        }
        NodeIdentity identity = handler.findIdentity();
        if (method != PeerMethod.GET_STATE && !Objects.equals(identity, hello.recipient())) {
            throw reject(
                    Code.FAILED_PRECONDITION,
                    "the address belongs to %s, expected %s"
                            .formatted(identity == null ? "a node with an empty disk" : identity, hello.recipient()));
        }
        try {
            return handler.handleCall(method, request.body());
        } catch (TrimfanException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw new TrimfanException(Code.UNAVAILABLE, e, "%s failed: %s", method, e);
        }
    }

    private TrimfanException reject(Code code, String message) {
        handler.onRejection();
        return new TrimfanException(code, "%s", message);
    }

    @Override
    public void close() {
        PeerConnection.closeSocket(serverSocket);
        Uninterruptibles.joinUninterruptibly(acceptor);
        sockets.forEach(PeerConnection::closeSocket);
    }
}
