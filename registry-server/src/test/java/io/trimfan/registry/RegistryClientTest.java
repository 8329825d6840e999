package io.trimfan.registry;

import static io.trimfan.registry.TestRegistry.AGE;
import static io.trimfan.registry.TestRegistry.CTR;
import static io.trimfan.registry.TestRegistry.createArtifact;
import static io.trimfan.registry.TestRegistry.createLeaf;
import static io.trimfan.registry.TestRegistry.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.node.Credentials;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.RecoveryAdmin;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.registry.storage.RecordCodec;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.Znodes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.zookeeper.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RegistryClientTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    private final List<ClusterState> states = new CopyOnWriteArrayList<>();

    @Test
    void deferralOfAPartitionEndsWithItsCommandOrWithTheRootsConnection() throws IOException {
        new TopologyAdmin(REGISTRY.createCluster()).addPartitions(List.of("added"));
        AtomicReference<Set<String>> deferred = new AtomicReference<>();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient root = REGISTRY.connectThroughProxies(proxy)) {
            root.watchCluster(state -> deferred.set(state.deferredPartitions()));
            RegistryClient command = REGISTRY.connectClient();
            new TopologyAdmin(command).deferPartitions(List.of("p0", "added"));
            await().until(() -> Set.of("added").equals(deferred.get()));

            proxy.setInterceptor(_ -> RegistryProxy.Action.DROP_REQUEST);
            await().until(() -> deferred.get().isEmpty());
            proxy.setInterceptor(_ -> RegistryProxy.Action.FORWARD);
            await().until(() -> Set.of("added").equals(deferred.get()));

            command.close();
            await().until(() -> deferred.get().isEmpty());
        }
    }

    @Test
    void pooledLeafLearnsOfADisconnectionAndThenGetsTheAssignmentsAgain() throws IOException {
        REGISTRY.createCluster();
        AtomicBoolean hasAssignments = new AtomicBoolean();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient leaf = REGISTRY.connectThroughProxies(proxy)) {
            leaf.joinPool(_ -> hasAssignments.set(true), () -> hasAssignments.set(false), _ -> 1);
            await().untilTrue(hasAssignments);

            proxy.setInterceptor(_ -> RegistryProxy.Action.DROP_REQUEST);
            await().untilFalse(hasAssignments);
            proxy.setInterceptor(_ -> RegistryProxy.Action.FORWARD);
            await().untilTrue(hasAssignments);
        }
    }

    @Test
    void rootThatStartsBeforeClusterExistsSeesEveryKindOfChange() {
        RegistryClient root = REGISTRY.connectClient();
        root.watchCluster(states::add);
        root.registerRoot(new RootRecord("r0", "127.0.0.1:9"));
        RegistryClient admin = REGISTRY.createCluster();
        REGISTRY.connectClient().registerLeaf(createLeaf("p0-0", 100, "1"));
        await().ignoreExceptions().untilAsserted(() -> {
            assertThat(states.getLast().catalog().getFeatures()).containsExactly(AGE, CTR);
            assertThat(states.getLast().topology().findPartitions("click")).containsExactly("p0", "p1");
            assertThat(getLatestDeployment().stableVersion()).isEqualTo("1");
            assertThat(states.getLast().leaves()).containsExactly(new LeafEndpoint("p0-0", "p0", "127.0.0.1:100"));
            assertThat(new TopologyAdmin(admin).listRoots()).hasSize(1);
        });
    }

    @Test
    void leafSeesOnlyItsPartitionsDeployment() {
        RolloutAdmin admin = new RolloutAdmin(REGISTRY.createCluster());
        REGISTRY.connectClient().watchPartition("p2", states::add);
        await().until(() -> !states.isEmpty());
        assertThat(states.getFirst().topology().partitions()).hasSize(3);
        assertThat(states.getFirst().deployments()).isEmpty();
        admin.deployModel("click", "2", List.of("p2"), createRequest());
        await().ignoreExceptions()
                .until(() -> getLatestDeployment().stableVersion().equals("2"));
    }

    @Test
    void restartedLeafReplacesRecordOfLiveSession() {
        TopologyAdmin admin = new TopologyAdmin(REGISTRY.createCluster());
        RegistryClient predecessor = REGISTRY.connectClient();
        predecessor.registerLeaf(createLeaf("p0-0", 100, "1"));
        await().until(() -> admin.listLeaves().size() == 1);

        LeafRecord record = createLeaf("p0-0", 200, "2");
        List<RegisteredLeaf> expected = List.of(new RegisteredLeaf(record.toEndpoint(), record));
        RegistryClient successor = REGISTRY.connectClient();
        successor.registerLeaf(record);
        await().until(() -> admin.listLeaves().equals(expected));
        predecessor.close();
        assertThat(admin.listLeaves()).isEqualTo(expected);
        successor.close();
        assertThat(admin.listLeaves()).isEmpty();
    }

    @Test
    void corruptOrTruncatedArtifactIsNeverReturned() {
        RegistryClient client = REGISTRY.createCluster();
        List<String> chunkPaths = new ModelAdmin(client)
                .listVersions().stream()
                        .map(manifest -> RegistryPaths.BLOBS + "/"
                                + manifest.blobs().content().id() + "/0")
                        .toList();
        client.getSession().runOperation(znodes -> {
            znodes.applyOperations(List.of(
                    Op.setData(chunkPaths.get(0), RecordCodec.encodeRecord("other content"), Znodes.ANY_VERSION),
                    Op.delete(chunkPaths.get(1), Znodes.ANY_VERSION)));
            return true;
        });
        assertThatThrownBy(() -> client.fetchArtifact("click", "1")).hasMessageContaining("SHA-256");
        assertThatThrownBy(() -> client.fetchArtifact("click", "2")).hasMessageContaining("truncated");
    }

    @Test
    void nodeIgnoresEmptyRegistryAndFollowsRestoredBackup(@TempDir Path directory) throws IOException {
        RegistryClient admin = REGISTRY.createCluster();
        Path backup = directory.resolve("backup.zip");
        new RolloutAdmin(admin).changeThresholds("click", Map.of("min_requests", 7.0), false);
        new RecoveryAdmin(admin).createBackup(backup);
        new RolloutAdmin(admin).deployModel("click", "2", List.of(), createRequest());
        RegistryClient leaf = REGISTRY.connectClient();
        leaf.watchPartition("p0", states::add);
        leaf.registerLeaf(createLeaf("p0-0", 100, "2"));
        await().until(() -> !states.isEmpty());
        Revision lostRevision = getLatestDeployment().revision();

        REGISTRY.stopServer();
        assertThatThrownBy(() -> new RolloutAdmin(admin).rollBack("click", "1", createRequest()))
                .hasMessageContainingAll("the registry at 127.0.0.1:", "is unavailable");
        REGISTRY.deleteData();
        REGISTRY.startServer();
        RegistryClient newAdmin = REGISTRY.connectClient();
        new TopologyAdmin(newAdmin).addPartitions(List.of("p0"));
        await().until(() -> new TopologyAdmin(newAdmin).listLeaves().size() == 1);
        await().during(Duration.ofMillis(500)).until(() -> !leaf.isConnected() && states.size() == 1);

        new RecoveryAdmin(newAdmin).restoreBackup(backup);
        await().until(() ->
                leaf.isConnected() && getLatestDeployment().stableVersion().equals("1"));
        assertThat(states).allMatch(state -> state.deployments().containsKey("click"));
        assertThat(getLatestDeployment().revision()).isGreaterThan(lostRevision);
        assertThat(getLatestDeployment().thresholds()).containsEntry("min_requests", 7.0);
        assertThat(leaf.fetchArtifact("click", "2").content())
                .isEqualTo(createArtifact("2").content());
    }

    @Test
    void invalidAddressAndNameAreRefused() {
        assertThatThrownBy(() -> RegistryClient.connect("127.0.0.1:port", Credentials.NONE))
                .hasMessageContaining("expected HOST:PORT");
        assertThatThrownBy(() -> REGISTRY.createCluster().fetchArtifact("click/1", ".."))
                .hasMessageContaining("model name 'click/1' must be");
    }

    private Deployment getLatestDeployment() {
        return states.getLast().deployments().get("click");
    }
}
