package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.StoreMember;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.store.replicated.StoreStatusClient;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IdentityTest {
    @TempDir
    private Path directory;

    @Test
    void allShardsShareOneIdAndAnEmptiedShardDoesNotStartAgain() throws IOException {
        try (TestStore store = new TestStore(directory, 6)) {
            store.startAll();
            assertThat(store.getStatus(6).storeId())
                    .isEqualTo(store.getStatus(1).storeId());
            store.startNodes(7);
            store.awaitStatus(6, status -> status.members().size() == 7);

            store.stopNodes(4, 5, 6);
            for (int nodeId : List.of(4, 5, 6)) {
                store.eraseDisk(nodeId);
            }
            store.startNodes(4, 5, 6);

            await().during(Duration.ofSeconds(2))
                    .atMost(TestStore.TIMEOUT)
                    .until(() -> store.getStatus(4).storeId() == null);
            assertThat(store.createAdmin().fetchReport().shards())
                    .extracting(StoreAdministration.ShardReport::readable)
                    .containsExactly(true, false);
        }
    }

    @Test
    void anotherStoresNodeAtAMembersAddressIsRejected() throws IOException {
        try (TestStore store = new TestStore(directory.resolve("first"), 3);
                TestStore other = new TestStore(directory.resolve("second"), 3)) {
            other.startAll();
            writeRows(other.getReplica(3), 1, 9);
            other.stopNodes(1, 2, 3);
            store.startAll();
            store.stopNodes(3);
            store.eraseDisk(3);
            Files.move(other.getDirectory(3), store.getDirectory(3));
            store.startNodes(3);

            writeRows(store.getReplica(1), 1, 1);
            await().atMost(TestStore.TIMEOUT).until(() -> store.fetchMetric(1, "peer_rejections_total") > 5);

            assertThat(readRevisions(store.getReplica(2), 1)).containsExactly(1L);
            assertThat(store.getReplica(3).findReadIndex()).isNull();
            assertThat(store.createAdmin()
                            .fetchReport()
                            .shards()
                            .getFirst()
                            .nodes()
                            .getLast()
                            .error())
                    .startsWith("its address belongs to node 3 of store");
        }
    }

    @Test
    void refusesAnotherNodesDirectory() throws IOException {
        try (TestStore store = new TestStore(directory, 3)) {
            store.startNodes(1);
            store.stopNodes(1);
            Files.move(store.getDirectory(1), store.getDirectory(2));

            assertThatThrownBy(() -> store.startNodes(2)).hasMessageContaining("belongs to id=1");
        }
    }

    @Test
    void peersNeedTlsTheRightTokenAndTheRightRecipient() throws Exception {
        TlsFiles tls = createTlsFiles();
        Credentials credentials = Credentials.generate(tls);
        try (TestStore store = new TestStore(directory, 3)) {
            store.setCredentials(credentials);
            store.startAll();
            writeRows(store.getReplica(1), 1, 1);
            assertThat(readRevisions(store.getReplica(2), 1)).containsExactly(1L);
            StoreMember member = store.getOptions(1).self();
            NodeIdentity identity = store.getReplica(1).findIdentity();

            assertThatThrownBy(() -> callNode(Credentials.generate(tls), member, identity, PeerMethod.GET_STATE))
                    .hasMessageContaining("requires the node or admin token");
            assertThatThrownBy(() ->
                            callNode(Credentials.generate(createTlsFiles()), member, identity, PeerMethod.GET_STATE))
                    .hasCauseInstanceOf(SSLException.class);
            assertThatThrownBy(() -> callNode(credentials, member, identity.withNodeId(2), PeerMethod.APPEND_ENTRIES))
                    .hasMessageContaining("the address belongs to node 1");
        }
    }

    @Test
    void clientsNeedTlsAndTheTokenOfEachOperation() throws Exception {
        TlsFiles tls = createTlsFiles();
        Credentials credentials = Credentials.generate(tls);
        List<EntityWrite> writes = List.of(new EntityWrite(7, List.of(TestRows.GROUP)));
        try (TestStore store = new TestStore(directory, 1)) {
            store.setCredentials(credentials);
            store.startAll();
            try (FeatureStore writer = FeatureStore.open(store.getUri(), credentials);
                    FeatureStore reader = FeatureStore.open(store.getUri(), credentials.selectRoles(Role.NODE))) {
                long revision = writer.writeRows(Scope.CANDIDATE, writes).join()[0];
                assertThatThrownBy(
                                () -> reader.writeRows(Scope.CANDIDATE, writes).join())
                        .hasMessageContaining("write token");
                assertThat(reader.fetchRows(Scope.CANDIDATE, new long[] {7})
                                .join()[0]
                                .getRevision())
                        .isEqualTo(revision);
            }
            HostAndPort address =
                    ReplicatedUri.parse(store.getUri()).addresses().getFirst();

            assertThatThrownBy(() -> StoreStatusClient.fetchStatus(address, Credentials.generate(tls)))
                    .hasMessageContaining("node token");
            assertThatThrownBy(() -> StoreStatusClient.fetchStatus(address, Credentials.generate(null)))
                    .hasMessageContaining("TLS");
            assertThatThrownBy(() -> StoreStatusClient.fetchStatus(address, Credentials.generate(createTlsFiles())))
                    .hasMessageContaining("Signature does not match");
        }
    }

    private static void callNode(
            Credentials credentials, StoreMember member, NodeIdentity recipient, PeerMethod method) {
        try (PeerClient client = new PeerClient(credentials)) {
            client.call(member, recipient, method, new byte[0], TestStore.TIMEOUT);
        }
    }

    private TlsFiles createTlsFiles() throws Exception {
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=store")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Path certificate =
                Files.writeString(Files.createTempFile(directory, "tls", ".pem"), bundle.getCertificatePEM());
        Path privateKey = Files.writeString(Files.createTempFile(directory, "tls", ".pem"), bundle.getPrivateKeyPEM());
        return new TlsFiles(certificate, privateKey, certificate);
    }
}
