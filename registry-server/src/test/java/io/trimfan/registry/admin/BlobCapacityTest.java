package io.trimfan.registry.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.RegistryProxy;
import io.trimfan.registry.TestRegistry;
import io.trimfan.registry.storage.BlobStore;
import io.trimfan.registry.storage.RegistryPaths;
import java.io.IOException;
import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BlobCapacityTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    @Test
    void concurrentUploadCountsTowardsTheLimit() throws IOException {
        RegistryClient other = REGISTRY.createCluster();
        int initialCount = listBlobIds(other).size();
        String otherPath = RegistryPaths.BLOBS + "/other_" + BlobStore.MAX_TOTAL_STORED_SIZE;
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient client = REGISTRY.connectThroughProxies(proxy)) {
            proxy.setInterceptor(request -> {
                if (request.isWriteOf("/uploading") && listBlobIds(other).size() == initialCount) {
                    other.getSession().runOperation(znodes -> {
                        znodes.applyOperations(
                                List.of(znodes.prepareCreate(otherPath, new byte[0], CreateMode.PERSISTENT)));
                        return true;
                    });
                }
                return RegistryProxy.Action.FORWARD;
            });

            assertThatThrownBy(() -> new BlobStore(client.getSession())
                            .uploadBlob(new byte[100])
                            .close())
                    .hasMessageContaining("would exceed its limit");
        }

        assertThat(listBlobIds(other)).hasSize(initialCount + 1);
    }

    private static List<String> listBlobIds(RegistryClient client) {
        return client.getSession().runOperation(znodes -> znodes.listChildren(RegistryPaths.BLOBS));
    }
}
