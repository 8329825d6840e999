package io.trimfan.storeserver.peer;

import com.google.common.base.Enums;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.StoreMember;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * Calls other nodes. Thread-safe. Concurrent calls use separate connections, so a large or stalled call delays no
 * other, and a call that times out takes its connection with it.
 */
public final class PeerClient implements AutoCloseable {
    private static final int MAX_IDLE_CONNECTIONS = 8;
    private static final Duration MAX_IDLE_TIME = PeerServer.IDLE_TIMEOUT.dividedBy(2);

    /** A call's timeout grows with its size, at this rate. */
    private static final int MIN_BYTES_PER_MILLISECOND = 2000;

    private record Endpoint(
            String host, int port, Role role, @Nullable NodeIdentity recipient) {}

    private record IdleConnection(PeerConnection connection, long sinceNanos) {}

    private final Credentials credentials;
    private final @Nullable SSLContext tlsContext;
    private final Map<Endpoint, Deque<IdleConnection>> idleConnections = new ConcurrentHashMap<>();
    private final Map<Socket, PeerMethod> connectingSockets = new ConcurrentHashMap<>();
    private final Map<PeerConnection, PeerMethod> activeCalls = new ConcurrentHashMap<>();

    public PeerClient(Credentials credentials) {
        this.credentials = credentials;
        TlsFiles tls = credentials.getTls();
        tlsContext = tls == null ? null : tls.createClientSocketContext();
    }

    /**
     * Blocks until {@code member} responds, or the thread is interrupted.
     *
     * @param recipient the identity that the node must have
     * @throws TrimfanException the node's own error, or {@code UNAVAILABLE} if it did not respond
     */
    @CanIgnoreReturnValue
    public byte[] call(
            StoreMember member, @Nullable NodeIdentity recipient, PeerMethod method, byte[] body, Duration timeout) {
        Endpoint endpoint = new Endpoint(member.host(), member.peerPort(), method.getRole(), recipient);
        Deque<IdleConnection> pool = idleConnections.computeIfAbsent(endpoint, _ -> new ConcurrentLinkedDeque<>());
        try {
            PeerConnection connection = takeConnection(pool);
            if (connection == null) {
                connection = connect(endpoint, method, timeout);
            }
            byte[] response;
            activeCalls.put(connection, method);
            try {
                response = exchangeFrames(
                        connection, method.name(), body, timeout.plusMillis(body.length / MIN_BYTES_PER_MILLISECOND));
            } finally {
                activeCalls.remove(connection);
            }
            pool.addFirst(new IdleConnection(connection, System.nanoTime()));
            trimPool(pool, MAX_IDLE_CONNECTIONS);
            return response;
        } catch (IOException e) {
            // If the node has restarted, each of its other connections would fail one more call.
            trimPool(pool, 0);
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    e,
                    "store node %d at %s:%d did not respond: %s",
                    member.id(),
                    member.host(),
                    member.peerPort(),
                    e);
        }
    }

    private static @Nullable PeerConnection takeConnection(Deque<IdleConnection> pool) {
        for (IdleConnection idle = pool.pollFirst(); idle != null; idle = pool.pollFirst()) {
            if (System.nanoTime() - idle.sinceNanos < MAX_IDLE_TIME.toNanos()) {
                return idle.connection;
            }
            idle.connection.close();
        }
        return null;
    }

    private static void trimPool(Deque<IdleConnection> pool, int maxSize) {
        while (pool.size() > maxSize) {
            IdleConnection idle = pool.pollLast();
            if (idle != null) {
                idle.connection.close();
            }
        }
    }

    private PeerConnection connect(Endpoint endpoint, PeerMethod method, Duration timeout) throws IOException {
        String token = credentials.getToken(endpoint.role);
        // A channel's socket reacts to interrupts, which is how Ratis stops its threads.
        Socket socket = SocketChannel.open().socket();
        connectingSockets.put(socket, method);
        try {
            socket.connect(new InetSocketAddress(endpoint.host, endpoint.port), (int) timeout.toMillis());
            PeerConnection connection = new PeerConnection(socket, startTls(socket, endpoint));
            var _ = exchangeFrames(
                    connection,
                    Hello.LABEL,
                    Json.toBytes(new Hello(Hello.VERSION, token, endpoint.recipient)),
                    timeout);
            return connection;
        } catch (IOException e) {
            socket.close();
            throw e;
        } finally {
            connectingSockets.remove(socket);
        }
    }

    private Socket startTls(Socket socket, Endpoint endpoint) throws IOException {
        if (tlsContext == null) {
            return socket;
        }
        SSLSocket tlsSocket =
                (SSLSocket) tlsContext.getSocketFactory().createSocket(socket, endpoint.host, endpoint.port, true);
        SSLParameters parameters = tlsSocket.getSSLParameters();
        parameters.setProtocols(new String[] {TlsFiles.PROTOCOL});
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        tlsSocket.setSSLParameters(parameters);
        return tlsSocket;
    }

    /** Closes the connection if the call fails. */
    @CanIgnoreReturnValue
    private static byte[] exchangeFrames(PeerConnection connection, String label, byte[] body, Duration timeout)
            throws IOException {
        Future<?> timer = connection.scheduleClose(timeout);
        try {
            connection.writeFrame(label, body);
            PeerConnection.Frame response = connection.readFrame(PeerConnection.MAX_BODY_BYTES);
            if (!response.label().equals(PeerConnection.OK)) {
                throw new TrimfanException(
                        Enums.getIfPresent(Code.class, response.label()).or(Code.UNAVAILABLE),
                        "%s",
                        new String(response.body(), StandardCharsets.UTF_8));
            }
            return response.body();
        } catch (IOException | RuntimeException e) {
            connection.close();
            throw e;
        } finally {
            timer.cancel(false);
        }
    }

    /** Fails the calls of the given methods that are in progress. */
    public void abortCalls(Set<PeerMethod> methods) {
        Maps.filterValues(connectingSockets, methods::contains).keySet().forEach(PeerConnection::closeSocket);
        Maps.filterValues(activeCalls, methods::contains).keySet().forEach(PeerConnection::close);
    }

    @Override
    public void close() {
        abortCalls(EnumSet.allOf(PeerMethod.class));
        idleConnections.values().forEach(pool -> trimPool(pool, 0));
    }
}
