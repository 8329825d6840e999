package io.trimfan.node;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * Serves {@code /metrics}, {@code /health/ready} and {@code /health/live} for a node without a client API. It is
 * read-only and unauthenticated. The JDK's server loads far fewer classes than the root's, and leaves are numerous.
 */
public final class AdminServer implements AutoCloseable {
    private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

    /** On a virtual thread, {@code BufferedWriter} grows with every write, and one scrape allocates 17 MB. */
    private static final Executor SCRAPE_THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("scrape").daemon().factory());

    private final HttpServer server;

    private AdminServer(HttpServer server) {
        this.server = server;
    }

    /** Listens on {@code port}, or on a free one if it is 0. {@code readiness} is called from any thread. */
    public static AdminServer start(
            String host, int port, PrometheusMeterRegistry registry, BooleanSupplier readiness) {
        HttpServer server;
        try {
            server = HttpServer.create(new InetSocketAddress(host, port), 0);
        } catch (IOException e) {
            throw new TrimfanException(Code.UNAVAILABLE, e, "cannot listen on %s:%d: %s", host, port, e.getMessage());
        }
        server.createContext("/", exchange -> handleRequest(exchange, registry, readiness));
        // On the dispatcher thread, one stalled client would block the health probes.
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        return new AdminServer(server);
    }

    private static void handleRequest(
            HttpExchange exchange, PrometheusMeterRegistry registry, BooleanSupplier readiness) throws IOException {
        try (exchange) {
            switch (exchange.getRequestURI().getPath()) {
                case "/metrics" ->
                    sendResponse(
                            exchange,
                            HTTP_OK,
                            Metrics.CONTENT_TYPE,
                            CompletableFuture.supplyAsync(registry::scrape, SCRAPE_THREAD)
                                    .join());
                case "/health/live" -> sendResponse(exchange, HTTP_OK, PLAIN_TEXT, "live\n");
                case "/health/ready" -> {
                    if (readiness.getAsBoolean()) {
                        sendResponse(exchange, HTTP_OK, PLAIN_TEXT, "ready\n");
                    } else {
                        sendResponse(exchange, HTTP_UNAVAILABLE, PLAIN_TEXT, "not ready\n");
                    }
                }
                case null, default ->
                    sendResponse(
                            exchange, HTTP_NOT_FOUND, PLAIN_TEXT, "expected /metrics, /health/ready or /health/live\n");
            }
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String contentType, String text)
            throws IOException {
        byte[] body = text.getBytes(UTF_8);
        exchange.getResponseHeaders().set("Content-Type", contentType);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    /** Also serves {@code path}, with the text that {@code handler} returns for the request's query string. */
    public void addEndpoint(String path, UnaryOperator<String> handler) {
        server.createContext(path, exchange -> {
            try (exchange) {
                String query = Objects.toString(exchange.getRequestURI().getQuery(), "");
                sendResponse(exchange, HTTP_OK, PLAIN_TEXT, handler.apply(query));
            }
        });
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
