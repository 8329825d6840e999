package io.trimfan.registry;

import static io.trimfan.registry.TestRegistry.createLeaf;
import static io.trimfan.registry.TestRegistry.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.PublisherRecord;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.registry.RegistryProxy.Action;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.registry.storage.RecordCodec;
import io.trimfan.registry.storage.RegistryPaths;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeRegistrationTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    private static final LeafRecord LEAF = createLeaf("p0-0", 100, "1");
    private static final List<RegisteredLeaf> REGISTERED = List.of(new RegisteredLeaf(LEAF.toEndpoint(), LEAF));

    private final RegistryClient client = REGISTRY.createCluster();
    private final TopologyAdmin admin = new TopologyAdmin(client);

    @Test
    void leafThatStopsWhileItReconnectsDeregisters() throws IOException {
        try (RegistryProxy proxy = REGISTRY.startProxy()) {
            RegistryClient leaf = REGISTRY.connectThroughProxies(proxy);
            registerLeaf(leaf);
            proxy.setConnectDelay(Duration.ofSeconds(1));
            proxy.setInterceptor(_ -> Action.DROP_REQUEST);
            await().until(() -> !leaf.isConnected());
            proxy.setInterceptor(_ -> Action.FORWARD);

            leaf.close();

            assertThat(admin.listLeaves()).isEmpty();
        }
    }

    @Test
    void zoneFollowsTheLatestProcessOfALeaf() {
        for (String zone : Arrays.asList("a", "b", null, "c")) {
            RegistryClient leaf = REGISTRY.connectClient();
            leaf.registerLeaf(LEAF, zone);
            await().until(() -> admin.listLeaves()
                    .equals(List.of(new RegisteredLeaf(LEAF.toEndpoint().withZone(zone), LEAF))));
            leaf.getSession().close();
        }
        await().until(() -> !admin.listLeaves().getFirst().isOnline());

        admin.deregisterLeaves(List.of(LEAF.leafId()));

        List<String> names = client.getSession().runOperation(znodes -> znodes.listChildren(RegistryPaths.ENDPOINTS));
        assertThat(names).isEmpty();
    }

    @Test
    void leafRegistersAgainAfterDelayedRegistrationOfPredecessor() {
        registerLeaf(REGISTRY.connectClient());
        RegistryClient predecessor = REGISTRY.connectClient();
        predecessor.registerLeaf(createLeaf("p0-0", 99, "2"));
        await().until(() -> !admin.listLeaves().equals(REGISTERED));

        predecessor.getSession().close();

        await().until(() -> admin.listLeaves().equals(REGISTERED));
    }

    @Test
    void drainingLeafLeavesItsSuccessorRegistered() {
        RegistryClient predecessor = REGISTRY.connectClient();
        predecessor.registerLeaf(createLeaf("p0-0", 99, "1"));
        await().until(() -> admin.listLeaves().size() == 1);
        registerLeaf(REGISTRY.connectClient());

        predecessor.registerLeaf(createLeaf("p0-0", 99, "2"));
        await().during(Duration.ofSeconds(1)).until(() -> admin.listLeaves().equals(REGISTERED));
        predecessor.close();

        assertThat(admin.listLeaves()).isEqualTo(REGISTERED);
    }

    @Test
    void nodesRegisterAgainAfterTreeIsDeletedUnderTheirSessions() {
        registerLeaf(REGISTRY.connectClient());
        REGISTRY.connectClient().registerRoot(new RootRecord("r0", "127.0.0.1:9"));
        await().until(() -> admin.listRoots().size() == 1);

        TestRegistry.deleteTree(client);
        admin.addPartitions(List.of("p0"));

        await().until(() -> admin.listRoots().size() == 1 && admin.listLeaves().equals(REGISTERED));
    }

    @Test
    void nodesFollowThePublishersOfATreeThatLackedTheirDirectory() {
        client.getSession().runOperation(znodes -> {
            znodes.applyOperations(List.of(Op.delete(RegistryPaths.PUBLISHERS, -1)));
            return true;
        });
        AtomicReference<ClusterState> state = new AtomicReference<>();
        REGISTRY.connectClient().watchPartition("p0", state::set);
        await().until(() -> state.get() != null);
        RegistryClient publisher = REGISTRY.connectClient();
        publisher.registerPublisher(new PublisherRecord("pub0", "127.0.0.1:9", "127.0.0.1:10"));

        admin.addPartitions(List.of("added"));

        await().until(() -> state.get().publishers().equals(List.of("127.0.0.1:9")));
        publisher.close();
        await().until(() -> state.get().publishers().isEmpty());
    }

    @Test
    void leafThatReturnsDuringItsDeregistrationIsKept() throws IOException {
        RegistryClient predecessor = REGISTRY.connectClient();
        registerLeaf(predecessor);
        predecessor.getSession().close();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient command = REGISTRY.connectThroughProxies(proxy)) {
            proxy.setInterceptor(request -> {
                if (request.isWriteOf(RegistryPaths.ENDPOINTS)) {
                    registerLeaf(REGISTRY.connectClient());
                }
                return Action.FORWARD;
            });

            assertThatThrownBy(() -> new TopologyAdmin(command).deregisterLeaves(List.of("p0-0")))
                    .hasMessageContaining("is online");
            assertThat(admin.listLeaves()).isEqualTo(REGISTERED);
        }
    }

    @Test
    void malformedRegistrationsBlockNoNodeOrCommand() {
        for (String name : List.of("test", "a@p0", "!@p0@h:1", "a@!@h:1", "a@p0@h", "a@p0@h h:1", "a@p0@h:99999")) {
            createZnode(RegistryPaths.ENDPOINTS + "/" + name, new byte[0]);
        }
        List<byte[]> malformedRecords = List.of(
                new byte[0],
                new byte[900_000],
                new byte[900_000],
                RecordCodec.encodeRecord(Map.of()),
                RecordCodec.encodeRecord(LEAF),
                RecordCodec.encodeRecord(new RootRecord("n5", "no address")));
        for (int index = 0; index < malformedRecords.size(); index++) {
            createZnode(RegistryPaths.ENDPOINTS + "/n" + index + "@p2@h:1", new byte[0]);
            createZnode(RegistryPaths.ENDPOINTS + "/n" + index + "@p2@h:2", new byte[0]);
            createZnode(RegistryPaths.toLeafPath("n" + index), malformedRecords.get(index));
            createZnode(RegistryPaths.toRootPath("n" + index), malformedRecords.get(index));
        }
        applyOperation(Op.create(
                RegistryPaths.toRootPath("unreadable"),
                new byte[0],
                Arrays.asList(new ACL(ZooDefs.Perms.WRITE, ZooDefs.Ids.ANYONE_ID_UNSAFE)),
                CreateMode.PERSISTENT));

        RegistryClient root = REGISTRY.connectClient();
        root.registerRoot(new RootRecord("r0", "[::1]:9"));
        REGISTRY.connectClient().registerLeaf(LEAF);
        await().until(() -> admin.listLeaves().containsAll(REGISTERED)
                && client.listRootIds().equals(List.of("r0")));
        CompletableFuture<ClusterState> state = new CompletableFuture<>();
        root.watchCluster(state::complete);

        assertThat(await().until(() -> state.getNow(null), value -> value != null)
                        .leaves())
                .extracting(LeafEndpoint::leafId)
                .containsExactly("n0", "n1", "n2", "n3", "n4", "n5", "p0-0");
        assertThat(admin.listLeaves()).filteredOn(RegisteredLeaf::isOnline).isEqualTo(REGISTERED);
        assertThat(new RolloutAdmin(client)
                        .startCanary("click", "2", 100, createRequest())
                        .canary()
                        .leafIds())
                .containsExactly("p0-0");
    }

    private void registerLeaf(RegistryClient leaf) {
        leaf.registerLeaf(LEAF);
        await().until(() -> admin.listLeaves().equals(REGISTERED));
    }

    private void createZnode(String path, byte[] data) {
        applyOperation(Op.create(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT));
    }

    private void applyOperation(Op operation) {
        client.getSession().runOperation(znodes -> {
            znodes.applyOperations(List.of(operation));
            return true;
        });
    }
}
