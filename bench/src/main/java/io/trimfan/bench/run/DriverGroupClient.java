package io.trimfan.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.trimfan.bench.driver.DrivePlan;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.Trial;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.ClusterFile;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletionException;

/** Another driver's connection to the first driver's {@link DriverGroup}. */
public final class DriverGroupClient implements AutoCloseable {
    private static final double RETRY_SECONDS = 0.5;

    private final HostAndPort leader;
    private final String authorization;
    private final HttpClient client;

    public DriverGroupClient(HostAndPort leader, ClusterFile cluster) {
        this.leader = leader;
        authorization = DriverGroup.createAuthorization(cluster.loadCredentials());
        client = cluster.createHttpClient();
    }

    /** Returns this driver's share. Waits for the first driver to listen, so drivers may start in any order. */
    public DrivePlan joinGroup() {
        double deadline = BenchClock.getSeconds() + DriverGroup.JOIN_TIMEOUT.toSeconds();
        while (true) {
            try {
                return fetchJson(DriverGroup.PLAN_PATH, DrivePlan.class);
            } catch (TrimfanException e) {
                if (!(e.getCause() instanceof ConnectException) || BenchClock.getSeconds() > deadline) {
                    throw e;
                }
                BenchClock.sleepFor(RETRY_SECONDS);
            }
        }
    }

    /** Returns the end of the warm-up on this machine's clock, once all drivers are ready. */
    double awaitOrigin() {
        return fetchJson(DriverGroup.START_PATH, Double.class) + BenchClock.getSeconds();
    }

    Trial awaitTrial() {
        return fetchJson(DriverGroup.TRIAL_PATH, Trial.class);
    }

    private <T> T fetchJson(String path, Class<T> type) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + leader + path))
                .header("Authorization", authorization)
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        HttpResponse<byte[]> response;
        try {
            response = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                    .join();
        } catch (CompletionException e) {
            throw new TrimfanException(
                    TrimfanException.Code.UNAVAILABLE,
                    e.getCause(),
                    "cannot reach the first driver at %s: %s",
                    leader,
                    e.getCause());
        }
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            throw new TrimfanException(
                    TrimfanException.Code.FAILED_PRECONDITION,
                    "%s refused this driver: %s",
                    leader,
                    new String(response.body(), UTF_8));
        }
        return Json.parse(response.body(), type, "the response of " + leader);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
