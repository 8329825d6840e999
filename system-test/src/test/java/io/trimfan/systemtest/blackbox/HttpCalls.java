package io.trimfan.systemtest.blackbox;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.stream.DoubleStream;

/** HTTP calls to nodes, which report a failure as a {@link Call} with status 0. */
public final class HttpCalls {
    /** Longer than any pause of a root, so a call that times out would never have been answered. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(40);

    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private HttpCalls() {}

    public static HttpRequest.Builder createGet(String address, String path) {
        return HttpRequest.newBuilder(URI.create("http://" + address + path)).timeout(CALL_TIMEOUT);
    }

    public static HttpRequest.Builder createPost(String address, String path, String body) {
        return createGet(address, path)
                .header("Content-Type", "application/json")
                .POST(BodyPublishers.ofString(body));
    }

    public static Call sendRequest(String nodeId, HttpRequest.Builder request) {
        long startNanos = System.nanoTime();
        try {
            HttpResponse<String> response = CLIENT.send(request.build(), BodyHandlers.ofString());
            return new Call(nodeId, startNanos, System.nanoTime(), response.statusCode(), response.body());
        } catch (IOException | InterruptedException e) {
            return new Call(nodeId, startNanos, System.nanoTime(), 0, e.toString());
        }
    }

    /** Returns the values of {@code series}, a metric's name with all its labels or none, in a response of /metrics. */
    public static DoubleStream parseMetric(Call call, String series) {
        return call.body()
                .lines()
                .filter(line -> line.startsWith(series + " ") || line.startsWith(series + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))));
    }
}
