package io.trimfan.bench.run;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import io.trimfan.bench.driver.DrivePlan;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.Trial;
import io.trimfan.core.Json;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * The first driver's HTTP endpoint, from which every other driver gets its plan, the start time, and afterwards the
 * history that it needs to check its own responses. The start is sent as a delay, so clocks need not agree.
 */
public final class DriverGroup implements AutoCloseable {
    static final String PLAN_PATH = "/plan";
    static final String START_PATH = "/start";
    static final String TRIAL_PATH = "/trial";
    static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);

    private final DrivePlan plan;
    private final byte[] expectedAuthorization;
    private final HttpServer server;
    private final ExecutorService handlerExecutor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger lastDriverIndex = new AtomicInteger();
    private final Semaphore arrivals = new Semaphore(0);
    private final CompletableFuture<Double> origin = new CompletableFuture<>();
    private final CompletableFuture<byte[]> trialJson = new CompletableFuture<>();

    public DriverGroup(DrivePlan plan, HostAndPort address, Credentials credentials) throws IOException {
        credentials.checkBindAddress(address.getHost());
        this.plan = plan;
        expectedAuthorization = createAuthorization(credentials).getBytes(UTF_8);
        server = HttpServer.create(new InetSocketAddress(address.getHost(), address.getPort()), plan.driverCount());
        addHandler(PLAN_PATH, this::assignPlan);
        addHandler(START_PATH, () -> {
            arrivals.release();
            return Json.toBytes(origin.join() - BenchClock.getSeconds());
        });
        addHandler(TRIAL_PATH, () -> {
            arrivals.release();
            return trialJson.join();
        });
        server.setExecutor(handlerExecutor);
        server.start();
    }

    /** Returns a digest of the score token. The link is not encrypted, so the token itself must not cross it. */
    static String createAuthorization(Credentials credentials) {
        return "Bearer "
                + Hashing.sha256().hashString("trimfan bench drive " + credentials.getToken(Role.SCORE), UTF_8);
    }

    /** Waits until every other driver has made its next blocking request: for the start, and later for the trial. */
    void waitForDrivers() {
        int expectedCount = plan.driverCount() - 1;
        if (!Uninterruptibles.tryAcquireUninterruptibly(arrivals, expectedCount, JOIN_TIMEOUT)) {
            throw new TrimfanException(
                    TrimfanException.Code.DEADLINE_EXCEEDED,
                    "only %d of the %d other drivers reported within %d minutes",
                    arrivals.availablePermits(),
                    expectedCount,
                    JOIN_TIMEOUT.toMinutes());
        }
    }

    void publishOrigin(double seconds) {
        origin.complete(seconds);
    }

    void publishTrial(Trial trial) {
        trialJson.complete(Json.toBytes(trial));
    }

    private byte[] assignPlan() {
        int driverIndex = lastDriverIndex.incrementAndGet();
        if (driverIndex >= plan.driverCount()) {
            throw invalidArgument("all %d drivers have already joined", plan.driverCount());
        }
        return Json.toBytes(new DrivePlan(plan.workload(), plan.trialIndex(), driverIndex, plan.driverCount()));
    }

    private void addHandler(String path, Supplier<byte[]> handler) {
        server.createContext(path, exchange -> {
            String authorization =
                    Strings.nullToEmpty(exchange.getRequestHeaders().getFirst("Authorization"));
            int status = HttpURLConnection.HTTP_FORBIDDEN;
            byte[] body = "the score token differs from the first driver's".getBytes(UTF_8);
            if (MessageDigest.isEqual(authorization.getBytes(UTF_8), expectedAuthorization)) {
                try {
                    body = handler.get();
                    status = HttpURLConnection.HTTP_OK;
                } catch (TrimfanException | CancellationException e) {
                    body = requireNonNullElse(e.getMessage(), "the first driver has failed")
                            .getBytes(UTF_8);
                    status = HttpURLConnection.HTTP_CONFLICT;
                }
            }
            try (exchange) {
                exchange.sendResponseHeaders(status, body.length);
                // In chunks, because the server copies each write, and a history can have tens of megabytes.
                new ByteArrayInputStream(body).transferTo(exchange.getResponseBody());
            }
        });
    }

    /** Waits for the downloads in progress. */
    @Override
    public void close() {
        origin.cancel(false);
        trialJson.cancel(false);
        // With a delay, HttpServer.stop sometimes waits for all of it although the last exchange has ended.
        handlerExecutor.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(handlerExecutor, JOIN_TIMEOUT);
        server.stop(0);
    }
}
