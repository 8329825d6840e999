package io.trimfan.registry;

import static io.trimfan.node.PortAllocator.reservePortUntilExit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.node.Credentials;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.registry.admin.CreationRequest;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.Znodes;
import io.trimfan.registryserver.MemberAddress;
import io.trimfan.registryserver.RegistryOptions;
import io.trimfan.registryserver.RegistryServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.Op;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A one-member registry for a test class. Each test gets its own chroot, as on a user's existing ensemble. */
public final class TestRegistry implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
    public static final Feature CTR = Feature.of("ctr", Scope.CANDIDATE, ValueType.FLOAT32);
    public static final Feature AGE = Feature.of("age", Scope.USER, ValueType.INT32);

    private final List<RegistryClient> clients = new CopyOnWriteArrayList<>();
    private RegistryOptions options;
    private RegistryServer server;
    private boolean isEmpty = true;
    private String chroot = "/" + UUID.randomUUID();

    public static ChangeRequest createRequest() {
        return ChangeRequest.of("ada", "test");
    }

    public static ModelArtifact createArtifact(String version, Feature... features) {
        return new ModelArtifact(
                "click", version, ("content " + version).getBytes(UTF_8), Signature.of(List.of(features)));
    }

    public static LeafRecord createLeaf(String leafId, int port, String version) {
        return new LeafRecord(
                leafId,
                leafId.substring(0, 2),
                "127.0.0.1:" + port,
                "127.0.0.1:1",
                true,
                "click",
                version,
                null,
                List.of(version),
                null);
    }

    public static void runConcurrently(int count, IntConsumer action) {
        IntStream.range(0, count)
                .mapToObj(index -> CompletableFuture.runAsync(() -> action.accept(index), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Deletes the cluster, as an operator of a shared ensemble does before a restore. Sessions survive. */
    public static void deleteTree(RegistryClient client) {
        client.getSession().runOperation(znodes -> {
            znodes.applyOperations(
                    prepareTreeDeletion(znodes, RegistryPaths.BASE).toList());
            return true;
        });
    }

    private static Stream<Op> prepareTreeDeletion(Znodes znodes, String path) {
        return Stream.concat(
                znodes.listChildren(path).stream().flatMap(child -> prepareTreeDeletion(znodes, path + "/" + child)),
                Stream.of(Op.delete(path, Znodes.ANY_VERSION)));
    }

    public RegistryClient connectClient() {
        RegistryClient client = RegistryClient.connect("127.0.0.1:" + options.clientPort() + chroot, Credentials.NONE);
        clients.add(client);
        return client;
    }

    public RegistryProxy startProxy() throws IOException {
        return new RegistryProxy(HostAndPort.fromParts("127.0.0.1", options.clientPort()));
    }

    /** Returns a client that takes each of {@code proxies} for a member. The caller closes it. */
    public RegistryClient connectThroughProxies(RegistryProxy... proxies) {
        String addresses = Stream.of(proxies).map(RegistryProxy::getAddress).collect(Collectors.joining(","));
        return RegistryClient.connect(addresses + chroot, Credentials.NONE);
    }

    /** Creates p0 to p2, publishes versions 1 and 2 of "click", and deploys version 1 on p0 and p1. */
    public RegistryClient createCluster() {
        RegistryClient client = connectClient();
        new TopologyAdmin(client).addPartitions(List.of("p0", "p1", "p2"));
        new CatalogAdmin(client).applyCatalog(Catalog.of(List.of(CTR, AGE)));
        new ModelAdmin(client).publishVersion(createArtifact("1", CTR, AGE), "ada");
        new ModelAdmin(client).publishVersion(createArtifact("2", CTR), "ada");
        new RolloutAdmin(client).deployModel("click", "1", List.of("p0", "p1"), createRequest());
        return client;
    }

    /** Makes later clients use the tree whose epoch the server maintains. It keeps its content between tests. */
    public void selectServerRoot() {
        chroot = "";
    }

    public Path getDataDirectory() {
        return options.dataDirectory();
    }

    /** Makes later clients see an empty registry. */
    public void selectNewChroot() {
        chroot = "/" + UUID.randomUUID();
    }

    /** Creates a new registry at the first start and after {@link #deleteData}. */
    public void startServer() throws IOException {
        server = RegistryServer.start(options);
        if (isEmpty) {
            new CreationRequest(options.dataDirectory()).createFile();
            isEmpty = false;
        }
        await().until(server::isReady);
    }

    public void stopServer() {
        server.close();
    }

    public void deleteData() throws IOException {
        MoreFiles.deleteRecursively(options.dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        isEmpty = true;
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        Awaitility.setDefaultTimeout(Duration.ofSeconds(60));
        Awaitility.setDefaultPollInterval(Duration.ofMillis(20));
        MemberAddress member =
                new MemberAddress("127.0.0.1", reservePortUntilExit(), reservePortUntilExit(), reservePortUntilExit());
        options = new RegistryOptions(
                1,
                null,
                Files.createTempDirectory("registry"),
                "127.0.0.1",
                reservePortUntilExit(),
                List.of(member),
                Credentials.NONE);
        startServer();
    }

    @Override
    public void afterEach(ExtensionContext context) {
        runConcurrently(clients.size(), index -> clients.get(index).close());
        clients.clear();
        selectNewChroot();
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        stopServer();
        deleteData();
    }
}
