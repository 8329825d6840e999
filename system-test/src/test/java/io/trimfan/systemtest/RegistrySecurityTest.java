package io.trimfan.systemtest;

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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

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
