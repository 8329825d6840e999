package io.trimfan.bench.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Json;
import io.trimfan.launcher.ClusterFile;
import io.trimfan.node.AdminServer;
import io.trimfan.node.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves one machine's {@link HostSample}. It is read-only and unauthenticated, like a node's metrics.
 *
 * <p>It finds the processes through the files of {@code deploy/hosts/start-host}: {@code NAME.pid}, and {@code
 * NAME.node} with the role and, if there is a health check, its {@code HOST:PORT}.
 */
public final class HostMonitor implements AutoCloseable {
    static final String PATH = "/host";

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Splitter FIELDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    private record NodeFile(
            String name, String role, @Nullable String healthAddress, long pid, Instant startTime) {}

    private final Path directory;
    private final HttpClient client;
    private final String rootScheme;
    private final AdminServer server;
    private final Map<NodeFile, Double> readySecondsByNode = new ConcurrentHashMap<>();

    public HostMonitor(HostAndPort address, Path directory, ClusterFile cluster) {
        this.directory = directory;
        client = cluster.createHttpClient();
        rootScheme = cluster.loadCredentials().getTls() == null ? "http" : "https";
        server = AdminServer.start(address.getHost(), address.getPort(), Metrics.createRegistry(), () -> true);
        server.addEndpoint(PATH, _ -> new String(Json.toBytes(takeSample()), UTF_8));
    }

    public int getPort() {
        return server.getPort();
    }

    /** Probes the nodes that have not yet been ready. The interval between calls is the precision of their times. */
    public void probeStartingNodes() {
        List<NodeFile> nodes = listNodes();
        readySecondsByNode.keySet().retainAll(nodes);
        nodes.stream().filter(node -> !readySecondsByNode.containsKey(node)).forEach(this::probeNode);
    }

    private HostSample takeSample() {
        try {
            List<HostSample.NodeSample> nodes =
                    listNodes().stream().map(this::sampleNode).toList();
            CpuTimes times = CpuTimes.readTimes();
            Path loadFile = directory.resolve("load-seconds");
            return new HostSample(
                    Double.parseDouble(readFields(Path.of("/proc/uptime")).getFirst()),
                    times.coreCount(),
                    times.busy(),
                    times.disk(),
                    times.stolen(),
                    times.idle(),
                    readAvailableMegabytes(),
                    Files.exists(loadFile)
                            ? Doubles.tryParse(Files.readString(loadFile).strip())
                            : null,
                    nodes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long readAvailableMegabytes() throws IOException {
        List<String> fields = readFields(Path.of("/proc/meminfo"));
        return Long.parseLong(fields.get(fields.indexOf("MemAvailable:") + 1)) / 1024;
    }

    private HostSample.NodeSample sampleNode(NodeFile node) {
        HostSample.State state = HostSample.State.EXITED;
        double userTicks = 0;
        double kernelTicks = 0;
        for (ProcessHandle process : ProcessHandle.of(node.pid()).stream()
                .flatMap(handle -> Stream.concat(Stream.of(handle), handle.descendants()))
                .toList()) {
            try {
                String stat = Files.readString(Path.of("/proc/" + process.pid(), "stat"));
                List<String> fields = FIELDS.splitToList(stat.substring(stat.lastIndexOf(')') + 1));
                userTicks += Long.parseLong(fields.get(11));
                kernelTicks += Long.parseLong(fields.get(12));
                if (process.pid() == node.pid() && !fields.getFirst().equals("Z")) {
                    state = probeNode(node) ? HostSample.State.READY : HostSample.State.NOT_READY;
                }
            } catch (IOException _) {
                // The process has just exited.
            }
        }
        return new HostSample.NodeSample(
                node.name(),
                node.role(),
                node.pid(),
                state,
                readySecondsByNode.get(node),
                userTicks / CpuTimes.TICKS_PER_SECOND,
                kernelTicks / CpuTimes.TICKS_PER_SECOND);
    }

    @CanIgnoreReturnValue
    private boolean probeNode(NodeFile node) {
        if (node.healthAddress() == null) {
            return true;
        }
        String scheme = node.role().equals("root") ? rootScheme : "http";
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(scheme + "://" + node.healthAddress() + "/health/ready"))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(PROBE_TIMEOUT)
                .build();
        boolean isReady = client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .handle((response, failure) -> failure == null && response.statusCode() == HttpURLConnection.HTTP_OK)
                .join();
        if (isReady) {
            readySecondsByNode.putIfAbsent(
                    node, Duration.between(node.startTime(), Instant.now()).toMillis() / 1000.0);
        }
        return isReady;
    }

    private List<NodeFile> listNodes() {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> MoreFiles.getFileExtension(file).equals("node"))
                    .sorted()
                    .flatMap(file -> readNodeFile(file).stream())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns nothing while the files are being written or deleted. */
    private static Optional<NodeFile> readNodeFile(Path file) {
        String name = MoreFiles.getNameWithoutExtension(file);
        Path pidFile = file.resolveSibling(name + ".pid");
        try {
            List<String> fields = readFields(file);
            Long pid = Longs.tryParse(Files.readString(pidFile).strip());
            return fields.isEmpty() || pid == null
                    ? Optional.empty()
                    : Optional.of(new NodeFile(
                            name,
                            fields.getFirst(),
                            Iterables.get(fields, 1, null),
                            pid,
                            Files.getLastModifiedTime(pidFile).toInstant()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static List<String> readFields(Path file) throws IOException {
        return FIELDS.splitToList(Files.readString(file));
    }

    @Override
    public void close() {
        server.close();
        client.shutdownNow();
    }
}
