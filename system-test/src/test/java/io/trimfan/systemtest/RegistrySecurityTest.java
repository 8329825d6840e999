package io.trimfan.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.registry.storage.CommitReports;
import io.trimfan.registry.storage.EpochReports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three real registry members with tokens and TLS. */
class RegistrySecurityTest {
    private static final List<String> MEMBERS = List.of("registry-1", "registry-2", "registry-3");

    @AutoClose
    private static LocalCluster processes;

    @BeforeAll
    static void createCluster() {
        processes = LocalCluster.create(
                TestCluster.createSpec(1).security(ClusterSpec.Security.TLS).build(), Set.of());
        startMembers();
        try (RegistryClient admin = connectClient(loadCredentials())) {
            new TopologyAdmin(admin).addPartitions(List.of("p0"));
            new ModelAdmin(admin).publishVersion(createArtifact("1"), "ada");
        }
    }

    @Test
    void nodeTokenReadsAndRegistersButCannotDeploy() {
        try (RegistryClient node = connectClient(loadCredentials().selectRoles(Role.NODE))) {
            assertThat(node.fetchArtifact("click", "1").content()).containsExactly(7);
            node.registerLeaf(new LeafRecord(
                    "p0-0", "p0", "127.0.0.1:1", "127.0.0.1:2", true, null, null, null, List.of(), null));
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> new TopologyAdmin(node).listLeaves().size() == 1);

            assertThatThrownBy(() -> new TopologyAdmin(node).addPartitions(List.of("p1")))
                    .hasMessageContaining("denied access");
            assertThatThrownBy(() -> new RolloutAdmin(node)
                            .deployModel("click", "1", List.of("p0"), ChangeRequest.of("bob", "")))
                    .hasMessageContaining("admin token");
            assertThatThrownBy(() -> new ModelAdmin(node).publishVersion(createArtifact("2"), "bob"))
                    .hasMessageContaining("admin token");
        }
    }

    /** The columns are the znode, and what the node token and the admin token may do: create a child, write, set the ACL, delete a child. */
    @ParameterizedTest
    @CsvSource({
        "/, '', CWAD",
        "/zookeeper, '', CWAD",
        "/zookeeper/quota, '', CWAD",
        "/trimfan, '', CWAD",
        "/trimfan/cluster, '', CWAD",
        "/trimfan/topology, '', CWAD",
        "/trimfan/deployments, '', CWAD",
        "/trimfan/models, '', CWAD",
        "/trimfan/models/click, '', CWAD",
        "/trimfan/models/click/1, '', CWAD",
        "/trimfan/models/click/1/verification, '', CWAD",
        "/trimfan/blobs, '', CWAD",
        "/trimfan/endpoints, CD, CWAD",
        "/trimfan/leaves, CD, CWAD",
        "/trimfan/roots, CD, CWAD",
        "/trimfan/publishers, CD, CWAD",
        "/trimfan/leaves/registered, '', CWAD"
    })
    void tokenMayOnlyWriteWhatItsRoleAllows(String path, String nodeWrites, String adminWrites) throws Exception {
        ZooKeeper admin = connectZooKeeper(Role.NODE, Role.ADMIN);
        ZooKeeper node = connectZooKeeper(Role.NODE);
        ZooKeeper anonymous = connectZooKeeper();
        try {
            node.create("/trimfan/leaves/registered", new byte[0], Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
            admin.sync("/");
            assertThat(listAllowedWrites(node, admin, path)).isEqualTo(nodeWrites);
            assertThat(listAllowedWrites(admin, admin, path)).isEqualTo(adminWrites);
            assertThat(node.getData(path, false, null)).isEqualTo(admin.getData(path, false, null));
            assertThatThrownBy(() -> anonymous.getData(path, false, null)).isInstanceOf(KeeperException.class);
        } finally {
            node.delete("/trimfan/leaves/registered", -1);
            admin.close();
            node.close();
            anonymous.close();
        }
    }

    @Test
    void registrationsAreLimitedInSize() throws Exception {
        ZooKeeper node = connectZooKeeper(Role.NODE);
        byte[] data = new byte[1_000_000];
        try {
            List<CompletableFuture<Integer>> codes = new ArrayList<>();
            for (int index = 0; index < 40; index++) {
                CompletableFuture<Integer> code = new CompletableFuture<>();
                codes.add(code);
                node.create(
                        "/trimfan/roots/" + index,
                        data,
                        Ids.OPEN_ACL_UNSAFE,
                        CreateMode.EPHEMERAL,
                        (resultCode, _, _, _) -> code.complete(resultCode),
                        null);
            }
            assertThat(codes)
                    .map(code -> KeeperException.Code.get(code.join()))
                    .containsOnly(KeeperException.Code.OK, KeeperException.Code.QUOTAEXCEEDED)
                    .filteredOn(KeeperException.Code.OK::equals)
                    .hasSize(33);

            // At the limit, a record can still be replaced, and a deletion frees its space.
            node.multi(List.of(
                    Op.delete("/trimfan/roots/0", -1),
                    Op.create("/trimfan/roots/0", data, Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL)));
            node.delete("/trimfan/roots/0", -1);
            await().atMost(TestCluster.TIMEOUT)
                    .ignoreException(KeeperException.QuotaExceededException.class)
                    .untilAsserted(
                            () -> node.create("/trimfan/roots/39", data, Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL));

            List<ACL> largeAcl = Arrays.asList(new ACL(Perms.ALL, new Id("digest", "node:" + "x".repeat(1000))));
            assertThatThrownBy(() -> node.create("/trimfan/roots/acl", new byte[0], largeAcl, CreateMode.EPHEMERAL))
                    .isInstanceOf(KeeperException.NoAuthException.class);
        } finally {
            node.close();
        }
    }

    @Test
    void reportsHaveTheirOwnLimit() throws Exception {
        ZooKeeper filler = connectZooKeeper(Role.NODE);
        try (RegistryClient node = connectClient(loadCredentials().selectRoles(Role.NODE))) {
            fillLeafDirectory(filler, "p");
            node.getSession().runOperation(znodes -> {
                EpochReports.createReport(znodes, "lost-cluster", 7);
                assertThat(EpochReports.listEpochs(znodes, "lost-cluster")).containsExactly(7L);
                return EpochReports.deleteReport(znodes, "lost-cluster", 7);
            });
            for (long commitCount : new long[] {1, 2}) {
                CommitReports.Report report = new CommitReports.Report(1, commitCount);
                boolean isAdvanced =
                        node.getSession().runOperation(znodes -> CommitReports.advanceReport(znodes, "store", report));
                assertThat(isAdvanced).isTrue();
            }

            assertThat(fillLeafDirectory(filler, "@commit@")).isBetween(3_000_000L, 4L << 20);
        } finally {
            filler.close();
        }
    }

    @Test
    @ExpectedToFail("K321: ZooKeeper has no limit on the watches of a session")
    void watchesAreLimitedInSize() throws Exception {
        ZooKeeper node = connectZooKeeper(Role.NODE);
        try {
            // Any KeeperException would include a connection that a slow machine has lost.
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 40; index++) {
                            node.exists("/" + index + "x".repeat(1_000_000), true);
                        }
                    })
                    .isInstanceOf(KeeperException.QuotaExceededException.class);
        } finally {
            node.close();
        }
    }

    /** Creates ephemeral znodes until even an empty one is refused, and returns the size of their data. */
    private static long fillLeafDirectory(ZooKeeper client, String namePrefix) throws Exception {
        long byteCount = 0;
        for (int index = 0, size = 1_000_000; index < 100; index++) {
            try {
                client.create(
                        "/trimfan/leaves/" + namePrefix + index,
                        new byte[size],
                        Ids.OPEN_ACL_UNSAFE,
                        CreateMode.EPHEMERAL);
                byteCount += size;
            } catch (KeeperException.QuotaExceededException _) {
                if (size == 0) {
                    return byteCount;
                }
                size /= 2;
            }
        }
        throw new AssertionError("no limit applied to " + byteCount + " bytes with namePrefix=" + namePrefix);
    }

    @Test
    void clientWithoutTlsCannotConnect() {
        try (RegistryClient client = connectClient(Credentials.NONE)) {
            assertThatThrownBy(() -> client.fetchArtifact("click", "1")).hasMessageContaining("TLS");
        }
    }

    @Test
    void rotatedTokensReplaceOldOnes() throws IOException {
        Credentials oldCredentials = loadCredentials();
        MEMBERS.forEach(processes::killNode);
        Path file = Path.of(processes.getClusterFile().credentials());
        Files.delete(file);
        Credentials.generate(oldCredentials.getTls()).save(file);
        startMembers();
        try (RegistryClient oldClient = connectClient(oldCredentials);
                RegistryClient newClient = connectClient(loadCredentials())) {
            assertThatThrownBy(() -> oldClient.fetchArtifact("click", "1"))
                    .hasMessageContaining("requires a valid node or admin token");
            assertThat(newClient.fetchArtifact("click", "1").content()).containsExactly(7);
        }
    }

    private static String listAllowedWrites(ZooKeeper client, ZooKeeper admin, String path) throws Exception {
        String prefix = path.equals("/") ? "" : path;
        byte[] data = admin.getData(path, false, null);
        List<ACL> acl = admin.getACL(path, null);
        admin.create(prefix + "/deleted", new byte[0], Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
        String allowed = tryWrite(
                        "C",
                        () -> client.create(
                                prefix + "/created", new byte[0], Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL))
                + tryWrite("W", () -> client.setData(path, data, -1))
                + tryWrite("A", () -> client.setACL(path, acl, -1))
                + tryWrite("D", () -> client.multi(List.of(Op.delete(prefix + "/deleted", -1))));
        admin.delete(prefix + (allowed.contains("C") ? "/created" : "/deleted"), -1);
        return allowed;
    }

    private static String tryWrite(String name, Callable<?> write) throws Exception {
        try {
            write.call();
            return name;
        } catch (KeeperException.NoAuthException _) {
            return "";
        }
    }

    /** A stock client, which knows nothing of the access policy. */
    private static ZooKeeper connectZooKeeper(Role... roles) throws IOException {
        Credentials credentials = loadCredentials();
        ZKClientConfig config = new ZKClientConfig();
        config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
        config.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
        config.setProperty(
                "zookeeper.ssl.trustStore.location",
                credentials.getTls().caCertificate().toString());
        config.setProperty("zookeeper.ssl.trustStore.type", "PEM");
        ZooKeeper client = new ZooKeeper(processes.getClusterFile().registry(), 10_000, _ -> {}, config);
        for (Role role : roles) {
            client.addAuthInfo("digest", (role + ":" + credentials.getToken(role)).getBytes(UTF_8));
        }
        await().atMost(TestCluster.TIMEOUT).until(() -> client.getState().isConnected());
        return client;
    }

    private static void startMembers() {
        MEMBERS.forEach(processes::launchNode);
        MEMBERS.forEach(processes::waitUntilReady);
    }

    private static ModelArtifact createArtifact(String version) {
        return new ModelArtifact("click", version, new byte[] {7}, Signature.of(List.of()));
    }

    private static Credentials loadCredentials() {
        return processes.getClusterFile().loadCredentials();
    }

    private static RegistryClient connectClient(Credentials credentials) {
        return RegistryClient.connect(processes.getClusterFile().registry(), credentials);
    }
}
