package io.trimfan.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.trimfan.core.Json;
import io.trimfan.launcher.ClusterFile;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import io.trimfan.node.Credentials;
import io.trimfan.node.PortAllocator;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import io.trimfan.registry.RegistryClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A cluster of real processes, with clients for it. Share one between a class's tests: start it in {@code @BeforeAll}
 * and keep it in a static {@code @AutoClose} field. The nodes' logs stay in {@code target/clusters}.
 */
public final class TestCluster implements AutoCloseable {
    /** Long enough for any single step on a slow, busy machine. */
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final String FIRST_ROOT = "r0";

    private final LocalCluster processes;
    private final Credentials credentials;
    private final List<ManagedChannel> channels = new CopyOnWriteArrayList<>();

    /** Takes ownership of a running cluster. */
    public TestCluster(LocalCluster processes) {
        this.processes = processes;
        // The reservation of 'cluster start' ends with the command, and a parallel test could take a stopped cluster's
        // ports.
        processes.reservePorts();
        this.credentials = processes.getClusterFile().loadCredentials();
    }

    /** Starts partitions of two replicas, one root and SQLite, unless {@code customizer} changes that. */
    public static TestCluster start(int partitionCount, Consumer<ClusterSpec.Builder> customizer) {
        ClusterSpec.Builder spec = createSpec(partitionCount);
        customizer.accept(spec);
        return new TestCluster(LocalCluster.start(spec.build()));
    }

    public static ClusterSpec.Builder createSpec(int partitionCount) {
        try {
            Path directory = Files.createTempDirectory(Files.createDirectories(Path.of("target", "clusters")), "");
            return ClusterSpec.builder(directory, partitionCount)
                    .cacheMegabytes(16)
                    .addArguments(NodeRole.ROOT, "--threads=2", "--warm-up=off")
                    .addArguments(NodeRole.LEAF, "--warm-up=off");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static int findFreePort() {
        return PortAllocator.reservePortUntilExit();
    }

    /** Returns the means to kill, pause and restart nodes: registry-1 to registry-3, store-1, r0, p0-0, p0-1, ... */
    public LocalCluster getProcesses() {
        return processes;
    }

    /** Writes a file in the cluster's directory. */
    public Path writeFile(String name, String content) {
        try {
            return Files.writeString(processes.getSpec().directory().resolve(name), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Runs a command with {@code --cluster}, and asserts that it succeeds. */
    @CanIgnoreReturnValue
    public Cli.Result runCommand(Object... arguments) {
        return tryCommand(arguments).assertSuccess();
    }

    /** Runs a command with {@code --cluster}. */
    public Cli.Result tryCommand(Object... arguments) {
        return Cli.runCommand(ObjectArrays.concat(arguments, "--cluster=" + processes.getClusterFilePath()));
    }

    /** Posts to the first root's {@code /v1/score}, asserts status 200, and returns the response. */
    public JsonNode scoreJson(String requestBody) {
        HttpResponse<String> response = sendPost(FIRST_ROOT, "/v1/score", Role.SCORE, requestBody);
        assertThat(response.statusCode()).as("status of %s", response.body()).isEqualTo(200);
        return parseJson(response);
    }

    public static JsonNode parseJson(HttpResponse<String> response) {
        return Json.parse(response.body().getBytes(UTF_8), JsonNode.class, "the response");
    }

    /** Posts JSON, with the token of {@code role} if the cluster has credentials. */
    public HttpResponse<String> sendPost(String rootId, String path, Role role, String requestBody) {
        HttpRequest.Builder request = HttpRequest.newBuilder(processes.getHttpUri(rootId, path))
                .header("Content-Type", "application/json")
                .POST(BodyPublishers.ofString(requestBody));
        if (credentials.isEnabled()) {
            request.header("Authorization", "Bearer " + credentials.getToken(role));
        }
        return sendRequest(request);
    }

    public HttpResponse<String> sendGet(String nodeId, String path) {
        return sendRequest(HttpRequest.newBuilder(processes.getHttpUri(nodeId, path)));
    }

    public HttpResponse<String> sendRequest(HttpRequest.Builder request) {
        return processes
                .getHttpClient()
                .sendAsync(request.timeout(TIMEOUT).build(), BodyHandlers.ofString())
                .join();
    }

    /** Returns the sum of the node's series of {@code name} with all {@code labels}, such as {@code version="2"}. */
    public double readMetric(String nodeId, String name, String... labels) {
        return sendGet(nodeId, "/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(name + "{") || line.startsWith(name + " "))
                .filter(line -> Stream.of(labels).allMatch(line::contains))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    /** Opens a gRPC channel that presents the token of {@code role}. It is closed with the cluster. */
    public Channel openChannel(String rootId, Role role) {
        Metadata headers = new Metadata();
        if (credentials.isEnabled()) {
            headers.put(
                    Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
                    "Bearer " + credentials.getToken(role));
        }
        ManagedChannel channel = NettyChannelBuilder.forTarget(
                        processes.getNode(rootId).address().toString(), createChannelCredentials())
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
        channels.add(channel);
        return channel;
    }

    private ChannelCredentials createChannelCredentials() {
        TlsFiles tls = credentials.getTls();
        try {
            return tls == null
                    ? InsecureChannelCredentials.create()
                    : TlsChannelCredentials.newBuilder()
                            .trustManager(tls.caCertificate().toFile())
                            .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a new client, which the caller closes. */
    public RegistryClient connectRegistry() {
        ClusterFile file = processes.getClusterFile();
        return RegistryClient.connect(file.registry(), credentials);
    }

    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
        processes.close();
    }
}
