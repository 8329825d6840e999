package io.trimfan.bench.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import io.trimfan.bench.history.BenchClock;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;

/** Turns successive Prometheus scrapes of one node into increases. Not thread-safe. */
public final class CounterScraper {
    static final String CPU_NANOS = "process_cpu_time_ns_total";

    private static final String START_TIME = "process_start_time_seconds";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Pattern VERSION_LABELS = Pattern.compile("model=\"[^\"]*\",|,?version=\"[^\"]*\"");

    /**
     * The increase of each series, summed over models and versions.
     *
     * @param restarted whether the process is new, so that what its predecessor counted after {@code start} is lost
     */
    record Increase(
            double start, double end, boolean restarted, Map<String, Double> bySeries, Map<String, Double> endValues) {
        double getValue(String series) {
            return bySeries.getOrDefault(series, 0.0);
        }
    }

    private final HttpClient client;
    private final HttpRequest request;
    private Map<String, Double> previousValues = Map.of();
    private double previousTime;
    private Map<String, Double> firstValues = Map.of();

    CounterScraper(HttpClient client, URI uri) {
        this.client = client;
        request = HttpRequest.newBuilder(uri).timeout(TIMEOUT).build();
    }

    /** Returns the increase since the last successful scrape. It is empty for the first, and if the node is down. */
    Optional<Increase> scrapeIncrease() {
        Map<String, Double> values = scrapeValues();
        if (values.isEmpty()) {
            return Optional.empty();
        }
        boolean restarted = !Objects.equals(values.get(START_TIME), previousValues.get(START_TIME));
        Map<String, Double> bySeries = new HashMap<>();
        values.forEach((series, value) -> bySeries.merge(
                series.contains("model=") || series.contains("version=")
                        ? VERSION_LABELS.matcher(series).replaceAll("").replace("{}", "")
                        : series,
                restarted ? value : value - previousValues.getOrDefault(series, 0.0),
                Double::sum));
        Increase increase = new Increase(previousTime, BenchClock.getSeconds(), restarted, bySeries, values);
        boolean isFirst = previousValues.isEmpty();
        if (isFirst) {
            firstValues = values;
        }
        previousValues = values;
        previousTime = increase.end();
        return isFirst ? Optional.empty() : Optional.of(increase);
    }

    /** Returns the current value of {@code series}, or 0 if the node is down. */
    public static double scrapeValue(HttpClient client, URI uri, String series) {
        return new CounterScraper(client, uri).scrapeValues().getOrDefault(series, 0.0);
    }

    private Map<String, Double> scrapeValues() {
        try {
            return parseSeries(client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .orTimeout(TIMEOUT.toSeconds(), SECONDS)
                    .join()
                    .body());
        } catch (CompletionException _) {
            return Map.of();
        }
    }

    /** Returns what the node had counted before the first increase. */
    double getFirstValue(String series) {
        return firstValues.getOrDefault(series, 0.0);
    }

    boolean hasScrapedSince(double time) {
        return previousTime >= time;
    }

    private static Map<String, Double> parseSeries(String text) {
        return text.lines()
                .filter(line ->
                        line.startsWith("trimfan_") || line.startsWith(START_TIME) || line.startsWith(CPU_NANOS))
                .collect(toMap(
                        line -> line.substring(0, line.lastIndexOf(' ')),
                        line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
    }
}
