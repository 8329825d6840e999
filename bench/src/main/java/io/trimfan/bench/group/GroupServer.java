package io.trimfan.bench.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;

/** An HTTP endpoint for the other processes of one measurement, which must have the same score token. */
public final class GroupServer implements AutoCloseable {
    /** Bounds every wait for another process of the group to start or to report. */
    static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);

    private static final int BACKLOG = 1024;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final byte[] expectedAuthorization;
    private final HttpServer server;
    private final ExecutorService handlerExecutor = Executors.newVirtualThreadPerTaskExecutor();

    /** Binds {@code address}. Requests wait until {@link #start}. */
    public GroupServer(HostAndPort address, Credentials credentials) throws IOException {
        credentials.checkBindAddress(address.getHost());
        expectedAuthorization = createAuthorization(credentials).getBytes(UTF_8);
        server = HttpServer.create(new InetSocketAddress(address.getHost(), address.getPort()), BACKLOG);
        server.setExecutor(handlerExecutor);
    }

    /** Returns a digest of the score token. The link is not encrypted, so the token itself must not cross it. */
    static String createAuthorization(Credentials credentials) {
        return "Bearer "
                + Hashing.sha256().hashString("trimfan bench drive " + credentials.getToken(Role.SCORE), UTF_8);
    }

    /** {@code handler} maps a request's body to the response's, and may block. */
    public void addHandler(String path, UnaryOperator<byte[]> handler) {
        server.createContext(path, exchange -> {
            try (exchange) {
                String authorization =
                        Strings.nullToEmpty(exchange.getRequestHeaders().getFirst("Authorization"));
                int status = HttpURLConnection.HTTP_FORBIDDEN;
                byte[] body = "the score token differs from the first driver's".getBytes(UTF_8);
                if (MessageDigest.isEqual(authorization.getBytes(UTF_8), expectedAuthorization)) {
                    try {
                        body = handler.apply(exchange.getRequestBody().readAllBytes());
                        status = HttpURLConnection.HTTP_OK;
                    } catch (TrimfanException | CancellationException e) {
                        body = (e instanceof TrimfanException ? String.valueOf(e.getMessage()) : "its run has failed")
                                .getBytes(UTF_8);
                        status = HttpURLConnection.HTTP_CONFLICT;
                    }
                }
                exchange.sendResponseHeaders(status, body.length);
                // In chunks, because the server copies each write, and a history can have tens of megabytes.
                new ByteArrayInputStream(body).transferTo(exchange.getResponseBody());
            }
        });
    }

    public void start() {
        server.start();
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    /** Waits for the responses in progress. */
    @Override
    public void close() {
        // With a delay, HttpServer.stop sometimes waits for all of it although the last exchange has ended.
        handlerExecutor.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(handlerExecutor, CLOSE_TIMEOUT);
        server.stop(0);
    }
}
