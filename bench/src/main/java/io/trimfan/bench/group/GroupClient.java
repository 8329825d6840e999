package io.trimfan.bench.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Credentials;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletionException;

/** A connection to a {@link GroupServer}. Thread-safe. */
public final class GroupClient implements AutoCloseable {
    private static final double RETRY_SECONDS = 0.5;

    private final HostAndPort address;
    private final String authorization;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    public GroupClient(HostAndPort address, Credentials credentials) {
        this.address = address;
        authorization = GroupServer.createAuthorization(credentials);
    }

    /** Like {@link #fetchJson}, but waits for the server to listen, so that processes may start in any order. */
    public <T> T fetchJsonWhenListening(String path, Class<T> type) {
        double deadline = BenchClock.getSeconds() + GroupServer.JOIN_TIMEOUT.toSeconds();
        while (true) {
            try {
                return fetchJson(path, type);
            } catch (TrimfanException e) {
                if (!(e.getCause() instanceof ConnectException) || BenchClock.getSeconds() > deadline) {
                    throw e;
                }
                BenchClock.sleepFor(RETRY_SECONDS);
            }
        }
    }

    public <T> T fetchJson(String path, Class<T> type) {
        return Json.parse(sendRequest(path, new byte[0]), type, "the response of " + address);
    }

    /** Returns the response's body. Throws {@code UNAVAILABLE} if the server cannot be reached. */
    @CanIgnoreReturnValue
    public byte[] sendRequest(String path, byte[] body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + path))
                .header("Authorization", authorization)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        HttpResponse<byte[]> response;
        try {
            response = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                    .join();
        } catch (CompletionException e) {
            throw new TrimfanException(
                    TrimfanException.Code.UNAVAILABLE,
                    e.getCause(),
                    "cannot reach the driver at %s: %s",
                    address,
                    e.getCause());
        }
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            throw new TrimfanException(
                    TrimfanException.Code.FAILED_PRECONDITION,
                    "%s refused this driver: %s",
                    address,
                    new String(response.body(), UTF_8));
        }
        return response.body();
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
