package io.trimfan.registry.admin;

import static io.trimfan.registry.TestRegistry.createLeaf;
import static io.trimfan.registry.TestRegistry.createRequest;
import static io.trimfan.registry.TestRegistry.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.DeploymentVersion1;
import io.trimfan.core.deployment.HistoryEntry;
import io.trimfan.core.deployment.HistoryEntry.Action;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.RegistryProxy;
import io.trimfan.registry.TestRegistry;
import io.trimfan.registry.storage.RecordCodec;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.Znodes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.zookeeper.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RolloutAdminTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    private final RegistryClient client = REGISTRY.createCluster();
    private final RolloutAdmin admin = new RolloutAdmin(client);

    @Test
    void shareChangeDoesNotHideADepartedRoot() {
        try (RegistryClient root = REGISTRY.connectClient()) {
            root.registerRoot(new RootRecord("r0", "127.0.0.1:9"));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> client.listRootIds().contains("r0"));
            admin.startUserCanary("click", Canary.selectUsers("2", 50, Canary.Mode.USERS), createRequest());
            assertThat(admin.haveRootsChanged("click")).isFalse();
        }
        await().atMost(Duration.ofMinutes(1)).until(() -> admin.haveRootsChanged("click"));

        admin.startUserCanary("click", Canary.selectUsers("2", 1, Canary.Mode.USERS), createRequest());

        assertThat(admin.haveRootsChanged("click")).isTrue();
        admin.changeThresholds("click", Map.of("min_requests", 50.0), false);
        assertThat(admin.haveRootsChanged("click")).isTrue();

        // Another mode starts the figures again.
        admin.startUserCanary("click", Canary.selectUsers("2", 1, Canary.Mode.SHADOW), createRequest());
        assertThat(admin.haveRootsChanged("click")).isFalse();
    }

    @Test
    void concurrentRollbacksChangeDeploymentOnce() {
        startLeaf("p0-0");
        admin.startCanary("click", "2", 50, createRequest());
        ChangeRequest request = createRequest();
        runConcurrently(8, _ -> new RolloutAdmin(REGISTRY.connectClient()).rollBack("click", null, request));
        assertThat(admin.getDeployment("click").history())
                .extracting(HistoryEntry::action)
                .containsExactly(Action.DEPLOY, Action.CANARY, Action.ROLLBACK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackKeepsTargetOfConcurrentRollbackAndLaterCanary(boolean startsLaterCanary) throws IOException {
        new ModelAdmin(client).publishVersion(TestRegistry.createArtifact("3"), "ada");
        admin.deployModel("click", "2", List.of(), createRequest());
        Canary canary = Canary.selectUsers("3", 10, Canary.Mode.USERS);
        admin.startUserCanary("click", canary, createRequest());
        AtomicReference<Deployment> expected = new AtomicReference<>();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient slowClient = REGISTRY.connectThroughProxies(proxy)) {
            proxy.setInterceptor(request -> {
                if (request.isWriteOf(RegistryPaths.DEPLOYMENTS) && expected.get() == null) {
                    expected.set(admin.rollBack("click", "1", createRequest()));
                    if (startsLaterCanary) {
                        expected.set(admin.startUserCanary("click", canary, createRequest()));
                    }
                }
                return RegistryProxy.Action.FORWARD;
            });

            new RolloutAdmin(slowClient).rollBack("click", null, createRequest());
        }
        assertThat(admin.getDeployment("click")).isEqualTo(expected.get());
    }

    @Test
    void convergenceNamesPendingAndOfflineLeaves() {
        RegistryClient onlineLeaf = startLeaf("p0-0");
        startLeaf("p1-0").getSession().close();
        admin.startCanary("click", "2", 100, createRequest());
        assertThat(admin.waitForConvergence("click", Duration.ofMillis(100)).describeUnconverged())
                .isEqualTo("p0-0 (serving click version 1), p1-0 (offline)");

        onlineLeaf.registerLeaf(createLeaf("p0-0", 100, "2"));
        Convergence convergence = await().until(() -> admin.waitForConvergence("click", Duration.ofDays(1)), _ -> true);
        assertThat(convergence.isComplete()).isFalse();
        assertThat(convergence.describeUnconverged()).isEqualTo("p1-0 (offline)");

        TopologyAdmin topologyAdmin = new TopologyAdmin(client);
        assertThatThrownBy(() -> topologyAdmin.deregisterLeaves(List.of("p0-0")))
                .hasMessageContaining("is online");
        topologyAdmin.deregisterLeaves(List.of("p1-0"));
        assertThat(admin.getConvergence("click").describeUnconverged())
                .isEqualTo("partition p1 (no leaf is registered)");
    }

    @Test
    void canaryAvoidsOfflineLeavesAndKeepsItsLeavesWhenItGrows() {
        startLeaf("p0-0").getSession().close();
        startLeaf("p0-2");
        startLeaf("p1-0");
        assertThat(admin.startCanary("click", "2", 1, createRequest()).canary().leafIds())
                .containsExactly("p0-2");
        startLeaf("p0-1");
        assertThat(admin.startCanary("click", "2", 50, createRequest()).canary().leafIds())
                .containsExactly("p0-2", "p1-0");
    }

    @Test
    void dryRunAndRefusedChangesSaveNothing() {
        Deployment before = admin.getDeployment("click");
        assertThat(new RolloutAdmin(client, true)
                        .deployModel("click", "2", List.of("p2"), createRequest())
                        .stableVersion())
                .isEqualTo("2");
        assertThatThrownBy(() -> admin.deployModel("click", "2", List.of("p2", "p9"), createRequest()))
                .hasMessageContaining("partition 'p9' does not exist");
        assertThatThrownBy(() -> admin.rollBack("click", "9", createRequest()))
                .hasMessageContaining("is not published");
        assertThatThrownBy(() -> new TopologyAdmin(client).removePartitions(List.of("p2", "p0")))
                .hasMessageContaining("'p0' serves model 'click'");
        assertThat(admin.getDeployment("click")).isEqualTo(before);
        assertThat(admin.getConvergence("click").partitions()).containsExactly("p0", "p1");
    }

    @Test
    void revisionIncreasesAcrossUndeployment() {
        Revision before = admin.getDeployment("click").revision();
        assertThat(admin.undeployModel("click", null, createRequest())).containsExactly("p0", "p1");
        assertThat(admin.undeployModel("click", null, createRequest())).isEmpty();
        Deployment redeployed = admin.deployModel("click", "2", List.of("p2"), createRequest());
        assertThat(redeployed.revision()).isGreaterThan(before);
        assertThat(redeployed.previousVersions()).isEmpty();
    }

    @Test
    void historyRecordsActualShareAndConvergenceDetectsUnservedCanary() {
        RegistryClient canaryLeaf = startLeaf("p0-0");
        startLeaf("p1-0");
        assertThat(admin.startCanary("click", "2", 5, createRequest())
                        .history()
                        .getLast()
                        .canaryPercent())
                .isEqualTo(50);

        canaryLeaf.registerLeaf(createLeaf("p0-0", 100, "2"));
        await().until(() -> !admin.getConvergence("click").isCanaryUnserved());
        canaryLeaf.close();
        assertThat(admin.getConvergence("click").isCanaryUnserved()).isTrue();
    }

    @Test
    void earlierReleaseReadsNoCanaryByUserAndItsChangeWins() {
        String path = RegistryPaths.toDeploymentPath("click");
        Deployment started =
                admin.startUserCanary("click", Canary.selectUsers("2", 100, Canary.Mode.USERS), createRequest());
        assertThat(admin.getDeployment("click")).isEqualTo(started);
        // This type refuses the same keys as the earlier release.
        DeploymentVersion1 stored =
                client.getSession().runOperation(znodes -> znodes.findRecord(path, DeploymentVersion1.class));
        assertThat(stored.canary()).isNull();

        byte[] rolledBack = RecordCodec.encodeRecord(DeploymentVersion1.of(started.rollBack(null, createRequest())));
        client.getSession().runOperation(znodes -> {
            znodes.applyOperations(List.of(Op.setData(path, rolledBack, Znodes.ANY_VERSION)));
            return true;
        });
        assertThat(admin.getDeployment("click").canary()).isNull();
        assertThat(admin.getDeployment("click").revision()).isGreaterThan(started.revision());
    }

    private RegistryClient startLeaf(String leafId) {
        RegistryClient leaf = REGISTRY.connectClient();
        leaf.registerLeaf(createLeaf(leafId, 100, "1"));
        await().until(() -> new TopologyAdmin(client)
                .listLeaves().stream().map(RegisteredLeaf::getLeafId).anyMatch(leafId::equals));
        return leaf;
    }
}
