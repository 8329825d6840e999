package io.trimfan.bench.host;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.core.Json;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads the {@link HostMonitor} of every machine. Each has its own virtual thread, so a dead one delays no other. */
public final class HostSampler implements AutoCloseable {
    private static final double PERIOD_SECONDS = 5;
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final double POLL_SECONDS = 1;

    /** {@code problems} has a line for each machine that is not ready. */
    public record Readiness(List<HostUsage> hosts, List<String> problems) {}

    private final List<Host> hosts;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    public HostSampler(List<Host> hosts) {
        this.hosts = hosts;
    }

    /** Samples from the end of the warm-up to the end of the traffic, in the background. */
    public CompletableFuture<List<HostUsage>> measureUsage(TrialClock clock) {
        return runOnAllHosts(host -> {
            // Opens the connection, so that the first sample is on time.
            var _ = fetchSample(host);
            List<HostSample> samples = new ArrayList<>();
            BenchClock.sleepUntil(clock.getOrigin());
            fetchSample(host).ifPresent(samples::add);
            for (double second =
                            PERIOD_SECONDS * (0.5 + ThreadLocalRandom.current().nextDouble());
                    second < clock.getDurationSeconds() - 1 && clock.isRunning() && clock.waitForSecond(second);
                    second += PERIOD_SECONDS) {
                fetchSample(host).ifPresent(samples::add);
            }
            var _ = clock.waitForSecond(clock.getDurationSeconds());
            fetchSample(host).ifPresent(samples::add);
            return HostUsage.summarizeSamples(host, samples);
        });
    }

    /** Returns once every machine is ready, a node has exited, or {@code timeout} has passed. */
    public Readiness waitUntilReady(Duration timeout) {
        double deadline = BenchClock.getSeconds() + timeout.toMillis() / 1000.0;
        while (true) {
            List<List<HostSample>> samples =
                    runOnAllHosts(host -> fetchSample(host).stream().toList()).join();
            List<HostUsage> usages = new ArrayList<>();
            List<String> problems = new ArrayList<>();
            for (int index = 0; index < hosts.size(); index++) {
                Host host = hosts.get(index);
                usages.add(HostUsage.summarizeSamples(host, samples.get(index)));
                findProblem(host, samples.get(index))
                        .ifPresent(problem -> problems.add(host.getName() + ": " + problem));
            }
            boolean hasExitedNode = samples.stream()
                    .flatMap(List::stream)
                    .flatMap(HostSampler::listServingNodes)
                    .anyMatch(node -> node.state() == HostSample.State.EXITED);
            if (problems.isEmpty() || hasExitedNode || BenchClock.getSeconds() >= deadline) {
                problems.sort(Comparator.comparing(problem -> !problem.endsWith("has exited")));
                return new Readiness(usages, problems);
            }
            BenchClock.sleepFor(POLL_SECONDS);
        }
    }

    private static Stream<HostSample.NodeSample> listServingNodes(HostSample sample) {
        return sample.nodes().stream().filter(node -> !node.role().equals(Host.DRIVER_ROLE));
    }

    private static Optional<String> findProblem(Host host, List<HostSample> samples) {
        if (samples.isEmpty()) {
            return Optional.of("its monitor does not answer");
        }
        List<HostSample.NodeSample> nodes = listServingNodes(samples.getFirst()).toList();
        return nodes.stream()
                .filter(node -> node.state() != HostSample.State.READY)
                .max(Comparator.comparing(HostSample.NodeSample::state))
                .map(node -> node.name() + (node.state() == HostSample.State.EXITED ? " has exited" : " is not ready"))
                .or(() -> host.role().equals(Host.DRIVER_ROLE)
                                || nodes.stream().anyMatch(node -> node.role().equals(host.role()))
                        ? Optional.empty()
                        : Optional.of("no " + host.role() + " has started"));
    }

    private <T> CompletableFuture<List<T>> runOnAllHosts(Function<Host, T> task) {
        List<CompletableFuture<T>> results = hosts.stream()
                .map(host -> CompletableFuture.supplyAsync(() -> task.apply(host), Thread::startVirtualThread))
                .toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }

    private Optional<HostSample> fetchSample(Host host) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + host.monitorAddress() + HostMonitor.PATH))
                .timeout(TIMEOUT)
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .orTimeout(TIMEOUT.toSeconds(), SECONDS)
                .handle((response, failure) -> failure == null && response.statusCode() == HttpURLConnection.HTTP_OK
                        ? Optional.of(Json.parse(response.body(), HostSample.class, "the sample of " + host.getName()))
                        : Optional.<HostSample>empty())
                .join();
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
